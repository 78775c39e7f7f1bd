package store

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// After a partition, the other side's carrier has packed history of a member from now with a new message that is lower.
func TestNewMessageInABundleWithLateOnesIsNotMarked(t *testing.T) {
	s := open(t, memdisk.New(), 1)
	first := (&author{}).solo(10)
	old := (&author{}).solo(11, first.ID)
	news := wire.NewSolo(testChannel, ed25519.NewKeyFromSeed(slices.Repeat([]byte{2}, ed25519.SeedSize)), wire.Nonce{9}, nil, []byte("news"))
	w := Waiver{Floor: 3, Before: []wire.ID{first.ID}}
	w.Cut.AddBundle(old)
	s.Waive(w)
	must(t, s.Flush())
	s.ApplyWaiver()

	must(t, s.AppendExactly(pack(nil, news, old)))
	must(t, s.Flush())
	entries, err := s.Read(Position{}, make([]Entry, 0, 4))
	must(t, err)
	if len(entries) != 2 {
		t.Fatalf("%d entries", len(entries))
	}
	for _, e := range entries {
		if e.Late != (e.Message.ID == old.ID) {
			t.Errorf("%v is late: %v", e.Message.ID, e.Late)
		}
	}
}
