package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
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
		damaged, name := sound.Clone(), s.name(at.segment.Number, logfile.LogSuffix)
		must(t, damaged.Corrupt(name, int64(bytes.Index(contentOf(t, sound, name), lost.Raw)+10)))
		cutOut := func(s *Store) error {
			if s.Get(lost.ID); !s.Has(lost.ID) {
				return nil
			}
			return cutBack(s, lost.ID)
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
	for _, limit := range []int64{logfile.SegmentBytes, 2000} {
		var a author
		d := memdisk.New()
		s := open(t, d, 1)
		s.segmentBytes = limit
		bundles, name := a.chain(t, s, 24), s.name(1, logfile.LogSuffix)
		log := readAll(t, s)
		must(t, errors.Join(framed.Remove(d, s.name(1, logfile.IndexSuffix)), framed.Remove(d, s.path(manifestName))))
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

func TestFullDiskAtTheStartCostsNoRecordAfterTheDamage(t *testing.T) {
	t.Parallel()
	for _, place := range []int{0, 4} {
		var a author
		d := memdisk.New()
		s := open(t, d, 1)
		bundles, name := a.chain(t, s, 12), s.name(1, logfile.LogSuffix)
		entries := len(readAll(t, s))
		at := int64(bytes.Index(contentOf(t, d, name), bundles[place].Raw))
		zero(t, d, name, at-30, at+30)
		d.SetFull(true)
		s = open(t, d, 2)
		d.SetFull(false)
		if !s.Lost() || s.Fault() == nil || s.Append(bundles[place]) == nil {
			t.Fatalf("record %d: the log is written over, or the fault is %v", place, s.Fault())
		}
		s.Probe()
		must(t, s.Flush())
		must(t, cutBack(s, wire.ID{}))
		must(t, errors.Join(s.Append(bundles[place]), s.Flush()))
		if refill(t, s); len(readAll(t, s)) != entries {
			t.Fatalf("record %d: %d of %d entries are back", place, len(readAll(t, s)), entries)
		}
	}
}

// Some file systems refuse even to overwrite when they are full, and then a commit can sync but not write its mark.
func TestEntryThatWasReadSurvivesRotWheneverTheDiskFilled(t *testing.T) {
	t.Parallel()
	for fullAt := range 6 {
		var a author
		d := memdisk.New()
		s := open(t, d, 1)
		s.segmentBytes = 1000
		for i := range 6 {
			_ = errors.Join(s.Append(a.solo(100, s.Heads()...)), s.Append(a.solo(100, s.Heads()...)))
			d.SetFull(i >= fullAt)
			_ = s.Flush()
		}
		d.SetFull(false)
		entries, err := s.Read(s.First(), make([]Entry, 0, 12))
		must(t, err)
		for _, e := range entries {
			at, _ := s.find(&e.Message.ID)
			rotten, name := d.Clone(), s.name(at.segment.Number, logfile.LogSuffix)
			must(t, rotten.Corrupt(name, int64(bytes.Index(contentOf(t, d, name), s.Get(e.Message.ID).Raw)+10)))
			if end := open(t, rotten, 2).End(); end != s.End() {
				t.Fatalf("full at commit %d, rot in entry %d: the log ends at %v, and ended at %v", fullAt, e.Position.Index, end, s.End())
			}
		}
	}
}
