package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/outfile"
)

// folder is a closed store with one of every file, and what it should hold.
type folder struct {
	disk    *memdisk.Disk
	author  author
	bundles []*wire.Bundle
	log     []line
	heads   []wire.ID
	outbox  []*wire.Bundle
	retired wire.ID
}

func newFolder(t testing.TB) *folder {
	f := &folder{disk: memdisk.New()}
	s := open(t, f.disk, 1)
	var elsewhere cut.Cut
	elsewhere.Add(wire.Chain{1}, 1)
	must(t, s.past.Write(s.files(), elsewhere, logfile.Origin{Number: 1}))
	must(t, skip(s, SkipMarker{Cut: elsewhere, Before: []wire.ID{{Height: 1}}, Floor: 2}))
	s.segmentBytes = 1400
	f.bundles = f.author.chain(t, s, 12)
	for i := range 3 {
		f.outbox = append(f.outbox, f.author.solo(10, s.Heads()...))
		must(t, s.Save(f.outbox[i], fmt.Sprint("key", i)))
	}
	must(t, s.Flush())
	f.retired, f.outbox = f.outbox[0].ID, f.outbox[1:]
	s.Confirm(f.retired)
	f.log, f.heads = readAll(t, s), slices.Clone(s.Heads())
	must(t, s.Close())
	return f
}

// mend gives s what it asks for, as peers would, until it can read its whole log.
func (f *folder) mend(t *testing.T, s *Store) []line {
	t.Helper()
	for {
		all, err := readFrom(s, s.First())
		if err == nil {
			return all
		}
		damaged := s.Damaged()
		if !errors.Is(err, ErrDamaged) || len(damaged) == 0 && !s.Lost() {
			t.Fatalf("%v, with nothing to do about it", err)
		}
		if s.Lost() {
			must(t, cutBack(s, wire.ID{}))
			f.offerAgain(s)
		}
		for _, id := range s.Damaged() {
			if s.Durable(id) || s.Get(id) != nil || !s.Has(id) {
				t.Fatalf("damaged %v must count as delivered, but be neither acknowledged nor served", id)
			}
			if err := s.Mend(f.bundles[slices.Index(idsOf(f.bundles), id)]); !s.Lost() {
				must(t, err)
			}
		}
		must(t, s.Flush())
	}
}

// offerAgain offers every message again, alone and in a new bundle. Those still delivered must not be taken.
func (f *folder) offerAgain(s *Store) {
	for _, b := range f.bundles {
		if s.Old(b) {
			s.Recognise(b)
		}
		if !slices.ContainsFunc(b.Cites, func(id wire.ID) bool { return !s.Has(id) }) {
			_ = s.Append(b)
		}
	}
	for _, b := range f.bundles {
		for i := range b.Messages {
			if s.Has(b.ID) {
				_ = s.Append(b.Messages[i].Alone())
			}
		}
	}
}

func (f *folder) checkOutbox(t *testing.T, s *Store) {
	t.Helper()
	s.Confirm(f.retired) // its note stands only once
	same(t, "outbox", idsOf(s.Outbox()), idsOf(f.outbox))
	if id, _, _ := s.Recall("key0", make([]byte, 10)); id != f.retired || s.Losses().Messages != 0 {
		t.Fatalf("key0 gives %v, and %d are lost", id, s.Losses().Messages)
	}
}

func size(t testing.TB, d *memdisk.Disk, name string) int64 {
	file, err := d.Open(name)
	must(t, err)
	return file.Size()
}

func TestAnyOneBadByteLosesNothing(t *testing.T) {
	long.Skip(t)
	f := newFolder(t)
	if len(f.disk.Files()) < 8 {
		t.Fatalf("too few kinds of file: %v", f.disk.Files())
	}
	for _, name := range f.disk.Files() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			step := int64(1)
			if strings.HasSuffix(name, logfile.IndexSuffix) { // mostly padding, under one checksum a page
				step = 29
			}
			for offset := int64(0); offset < size(t, f.disk, name); offset += step {
				d := f.disk.Clone()
				must(t, d.Corrupt(name, offset))
				s := open(t, d, 2)
				f.offerAgain(s)
				must(t, s.Flush())
				what := fmt.Sprint("after damage at ", offset)
				same(t, "log "+what, f.mend(t, s), f.log)
				same(t, "heads "+what, s.Heads(), f.heads)
				same(t, "damaged "+what, s.Damaged(), nil)
				f.checkOutbox(t, s)
				must(t, s.Flush())
				d.PowerLoss(nil)
				same(t, "log after a restart "+what, readAll(t, open(t, d, 3)), f.log)
			}
		})
	}
}

