package skein_test

import (
	"io"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// stoppedFolder returns a folder with one channel and one saved message.
func stoppedFolder(t *testing.T) (*memdisk.Disk, skein.ID) {
	d := memdisk.New()
	node := openOn(t, d)
	c := Must(node.Create("room"))
	id := Must(c.Send(Context(t), "", []byte("before")))
	Eventually(t, "its entry", func() bool { return c.End() != c.Start() })
	Check(node.Close())
	return d, id
}

func TestCopiedFolderOutlastsAPowerLossOnceItHasStarted(t *testing.T) {
	t.Parallel()
	original, before := stoppedFolder(t)
	d := memdisk.New()
	for _, name := range original.Files() {
		Check(Must(d.Create(name)).Append(Must(store.ImageOf(original, name)).Head, nil))
	}
	after := Must(openOn(t, d).Channels()[0].Send(Context(t), "", []byte("after")))
	d = d.Clone()
	d.PowerLoss(nil)
	channels := openOn(t, d).Channels()
	if len(channels) != 1 || channels[0].State(before) != skein.Saved || channels[0].State(after) != skein.Saved {
		t.Fatalf("it has %d channels, and the files %v", len(channels), d.Files())
	}
}

func TestStartOnAVolumeThatRefusesWritesReadsAndLaterSends(t *testing.T) {
	t.Parallel()
	d, before := stoppedFolder(t)
	d.PowerLoss(nil) // which leaves the marks one commit old
	for _, name := range d.Files() {
		if path.Ext(name) == ".log" {
			Check(Must(d.Open(name)).Append([]byte("torn"), nil))
		}
	}
	var writable atomic.Bool
	d.SetHook(func(op memdisk.Op, _ string) error {
		if writable.Load() || !strings.Contains("create write truncate remove rename", string(op)) {
			return nil
		}
		return syscall.EROFS
	})
	node := openOn(t, d)
	if s := node.Status(); len(s.SetAside) > 0 || s.DiskError == "" || node.Channels()[0].End() == node.Channels()[0].Start() {
		t.Fatalf("%+v", s)
	}
	writable.Store(true)
	Eventually(t, "the end of the fault", func() bool { return node.Status().DiskError == "" })
	if c := node.Channels()[0]; Must(c.Send(Context(t), "", []byte("after"))) == before || c.State(before) != skein.Saved {
		t.Fatal(c.State(before))
	}
}

func TestChannelThatAFaultKeptShutOpensOnceThatHasPassed(t *testing.T) {
	t.Parallel()
	d, before := stoppedFolder(t)
	var mended atomic.Bool
	d.SetHook(func(_ memdisk.Op, name string) error {
		if path.Ext(name) == ".log" && !mended.Load() {
			return io.ErrNoProgress
		}
		return nil
	})
	node := openOn(t, d)
	if s := node.Status(); len(s.SetAside) != 1 || s.DiskError == "" {
		t.Fatalf("%+v", s)
	}
	mended.Store(true)
	Eventually(t, "the channel", func() bool { return len(node.Channels()) == 1 })
	if s := node.Status(); len(s.SetAside) > 0 || s.DiskError != "" || node.Channels()[0].State(before) != skein.Saved {
		t.Fatalf("%+v", s)
	}
}
