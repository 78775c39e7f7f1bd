package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// refill delivers the remnants whose cites the log has, and postpones the others.
func refill(t *testing.T, s *Store) {
	t.Helper()
	for {
		b, err := s.Remnant()
		if must(t, err); b == nil {
			return
		}
		if slices.ContainsFunc(b.Cites, func(id wire.ID) bool { return !s.Has(id) }) {
			s.Postpone()
		} else {
			must(t, errors.Join(s.Append(b), s.Flush()))
		}
	}
}

func TestCutOutLosesOnlyItsRecordWhereverThePowerFails(t *testing.T) {
	t.Parallel()
	var a author
	sound := memdisk.New()
	s := open(t, sound, 1)
	s.segmentBytes = 1000
	var chains [2][]*wire.Bundle // neither cites the other
	for i := range 24 {
		chain := &chains[i%2]
		*chain = append(*chain, a.solo(20, idsOf((*chain)[max(0, i/2-1):])...))
		must(t, errors.Join(s.Append((*chain)[i/2]), s.Flush()))
	}
	for place, lost := range chains[0] {
		at, _ := s.find(&lost.ID)
		damaged, name := sound.Clone(), s.name(at.segment.number, logSuffix)
		must(t, damaged.Corrupt(name, int64(bytes.Index(contentOf(t, sound, name), lost.Raw)+10)))
		cutOut := func(s *Store) error {
			if s.Get(lost.ID); !s.Has(lost.ID) {
				return nil
			}
			return s.CutOut(lost.ID)
		}
		var crashes []*memdisk.Disk
		first := open(t, damaged, 2)
		damaged.SetHook(func(op memdisk.Op, _ string) error {
			if op != memdisk.OpRead {
				crashes = append(crashes, damaged.Clone())
			}
			return nil
		})
		must(t, cutOut(first))
		damaged.SetHook(nil)
		for i, d := range append(crashes, damaged) {
			d.PowerLoss(seeded(uint64(i)))
			s := open(t, d, 3)
			must(t, cutOut(s))
			refill(t, s)
			if s.Has(lost.ID) || len(readAll(t, s)) != place+len(chains[1]) {
				t.Fatalf("record %d, crash %d: %d entries are left", place, i, len(readAll(t, s)))
			}
			must(t, s.Pass([]wire.ID{lost.ID}, true))
			if place+1 < len(chains[0]) { // the first that was postponed, which the caller holds
				must(t, errors.Join(s.Append(chains[0][place+1]), s.Flush()))
			}
			if refill(t, s); len(readAll(t, s)) != 23 || len(s.remnants.numbers) > 0 {
				t.Fatalf("record %d, crash %d: %d entries are back, with the files %v", place, i, len(readAll(t, s)), d.Files())
			}
		}
	}
}
