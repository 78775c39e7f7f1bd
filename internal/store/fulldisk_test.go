package store

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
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

	must(t, d.Corrupt(s.name(1, logSuffix), s.active().size-1))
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
