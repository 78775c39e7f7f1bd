package engine_test

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// A page that came short would tell the neighbour that the log has no more.
func TestWithheldMessagesAreNeitherListedNorServed(t *testing.T) {
	h := newHermit(t, memdisk.New())
	c := h.join(wire.Secret{1})
	var shown []wire.ID
	for i := range 4 {
		b := wire.NewSolo(c.ID(), oldKey, wire.Nonce{}, shown[max(0, i-1):], nil)
		c.Log(b, false)
		shown = append(shown, b.ID)
	}
	var withheld []*wire.Bundle // of one height, so that whole pages hold nothing else
	for i := range byte(6) {
		withheld = append(withheld, wire.NewSolo(c.ID(), oldKey, wire.Nonce{1, i}, shown[:1], nil))
	}
	slices.SortFunc(withheld, func(a, b *wire.Bundle) int { return a.ID.Compare(b.ID) })
	for _, b := range withheld {
		c.Log(b, true)
	}
	h.commit()
	for room := 1; room <= 6; room++ {
		if listed, err := c.Listed(room); err != nil || !slices.Equal(listed, shown[:min(room, len(shown))]) {
			t.Errorf("with room for %d, it lists %v, %v", room, listed, err)
		}
	}
	if !c.Serves(shown[0]) || c.Serves(withheld[0].ID) {
		t.Errorf("it serves a published message: %v, and a withheld one: %v", c.Serves(shown[0]), c.Serves(withheld[0].ID))
	}
}
