package patient_test

import (
	"errors"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/disk/patient"
)

// slow is a disk on which the next append takes a minute, once armed.
type slow struct {
	*memdisk.Disk
	mu    sync.Mutex
	armed bool
}

type slowFile struct {
	disk.File
	on *slow
}

func (d *slow) Create(name string) (disk.File, error) {
	file, err := d.Disk.Create(name)
	return slowFile{file, d}, err
}

func (d *slow) arm(armed bool) (was bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	was, d.armed = d.armed, armed
	return was
}

func (d *slow) delay() {
	if d.arm(false) {
		time.Sleep(time.Minute)
	}
}

func (f slowFile) Append(head, shared []byte) error {
	f.on.delay()
	return f.File.Append(head, shared)
}

func want(t *testing.T, what string, err, wanted error) {
	t.Helper()
	if !errors.Is(err, wanted) {
		t.Fatalf("%s: %v, want %v", what, err, wanted)
	}
}

func start(t *testing.T) (*slow, *patient.FS, disk.File) {
	d := &slow{Disk: memdisk.New()}
	fsys := patient.New(d, 10*time.Second)
	fsys.Start()
	t.Cleanup(fsys.Close)
	file, err := fsys.Create("file")
	want(t, "create", errors.Join(err, file.Append([]byte("old"), nil)), nil)
	d.arm(true)
	return d, fsys, file
}

func TestLateAppendIsUndoneBeforeAnyOtherWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, fsys, file := start(t)
		want(t, "the append", file.Append([]byte("late"), nil), disk.ErrHung)
		_, err := file.ReadAt(make([]byte, 3), 0)
		want(t, "a read", errors.Join(err, file.Close()), nil)
		d.SetHook(func(op memdisk.Op, _ string) error {
			if op == memdisk.OpTruncate {
				return io.ErrNoProgress
			}
			return nil
		})
		for range 2 { // before it lands, and while it cannot be cut off
			_, err := fsys.Open("file")
			want(t, "an open", err, disk.ErrHung)
			want(t, "a rename", fsys.Rename("file", "other"), disk.ErrHung)
			time.Sleep(time.Minute)
		}
		d.SetHook(nil)
		time.Sleep(2 * time.Second)
		file, err = fsys.Open("file")
		if want(t, "afterwards", err, nil); file.Size() != 3 {
			t.Fatalf("the file has %d bytes", file.Size())
		}
	})
}
