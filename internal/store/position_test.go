package store

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/past"
)

func TestPositionsOutlastTheLossOfTheFloorFile(t *testing.T) {
	t.Parallel()
	for count := 60; count < 400; count += 17 {
		p := newPhone(t, Limits{})
		p.hear(count, 1000, 0)
		p.limits.Bytes = 70_000
		p.hear(count, 1000, 0)
		log := readAll(t, p.Store)
		must(t, p.disk.Remove(p.path(past.FloorName)))
		must(t, p.disk.SyncDir(testDir))
		p.restart()
		p.restart()
		rest, err := readFrom(p.Store, log[0].position)
		must(t, err)
		same(t, "the entries after a position", rest, log[1:])
	}
}

// Two logs share a beginning, or none, and each is trimmed far past the other's positions.
func TestPositionOfAnotherLogIsStaleAlsoUnderTheFloor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		rng := seeded(seed)
		var a author
		// grow appends in several runs, and returns the positions that are new.
		grow := func(d *memdisk.Disk, runs int, limit int64) (s *Store, added []line) {
			for range runs {
				s = open(t, d, rng.Uint64())
				for range 1 + rng.IntN(3) {
					end := s.End()
					a.chain(t, s, 40)
					more, err := readFrom(s, end)
					added = append(added, more...)
					must(t, errors.Join(err, s.Retain(Limits{Bytes: limit, UpTo: s.End().Index}), s.Flush()))
				}
			}
			return s, added
		}
		original := memdisk.New()
		_, shared := grow(original, int(seed%3), 0)
		restored := original.Clone()
		_, lost := grow(original, 1, 0)
		s, own := grow(restored, 10, 30_000)
		if last := lost[len(lost)-1].position; s.First().Index <= last.Index {
			t.Fatalf("seed %d: the log starts at %v, before %v", seed, s.First(), last)
		}
		for want, entries := range map[error][]line{ErrStalePosition: lost, ErrTrimmed: append(shared, own...)} {
			for _, e := range entries {
				if _, err := s.Read(e.position, nil); e.position.Index < s.First().Index && !errors.Is(err, want) {
					t.Fatalf("seed %d: position %v gives %v, want %v", seed, e.position, err, want)
				}
			}
		}
	}
}

func TestPositionOfAnotherLogIsStaleAfterDamageToTheRuns(t *testing.T) {
	var a author
	other := open(t, memdisk.New(), 1)
	a.chain(t, other, 3)
	d := memdisk.New()
	s := open(t, d, 2)
	for round := range 60 {
		a.chain(t, s, 8)
		must(t, errors.Join(s.Retain(Limits{Bytes: 30_000, UpTo: s.End().Index}), s.Flush()))
		if round == 40 {
			_, err := d.Create(s.path(past.RunsName))
			must(t, err)
		}
		if _, err := readFrom(s, other.End()); !errors.Is(err, ErrStalePosition) {
			t.Fatalf("round %d: %v", round, err)
		}
	}
}
