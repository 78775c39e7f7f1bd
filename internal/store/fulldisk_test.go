package store

import (
	"errors"
	"io"
	"testing"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/logfile"
)

// noGrowth is a full disk that overwrites in place, as ext4 does.
type noGrowth struct {
	*memdisk.Disk
	full *bool
}

type noGrowthFile struct {
	disk.File
	full *bool
}

func (d noGrowth) Open(name string) (disk.File, error) {
	file, err := d.Disk.Open(name)
	if err != nil {
		return nil, err
	}
	return noGrowthFile{file, d.full}, nil
}

func (d noGrowth) Create(name string) (disk.File, error) {
	if *d.full {
		return nil, disk.ErrFull
	}
	file, err := d.Disk.Create(name)
	return noGrowthFile{file, d.full}, err
}

func (f noGrowthFile) Append(head, shared []byte) error {
	if *f.full {
		return disk.ErrFull
	}
	return f.File.Append(head, shared)
}

func TestConfirmationsOutliveARestartOnAFullDisk(t *testing.T) {
	var a author
	d := noGrowth{memdisk.New(), new(bool)}
	s := open(t, d, 1)
	for range 10 {
		must(t, s.Save(a.solo(10), ""))
	}
	must(t, s.Flush())
	ids := idsOf(s.Outbox())
	*d.full = true
	for i, id := range ids[:6] {
		s.Confirm(id)
		if i%3 == 2 {
			s = open(t, d, 2)
			same(t, "outbox", idsOf(s.Outbox()), ids[i+1:])
		}
	}

	// The new files number their entries from 1 again.
	*d.full = false
	for range 2 {
		b := a.solo(10)
		must(t, errors.Join(s.Save(b, ""), s.Flush()))
		ids = append(ids, b.ID)
	}
	same(t, "outbox, once there is room", idsOf(open(t, d, 3).Outbox()), ids[6:])
}

func TestMarkThatAFullDiskRefusedIsWrittenOnceThereIsRoom(t *testing.T) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	last := a.chain(t, s, 3)[2]
	d.PowerLoss(nil) // which takes the mark
	d.SetFull(true)
	s = open(t, d, 2)
	d.SetFull(false)
	s.Probe()
	must(t, errors.Join(s.Flush(), s.Fault()))
	end := s.End()

	must(t, d.Corrupt(s.name(1, logfile.LogSuffix), s.active().Size-1))
	if s = open(t, d, 3); s.End() != end || !s.IsDamaged(last.ID) {
		t.Fatalf("damage was taken for a torn write: the log ends at %v, and did at %v", s.End(), end)
	}
}

func TestAppReadsNothingPastAMarkThatCannotBeWritten(t *testing.T) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	a.chain(t, s, 3)
	end := s.End()
	must(t, s.Append(a.solo(10, s.Heads()...)))
	d.SetFull(true)
	if err := s.Flush(); !errors.Is(err, disk.ErrFull) || s.End() != end {
		t.Fatalf("the commit gave %v, and the log ends at %v", err, s.End())
	}
}

func TestSegmentThatGotNoHeaderIsNoDamage(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		for _, content := range [][]byte{nil, make([]byte, 10), make([]byte, 4096)} {
			var a author
			d := memdisk.New()
			s := open(t, d, 1)
			a.chain(t, s, 3)
			if must(t, s.rotate()); sealed {
				must(t, s.Flush())
			}
			put(t, d, s.name(2, logfile.LogSuffix), content) // as a full disk or a power loss leaves it
			if s = open(t, d, 2); s.shortened == Shortened || len(s.remnants) > 0 {
				t.Errorf("%d zeros, after a segment that is sealed: %v, count as damage", len(content), sealed)
			}
		}
	}
}

func TestBackupKeepsWhatHadNoRoomForARemnant(t *testing.T) {
	for _, from := range []int64{0, 2 * sector} {
		var a author
		d, backup := memdisk.New(), memdisk.New()
		s := open(t, d, 1)
		bundles := a.chain(t, s, 20)
		zero(t, d, s.name(1, logfile.LogSuffix), from, from+2*sector)
		d.SetFull(true)
		images, err := open(t, d, 2).Freeze()
		must(t, err)
		for _, m := range images {
			must(t, m.Visit(d, func(name string, _ int64, content io.Reader) error {
				data, err := io.ReadAll(content)
				put(t, backup, name, data)
				return err
			}))
		}
		s = open(t, backup, 3)
		for _, b := range bundles[:10] {
			must(t, s.Mend(b))
			_ = s.Append(b) // unless it has it
		}
		refill(t, s)
		same(t, "heads", s.Heads(), idsOf(bundles[19:]))
	}
}
