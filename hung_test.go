package skein_test

import (
	"context"
	"errors"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// stalling is a disk on which appends to an outbox wait while stall is locked.
type stalling struct {
	*memdisk.Disk
	stall sync.RWMutex
}

type stallingFile struct {
	disk.File
	on *stalling
}

func (d *stalling) Create(name string) (disk.File, error) {
	file, err := d.Disk.Create(name)
	if err == nil && path.Base(name) == "outbox" {
		file = stallingFile{file, d}
	}
	return file, err
}

func (f stallingFile) Append(head, shared []byte) error {
	f.on.stall.RLock()
	defer f.on.stall.RUnlock()
	return f.File.Append(head, shared)
}

func TestWriteThatHangsFailsItsSendAndLeavesNoTrace(t *testing.T) {
	t.Parallel()
	d := &stalling{Disk: memdisk.New()}
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: d}))
	c, other := Must(node.Create("hangs")), Must(node.Create("other"))
	Must(c.Send(Context(t), "", []byte("before")))
	readable := Must(other.Send(Context(t), "", []byte("readable")))
	Eventually(t, "its entry", func() bool { return other.End() != other.Start() })

	d.stall.Lock()
	resume := sync.OnceFunc(d.stall.Unlock)
	defer resume()
	defer time.AfterFunc(time.Minute, resume).Stop()
	if _, err := c.Send(context.Background(), "", []byte("refused")); err == nil || errors.Is(err, skein.ErrClosed) {
		t.Fatalf("a send to a disk that hangs: %v", err)
	}
	if _, err := other.Message(readable); err != nil || !strings.Contains(c.Status().DiskError, "does not answer") {
		t.Fatalf("a read: %v; the status: %+v", err, c.Status())
	}
	resume()
	Eventually(t, "the end of the fault", func() bool { return node.Status().DiskError == "" })
	after := Must(c.Send(Context(t), "", []byte("after")))
	Check(node.Close())

	c, _ = openOn(t, d.Disk).Channel(c.ID())
	if s := c.Status(); s.Outbox != 2 || s.Recovering != "" || c.State(after) != skein.Saved {
		t.Fatalf("after a restart: %+v", s)
	}
}
