package store

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/disk/writeoff"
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
