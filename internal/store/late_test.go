package store

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/logfile"
)

// Members that are catching up write messages at any height, and a carrier packs them with new ones.
func TestLateMessagesAreFoundAndLoggedOnce(t *testing.T) {
	d, rng, a := memdisk.New(), seeded(1), author{}
	s := open(t, d, 1)
	s.segmentBytes = 64 << 10
	var bundles, logged, absent []*wire.Bundle
	late := func() *wire.Bundle {
		if len(bundles) == 0 {
			return a.solo(10)
		}
		return a.solo(10, bundles[rng.IntN(len(bundles))].ID)
	}
	for range 4 * logfile.MaxSpread {
		solos := []*wire.Bundle{late(), late(), a.solo(10, s.Heads()...)}
		logged, absent = append(logged, solos...), append(absent, late())
		b := pack(s.Heads(), append(solos, logged[rng.IntN(len(logged))])...)
		must(t, s.Append(b))
		must(t, s.Flush())
		bundles = append(bundles, b)
	}
	if s.sealed == 0 || len(s.active().table.Late) == 0 || s.active().table.Spread > logfile.MaxSpread {
		t.Fatalf("%d sealed segments, %d late messages and a spread of %d", s.sealed, len(s.active().table.Late), s.active().table.Spread)
	}
	check := func() {
		for _, m := range logged {
			if got := s.Get(m.ID); !s.Has(m.ID) || got == nil || got.ID != m.ID {
				t.Fatalf("%v is not found", m.ID)
			}
		}
		for _, m := range absent {
			if s.Has(m.ID) {
				t.Fatalf("%v is found, and was never logged", m.ID)
			}
		}
		if got := len(readAll(t, s)); got != len(logged) {
			t.Fatalf("%d entries, want %d", got, len(logged))
		}
	}
	check()
	must(t, s.Close())
	s = open(t, d, 2)
	check()
}

// A message of format 1 cannot follow one of a later format.
func TestGapOfFormat1MarksOnlyMessagesOfThatFormat(t *testing.T) {
	d := memdisk.New()
	s := open(t, d, 1)
	s.past.Skip(10)
	s.past.Forgotten.BlindFormat1(10)
	old := (&wire.Message{ID: wire.ID{Height: 8}, Deps: []wire.ID{{Height: 7}}, Format1: true}).Alone()
	w := s.SkipMarkerFor(old)
	same(t, "reported", w.Gaps, []wire.ID{old.ID})
	must(t, skip(s, w))
	if s.SkipMarkerFor(old).Marks() {
		t.Error("it is waived again")
	}
	d.PowerLoss(nil)
	s = open(t, d, 2)
	must(t, errors.Join(s.Append(written(2, 0, 1)), s.Flush()))
	same(t, "marks", marks(t, s), []bool{false})
	ancestor := (&wire.Message{ID: wire.ID{Height: 6}, Format1: true}).Alone()
	if !s.skipMarkers.Late(ancestor, &ancestor.Messages[0]) {
		t.Error("what may be its ancestor is not late")
	}
}

// After a partition, the other side's carrier has packed history of a member from now with a new message that is lower.
func TestNewMessageInABundleWithLateOnesIsNotMarked(t *testing.T) {
	s := open(t, memdisk.New(), 1)
	first := (&author{}).solo(10)
	old := (&author{}).solo(11, first.ID)
	news := wire.NewSolo(testChannel, ed25519.NewKeyFromSeed(slices.Repeat([]byte{2}, ed25519.SeedSize)), wire.Nonce{9}, nil, []byte("news"))
	w := SkipMarker{Floor: 3, Before: []wire.ID{first.ID}}
	w.Cut.AddBundle(old)
	s.AddSkipMarker(w)
	must(t, s.Flush())
	s.ApplySkipMarker()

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
