package store

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/disk/reserve"
	"kestrel.example/skein/internal/unmet"
)

// contested is a volume on which another program at once takes the room that a file gives up.
type contested struct{ *volume }

type contestedFile struct {
	disk.File
	on *volume
}

func (c contested) Open(name string) (disk.File, error) {
	file, err := c.volume.Open(name)
	return contestedFile{file, c.volume}, err
}

func (f contestedFile) Truncate(size int64) error {
	f.on.size -= max(0, f.Size()-size)
	return f.File.Truncate(size)
}

func TestSavedMessagesBesideAProgramThatWinsAllFreedRoom(t *testing.T) {
	const saved = 20
	var a author
	v := &volume{memdisk.New(), 1 << 30}
	next := a.solo(20_000)
	s, err := Open(v, testDir, Options{Channel: testChannel, Author: next.Publisher, Reserve: reserve.New(contested{v})})
	must(t, err)
	for range saved {
		must(t, errors.Join(s.Save(next, ""), s.Flush()))
		next = a.solo(20_000, next.ID)
	}
	confirm := func() (left int) {
		for len(s.Outbox()) > 0 && s.Append(s.Outbox()[0]) == nil {
			s.Confirm(s.Outbox()[0].ID)
			_ = s.Flush()
		}
		return len(s.Outbox())
	}
	v.size = v.Usage()
	left := confirm()
	unmet.Bound(t, left == 0, "%d of %d messages stay unconfirmed on the full disk, want none", left, saved)
	v.size = 1 << 30
	if left := confirm(); left > 0 || s.End().Index != saved {
		t.Fatalf("once there is room, %d stay unconfirmed and the log has %d of %d", left, s.End().Index, saved)
	}
}