// Several files at once lose runs of bytes, their ends or everything. Entries may go, visibly, but a
// position never changes its meaning and no message is logged twice.
func TestHeavyDamageNeverMisleads(t *testing.T) {
	f := newFolder(t)
	for seed := range uint64(1500) {
		rng, d := seeded(seed), f.disk.Clone()
		for range 1 + rng.IntN(3) {
			wreck(t, d, rng)
		}
		s := open(t, d, 2)
		for range 2 {
			f.offerAgain(s)
			must(t, s.Flush())
			f.mend(t, s)
		}
		all := readAll(t, s)
		for i, l := range all {
			if was := f.log[min(int(l.position.Index), len(f.log))-1]; l.id != was.id || int(l.position.Index) > len(f.log) {
				t.Fatalf("seed %d: entry %d is %v, and was %v", seed, i, l, was)
			}
		}
		if s.End().Index != uint64(len(f.log)) {
			t.Fatalf("seed %d: the log grew back to %d entries of %d", seed, s.End().Index, len(f.log))
		}
	}
}

func wreck(t *testing.T, d *memdisk.Disk, rng *rand.Rand) {
	harm(t, d, d.Files()[rng.IntN(len(d.Files()))], rng)
}

// harm removes a file, cuts it or zeroes a run of it.
func harm(t *testing.T, d *memdisk.Disk, name string, rng *rand.Rand) {
	file, err := d.Open(name)
	must(t, err)
	from := rng.Int64N(file.Size() + 1)
	switch rng.IntN(5) {
	case 0:
		err = d.Remove(name)
	case 1:
		err = file.Truncate(from)
	default:
		_, err = file.WriteAt(make([]byte, min(file.Size()-from, rng.Int64N(512))), from)
	}
	must(t, errors.Join(err, file.Sync()))
}

func zero(t *testing.T, d *memdisk.Disk, name string, from, to int64) {
	file, err := d.Open(name)
	must(t, err)
	_, err = file.WriteAt(make([]byte, to-from), from)
	must(t, err)
}

func TestRecordBeyondRepairCutsTheLog(t *testing.T) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	bundles := a.chain(t, s, 8)
	before, lost := readAll(t, s), s.active().table.Records[4].Body
	zero(t, d, s.name(1, logfile.LogSuffix), int64(lost.Offset)-20, int64(lost.Offset)+20)

	s = open(t, d, 2)
	same(t, "heads", s.Heads(), idsOf(bundles[3:4]))
	kept := len(readAll(t, s))
	for _, b := range bundles[4:] {
		must(t, s.Append(b))
	}
	must(t, s.Flush())
	for i, l := range before {
		if _, err := readFrom(s, l.position); errors.Is(err, ErrStalePosition) != (i >= kept) {
			t.Errorf("entry %d, of which %d were kept: %v", i, kept, err)
		}
	}
}

func TestSegmentBeyondRepairIsFetchedAgain(t *testing.T) {
	for _, gone := range []bool{false, true} {
		f := newFolder(t)
		s := open(t, f.disk, 2)
		inFirst := s.segments[0].Records
		must(t, f.disk.Remove(s.name(1, logfile.IndexSuffix)))
		if gone {
			must(t, f.disk.Remove(s.name(1, logfile.LogSuffix)))
			s = open(t, f.disk, 3)
		} else {
			zero(t, f.disk, s.name(1, logfile.LogSuffix), 100, 700)
			if err := s.Append(f.bundles[0]); !errors.Is(err, ErrDamaged) || !s.Lost() {
				t.Fatalf("Append must not guess: %v", err)
			}
			must(t, cutBack(s, wire.ID{}))
		}
		if _, err := readFrom(s, f.log[len(f.log)-1].position); !errors.Is(err, ErrStalePosition) {
			t.Fatalf("a position after the cut: %v", err)
		}
		// Neighbours give only the lost segment. The others come back from this disk, also after a restart.
		for _, b := range f.bundles[:inFirst] {
			must(t, s.Append(b))
		}
		must(t, s.Flush())
		s = open(t, f.disk, 4)
		refill(t, s)
		all := readAll(t, s)
		if !slices.EqualFunc(all, f.log, func(a, b line) bool { return a.id == b.id }) || len(s.remnants) > 0 {
			t.Fatalf("the log came back as %v, with the files %v", all, f.disk.Files())
		}
	}
}

