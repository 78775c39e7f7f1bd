package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// A page that came short would tell the neighbour that the log has no more.
func TestWithheldMessagesAreNeitherListedNorServed(t *testing.T) {
	h := newHermit(t, memdisk.New())
	c := h.join(wire.Secret{1})
	var ids []wire.ID
	for i := range 10 {
		ids = append(ids, h.say(c, fmt.Sprint(i)))
		h.run(time.Second)
	}
	c.Withhold(ids[1:7]...)
	shown := slices.Concat(ids[:1], ids[7:])
	for room := 1; room <= 6; room++ {
		if listed, err := c.Listed(room); err != nil || !slices.Equal(listed, shown[:min(room, len(shown))]) {
			t.Errorf("with room for %d, it lists %v, %v", room, listed, err)
		}
	}
	if !c.Serves(ids[0]) || c.Serves(ids[1]) {
		t.Errorf("it serves a published message: %v, and a withheld one: %v", c.Serves(ids[0]), c.Serves(ids[1]))
	}
}
