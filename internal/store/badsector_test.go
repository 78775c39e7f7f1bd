package store

import (
	"errors"
	"fmt"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/disk/writeoff"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
)

// badBlock is a disk on which the second block of one file can be neither read nor written in part, until it is written whole.
type badBlock struct {
	*memdisk.Disk
	name string
}

type badBlockFile struct {
	disk.File
	disk *badBlock
}

func (d *badBlock) Open(name string) (disk.File, error) {
	file, err := d.Disk.Open(name)
	if err == nil && name == d.name {
		file = badBlockFile{file, d}
	}
	return file, err
}

func (f badBlockFile) touches(data []byte, offset int64) bool {
	return f.disk.name != "" && offset < 2*writeoff.BlockSize && offset+int64(len(data)) > writeoff.BlockSize
}

func (f badBlockFile) ReadAt(into []byte, offset int64) (int, error) {
	if f.touches(into, offset) {
		return 0, errInjected
	}
	return f.File.ReadAt(into, offset)
}

func (f badBlockFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset <= writeoff.BlockSize && offset+int64(len(data)) >= 2*writeoff.BlockSize {
		f.disk.name = ""
	}
	if f.touches(data, offset) {
		return 0, errInjected
	}
	return f.File.WriteAt(data, offset)
}

func probeFor(t *testing.T, s *Store, seconds int) {
	t.Helper()
	for range seconds {
		s.Probe()
		must(t, s.Flush())
	}
}

func TestSectorThatNeverReadsBecomesDamage(t *testing.T) {
	for _, remedy := range []string{"mend", "give up", "trim"} {
		t.Run(remedy, func(t *testing.T) {
			var f folder
			d := &badBlock{Disk: memdisk.New()}
			s := open(t, d, 1)
			s.segmentBytes = 4 * writeoff.BlockSize
			f.bundles = f.author.chain(t, s, 200)
			log := readAll(t, s)
			d.name, s = s.name(1, logfile.LogSuffix), open(t, d, 2)
			if _, err := readFrom(s, s.First()); !errors.Is(err, ErrUnreadable) {
				t.Fatalf("at first: %v", err)
			}
			if probeFor(t, s, writeOffAfter-1); s.ReadFault() == nil {
				t.Fatal("it was written off too soon")
			}
			probeFor(t, s, 2)
			if _, err := readFrom(s, s.First()); !errors.Is(err, ErrDamaged) || s.Fault() != nil {
				t.Fatalf("in the end: %v, with the fault %v", err, s.Fault())
			}
			switch remedy {
			case "mend":
				same(t, "log", f.mend(t, s), log)
			case "give up":
				must(t, cutBack(s, s.Damaged()[0]))
				for _, b := range f.bundles[:40] {
					_ = errors.Join(s.Mend(b), s.Append(b)) // unless it has it
				}
				refill(t, s)
				same(t, "heads", s.Heads(), idsOf(f.bundles[199:]))
			default:
				must(t, errors.Join(s.Retain(Limits{Bytes: 30_000, UpTo: s.End().Index}), s.Flush()))
				if s.segments[0].Number == 1 || !s.Has(f.bundles[15].ID) {
					t.Fatal("the segment is still there, or its IDs are not")
				}
			}
		})
	}
}

func TestNothingIsWrittenOffWhileTheWholeDiskFails(t *testing.T) {
	for _, op := range []memdisk.Op{memdisk.OpRead, memdisk.OpOpen} {
		d, s, _ := sealedStore(t)
		d.SetHook(failOn(op))
		_, _ = readFrom(s, s.First())
		probeFor(t, s, 2*writeOffAfter)
		if _, err := readFrom(s, s.First()); !errors.Is(err, ErrUnreadable) || s.Lost() {
			t.Errorf("with every %s failing: %v", op, err)
		}
	}
}

const sector = 512

func TestBadFirstSectorOfALogSparesItsOtherRecords(t *testing.T) {
	for _, segments := range []int{1, 2} {
		var a author
		d := memdisk.New()
		s := open(t, d, 1)
		var bundles []*wire.Bundle
		for len(s.segments) <= segments {
			bundles = append(bundles, a.chain(t, s, 12)...)
			must(t, s.rotate())
		}
		must(t, framed.Remove(d, s.path(manifestName)))
		zero(t, d, s.name(uint64(segments), logfile.LogSuffix), 0, sector)

		s = open(t, d, 2)
		if s.shortened != Shortened {
			t.Errorf("%d segments: the loss went unnoticed", segments)
		}
		for _, b := range bundles[len(bundles)-12:][:3] { // what stood in that sector
			must(t, s.Append(b))
		}
		refill(t, s)
		same(t, "heads", s.Heads(), idsOf(bundles[len(bundles)-1:]))
	}
}

func TestBadFirstSectorOfTheOutboxSparesItsOtherEntries(t *testing.T) {
	for _, confirmed := range []bool{true, false} {
		var a author
		d := memdisk.New()
		s := open(t, d, 1)
		first := a.solo(100)
		must(t, errors.Join(s.Save(first, ""), s.Save(a.solo(100), ""), s.Flush()))
		for confirmed && len(s.Outbox()) > 0 {
			s.Confirm(s.Outbox()[0].ID)
		}
		if confirmed {
			must(t, s.outbox.Spare.File.Sync())
		}
		var want []wire.ID
		for range 20 {
			b := a.solo(10)
			must(t, errors.Join(s.Save(b, ""), s.Flush()))
			want = append(want, b.ID)
		}
		d.PowerLoss(nil) // the spare is old, or empty
		zero(t, d, s.outboxPath(), 0, sector)

		s = open(t, d, 2)
		got := idsOf(s.Outbox())
		same(t, fmt.Sprint("outbox, with the first confirmed: ", confirmed), got[max(0, len(got)-20):], want)
		if lost := s.Losses().Messages; (lost == 0) != confirmed {
			t.Errorf("with the first confirmed: %v, %d count as lost", confirmed, lost)
		}
	}
}
