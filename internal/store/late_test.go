package store

import (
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
