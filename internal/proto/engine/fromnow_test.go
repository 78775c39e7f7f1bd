package engine_test

import (
	"errors"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// Its log has the two messages that precede its start, and the app does not see them.
func TestFolderOfFormat1ThatJoinedFromNowMarksNoNewMessage(t *testing.T) {
	write := func(nonce byte, deps ...wire.ID) *wire.Bundle {
		return wire.NewSolo(oldSecret.Channel(), oldKey, wire.Nonce{nonce}, deps, []byte("text"))
	}
	first, low := write(1), write(3)
	second := write(2, first.ID)
	h, c := openOld(t, folder.Membership{Start: &folder.Start{Height: 3, Index: 2}}, func(s *store.Store) error {
		return errors.Join(s.Append(first), s.Append(second), s.Save(low, ""))
	})
	h.run(time.Minute)
	if entry, err := c.Get(low.ID); err != nil || entry.Late {
		t.Fatalf("a new message under the start is late: %v, %v", entry.Late, err)
	}
}
