package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// refill delivers the bundles of the remnants as far as the log has their cites, or has given them up.
func refill(t *testing.T, s *Store, givenUp ...wire.ID) {
	t.Helper()
	_, _, err := s.Refill(func(b *wire.Bundle) bool {
		if slices.ContainsFunc(b.Cites, func(id wire.ID) bool { return !s.Has(id) && !slices.Contains(givenUp, id) }) {
			return false
		}
		must(t, errors.Join(s.Append(b), s.Flush()))
		return true
	})
	must(t, err)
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
			if refill(t, s, lost.ID); len(readAll(t, s)) != 23 || len(s.remnants) > 0 {
				t.Fatalf("record %d, crash %d: %d entries are back, with the files %v", place, i, len(readAll(t, s)), d.Files())
			}
		}
	}
}

func TestWhatFollowsAnUnreadableStretchComesBackFromTheSameDisk(t *testing.T) {
	t.Parallel()
	for _, limit := range []int64{segmentBytes, 2000} {
		var a author
		d := memdisk.New()
		s := open(t, d, 1)
		s.segmentBytes = limit
		bundles, name := a.chain(t, s, 24), s.name(1, logSuffix)
		log := readAll(t, s)
		must(t, errors.Join(remove(d, s.name(1, indexSuffix)), remove(d, s.path(manifestName))))
		at := int64(bytes.Index(contentOf(t, d, name), bundles[0].Raw))
		zero(t, d, name, at-30, at+30)
		if s = open(t, d, 2); s.End().Index != 0 {
			t.Fatalf("the log ends at %v", s.End())
		}
		d.PowerLoss(nil)
		s = open(t, d, 3)
		must(t, errors.Join(s.Append(bundles[0]), s.Flush()))
		if refill(t, s); !slices.EqualFunc(readAll(t, s), log, func(a, b line) bool { return a.id == b.id }) {
			t.Fatalf("%d of %d entries are back, with the files %v", len(readAll(t, s)), len(log), d.Files())
		}
	}
}
