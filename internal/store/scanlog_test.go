package store

import (
	"bytes"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/logfile"
)

// segmented returns a log of many segments that has been opened again, so that none of its bundles is in memory.
func segmented(t *testing.T) (*memdisk.Disk, *Store, []*wire.Bundle) {
	d := memdisk.New()
	s := open(t, d, 1)
	s.segmentBytes = 4 << 10
	bundles := new(author).chain(t, s, 200)
	must(t, s.Close())
	return d, open(t, d, 2), bundles
}

// scanAll reads from a cursor in short steps.
func scanAll(s *Store, from Cursor, wanted func(wire.ID) bool) (all []Stored) {
	for ended := false; !ended; {
		var records []Stored
		records, from, ended = s.Scan(from, 1000, wanted)
		all = append(all, records...)
	}
	return all
}

func storedIDs(records []Stored) (ids []wire.ID) {
	for _, r := range records {
		ids = append(ids, r.ID)
	}
	return ids
}

func everything(wire.ID) bool { return true }

func TestAScanGivesTheDurableLogInItsOwnOrderFromAnyRecord(t *testing.T) {
	_, s, bundles := segmented(t)
	unsynced := new(author).solo(30, s.Heads()...)
	must(t, s.Append(unsynced))
	if _, found := s.Locate(unsynced.ID); found || len(s.segments) < 5 {
		t.Fatalf("an unsynced record is found: %v, and the log has %d segments", found, len(s.segments))
	}
	for i, b := range bundles {
		at, found := s.Locate(b.ID)
		if !found || s.FirstAbove(b.ID.Height-1) != at {
			t.Fatalf("bundle %d is found: %v, at %x, and the first of its height is at %x", i, found, at, s.FirstAbove(b.ID.Height-1))
		}
		records := scanAll(s, at, everything)
		same(t, "the scan", storedIDs(records), idsOf(bundles[i:]))
		if parsed, err := wire.Parse(testChannel, records[0].Raw); err != nil || parsed.ID != b.ID || !parsed.Abridged() && !bytes.Equal(parsed.Raw, b.Raw) {
			t.Fatalf("bundle %d comes back changed: %v", i, err)
		}
	}
	end := s.FirstAbove(unsynced.ID.Height)
	must(t, s.Flush())
	same(t, "after the commit", storedIDs(scanAll(s, end, everything)), []wire.ID{unsynced.ID})
	if latest := slices.Collect(s.Latest); len(latest) != 201 || latest[0] != unsynced.ID || latest[200] != bundles[0].ID {
		t.Errorf("the log has %d records backwards", len(latest))
	}
}

func TestAScanLeavesOutWhatIsUnwantedOrDamaged(t *testing.T) {
	d, s, bundles := segmented(t)
	first := s.segments[0]
	p, err := s.place(first, 4)
	must(t, err)
	must(t, d.Corrupt(s.name(first.Number, logfile.LogSuffix), int64(p.Body.Offset)+10))
	got := storedIDs(scanAll(s, 0, func(id wire.ID) bool { return id != bundles[7].ID }))
	same(t, "the scan", got, idsOf(slices.Concat(bundles[:4], bundles[5:7], bundles[8:])))
	same(t, "the damage", s.Damaged(), []wire.ID{bundles[4].ID})
}
