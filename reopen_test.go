package skein_test

import (
	"io"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// callingWriter calls a function at its first write.
type callingWriter struct{ first func() }

func (w *callingWriter) Write(data []byte) (int, error) {
	if first := w.first; first != nil {
		w.first = nil
		first()
	}
	return len(data), nil
}

// A backup reads the files of a channel that is set aside as it finds them, so they must not change meanwhile.
func TestChannelThatIsSetAsideDoesNotChangeUnderABackup(t *testing.T) {
	t.Parallel()
	for _, joins := range []bool{false, true} {
		d := memdisk.New()
		node := openOn(t, d)
		c := Must(node.Create("room"))
		for range 3 { // more than a backup buffers
			Must(c.Send(Context(t), "", make([]byte, 60_000)))
		}
		invite := c.Invite()
		Check(node.Close())
		var mended atomic.Bool
		d.SetHook(func(op memdisk.Op, name string) error {
			if op == memdisk.OpSync && path.Base(name) == "outbox" && !mended.Load() {
				return io.ErrNoProgress
			}
			return nil
		})
		node = openOn(t, d)
		var opened bool
		err := node.Backup(Context(t), &callingWriter{func() {
			if mended.Store(true); joins {
				Must(node.Join(invite))
			}
			time.Sleep(4 * time.Second)
			opened = len(node.Channels()) > 0
		}})
		if opened != joins || (err != nil) != joins {
			t.Errorf("with a join (%t): the channel opened (%t), and the backup gave %v", joins, opened, err)
		}
		Eventually(t, "the channel", func() bool { return len(node.Channels()) == 1 })
	}
}

// slowSector is a disk on which reads of one file take a while, and then fail.
type slowSector struct {
	*memdisk.Disk
	name  string
	takes time.Duration
	reads atomic.Int32
}

type slowSectorFile struct {
	disk.File
	on *slowSector
}

func (d *slowSector) Open(name string) (disk.File, error) {
	file, err := d.Disk.Open(name)
	if err == nil && name == d.name {
		file = slowSectorFile{file, d}
	}
	return file, err
}

func (f slowSectorFile) ReadAt([]byte, int64) (int, error) {
	f.on.reads.Add(1)
	defer f.on.reads.Add(-1)
	time.Sleep(f.on.takes)
	return 0, io.ErrNoProgress
}

func TestSlowBadSectorOfOneChannelHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	d := &slowSector{Disk: memdisk.New(), takes: 12 * time.Second}
	node := openOn(t, d.Disk)
	for range 2 {
		Must(Must(node.Create("room")).Send(Context(t), "", []byte("saved")))
	}
	Check(node.Close())
	d.name = d.Files()[slices.IndexFunc(d.Files(), func(name string) bool { return path.Base(name) == "outbox" })]
	node = Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: d}))
	if len(node.Channels()) != 1 {
		t.Fatalf("%+v", node.Status())
	}
	Eventually(t, "another try", func() bool { return d.reads.Load() > 0 })
	c, began := node.Channels()[0], time.Now()
	if Must(c.Send(Context(t), "", []byte("meanwhile"))); time.Since(began) > d.takes/2 {
		t.Fatalf("a send took %v", time.Since(began))
	}
}