func TestCutSegmentIsListedWholeAndMendedInPlace(t *testing.T) {
	var a author
	sound := memdisk.New()
	s := open(t, sound, 1)
	s.segmentBytes = 600_000
	bundles, name := a.chain(t, s, 2500), s.name(1, logfile.LogSuffix)
	log, records, content := readAll(t, s), s.segments[0].Records, contentOf(t, sound, name)
	for _, keep := range []int64{-1, 0, int64(len(content)) / 3} {
		d := sound.Clone()
		if put(t, d, name, content[:max(0, keep)]); keep < 0 {
			must(t, d.Remove(name))
		}
		s, syncs, rounds := open(t, d, 2), d.Syncs(), 0
		if keep >= 0 {
			_, _ = readFrom(s, Position{})
		}
		for ; len(s.Damaged()) > 0; rounds++ {
			for _, id := range s.Damaged() {
				must(t, s.Mend(bundles[slices.IndexFunc(bundles, func(b *wire.Bundle) bool { return b.ID == id })]))
				if s.Durable(id) && len(s.damaged) > 0 {
					t.Fatalf("%v counts as durable before a sync", id)
				}
			}
			must(t, s.Flush())
		}
		if syncs = d.Syncs() - syncs; rounds > records/maxDamaged+2 || syncs > rounds+3 {
			t.Errorf("%d records took %d rounds and %d syncs", records, rounds, syncs)
		}
		d.PowerLoss(nil)
		must(t, d.Remove(s.name(1, logfile.IndexSuffix)))
		same(t, "log, from the mended file alone", readAll(t, open(t, d, 3)), log)
	}
}

func TestNewMessagesFlowPastDamage(t *testing.T) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	packed := a.chain(t, s, 2)[1]
	must(t, d.Corrupt(s.name(1, logfile.LogSuffix), s.active().Size-100))

	s = open(t, d, 2)
	s.segmentBytes = 1000
	a.chain(t, s, 20) // seals the damaged segment
	s = open(t, d, 3)
	if err := s.Append(packed.Messages[1].Alone()); !errors.Is(err, ErrDamaged) {
		t.Fatalf("a message that may be in the damaged bundle: %v", err)
	}
	same(t, "damaged", s.Damaged(), []wire.ID{packed.ID})
	must(t, s.Mend(packed))
	must(t, s.Flush())
	if err := s.Append(packed.Messages[1].Alone()); !errors.Is(err, ErrDelivered) || s.segments[0].table != nil {
		t.Fatalf("after mending: %v", err)
	}
}

func TestLossOfAllCopiesIsReported(t *testing.T) {
	for lost := range 3 {
		var a author
		d := memdisk.New()
		s := open(t, d, 1)
		ends := []int64{framed.HeaderSize(outfile.MarkValues)}
		for range 3 {
			must(t, s.Save(a.solo(10), ""))
			ends = append(ends, s.outbox.Log.Size)
		}
		must(t, s.Flush())
		want := slices.Delete(idsOf(s.Outbox()), lost, lost+1)
		zero(t, d, s.outboxPath(), ends[lost], ends[lost+1])
		must(t, d.Remove(s.path(outfile.SpareName)))

		s = open(t, d, 2)
		same(t, "outbox", idsOf(s.Outbox()), want)
		if s.Losses().Messages != 1 {
			t.Errorf("%d lost, want 1", s.Losses().Messages)
		}
		// What follows must not be taken for the far side of a torn tail.
		d.SetHook(failOn(memdisk.OpCreate))
		b := a.solo(10)
		must(t, errors.Join(s.Save(b, ""), s.Flush()))
		d.PowerLoss(nil)
		same(t, "outbox after a power loss", idsOf(open(t, d, 3).Outbox()), append(want, b.ID))
	}
}

func failOn(failing memdisk.Op) memdisk.Hook {
	return func(op memdisk.Op, _ string) error {
		if op == failing {
			return errInjected
		}
		return nil
	}
}

func TestMendedHeadStaysAHead(t *testing.T) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	last := a.chain(t, s, 3)[2]
	must(t, d.Corrupt(s.name(1, logfile.LogSuffix), s.active().Size-1))
	s = open(t, d, 2)
	must(t, s.Mend(last))
	same(t, "heads", s.Heads(), []wire.ID{last.ID})
	same(t, "durable heads", s.DurableHeads(), []wire.ID{last.ID})
}
