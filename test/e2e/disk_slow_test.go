// A slow or hanging disk holds up only the calls that need it.

package e2e_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/unmet"
)

// stalling is a disk on which appends wait while stall is locked, if their file's name contains part.
type stalling struct {
	*memdisk.Disk
	part  string
	stall sync.RWMutex
}

type stallingFile struct {
	disk.File
	on *stalling
}

func (d *stalling) Create(name string) (disk.File, error) {
	file, err := d.Disk.Create(name)
	if err == nil && strings.Contains(name, d.part) {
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
	d := &stalling{Disk: memdisk.New(), part: "outbox"}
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

func TestJoinWaitsForADiskThatIsSlow(t *testing.T) {
	t.Parallel()
	inv := Must(openOn(t, memdisk.New()).Create("slow")).Invite()
	d := &stalling{Disk: memdisk.New(), part: inv.Channel().String()}
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: d}))
	d.stall.Lock()
	time.AfterFunc(12*time.Second, d.stall.Unlock) // longer than the node's patience
	c, err := node.Join(inv)
	if err != nil {
		t.Fatal(err)
	}
	Must(c.Send(Context(t), "", []byte("after")))
	Check(node.Close())
	if c, ok := openOn(t, d.Disk).Channel(inv.Channel()); !ok || c.Status().Outbox != 1 || c.Status().Recovering != "" {
		t.Fatalf("after a restart it has the channel: %v, but not as it was", ok)
	}
}

func TestJoinFailsIfASlowDiskThenBreaks(t *testing.T) {
	t.Parallel()
	inv, broken := Must(openOn(t, memdisk.New()).Create("slow")).Invite(), errors.New("the disk is gone")
	d := &stalling{Disk: memdisk.New(), part: inv.Channel().String()}
	d.SetHook(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpTruncate { // which would undo the late append
			return broken
		}
		return nil
	})
	node := Must(skein.Open("", rig.With(skein.Options{Listen: "127.0.0.1:0"}, rig.Hooks{FS: d})))
	defer node.Close()
	d.stall.Lock()
	time.AfterFunc(12*time.Second, d.stall.Unlock) // longer than the node's patience
	defer time.AfterFunc(time.Minute, func() { _ = node.Close() }).Stop()
	if _, err := node.Join(inv); !errors.Is(err, broken) {
		t.Fatalf("the join ended with %v, and not with the disk's error", err)
	}
}

// hanging is a disk on which reads of a log wait while hang is locked.
type hanging struct {
	*memdisk.Disk
	hang    sync.RWMutex
	waiting atomic.Int32
}

type hangingFile struct {
	disk.File
	on *hanging
}

func (d *hanging) Open(name string) (disk.File, error) {
	file, err := d.Disk.Open(name)
	if err == nil && path.Ext(name) == ".log" {
		file = hangingFile{file, d}
	}
	return file, err
}

func (f hangingFile) ReadAt(into []byte, offset int64) (int, error) {
	f.on.waiting.Add(1)
	f.on.hang.RLock()
	defer f.on.hang.RUnlock()
	f.on.waiting.Add(-1)
	return f.File.ReadAt(into, offset)
}

// during starts read, and returns once it hangs. The result lets it go on.
func (d *hanging) during(t *testing.T, read func()) (resume func()) {
	d.hang.Lock()
	resume = sync.OnceFunc(d.hang.Unlock)
	t.Cleanup(resume)
	time.AfterFunc(time.Minute, resume)
	go read()
	Eventually(t, "the read", func() bool { return d.waiting.Load() > 0 })
	return resume
}

// onHangingDisk returns a channel of 50 unconfirmed messages, of which the first is on the disk alone.
func onHangingDisk(t *testing.T) (d *hanging, node *skein.Node, c *skein.Channel, first skein.ID) {
	d = &hanging{Disk: memdisk.New()}
	node = openOn(t, d.Disk)
	c = Must(node.Create("lunch"))
	for i := range 50 {
		first = cmp.Or(first, Must(c.Send(Context(t), "", bytes.Repeat([]byte{byte(i)}, 60_000))))
	}
	Eventually(t, "their entries", func() bool { return c.End().Index == 50 })
	Check(node.Close())
	node = Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: d}))
	return d, node, node.Channels()[0], first
}

func TestStatusNamesTheDiskWhileItStallsTheNode(t *testing.T) {
	t.Parallel()
	d, node, c, first := onHangingDisk(t)
	Must(c.Send(Context(t), "", []byte("after the status was last asked for")))
	Eventually(t, "its entry", func() bool { return c.End().Index == 51 })
	resume := d.during(t, func() { _, _ = c.Message(first) })
	s := c.Status()
	if !strings.Contains(s.DiskError, "whole node") || s.Name != "lunch" || s.End.Index != 51 || s.Outbox != 51 || s.Synced {
		t.Fatalf("during the stall: %+v", s)
	}
	found, _ := node.Channel(c.ID())
	if node.Traffic(); found != c || len(node.Channels()) != 1 || node.Status().DiskError != s.DiskError {
		t.Fatalf("the node, during the stall: %+v", node.Status())
	}
	resume()
	Eventually(t, "the end of the stall", func() bool { return node.Status().DiskError == "" && c.Status().DiskError == "" })
	Must(c.Send(Context(t), "", []byte("after")))
}

func TestLookupThatHangsBesideAnotherChannel(t *testing.T) {
	t.Parallel()
	d, node, c, first := onHangingDisk(t)
	other := Must(node.Create("other"))
	const hang = 3 * time.Second
	time.AfterFunc(hang, d.during(t, func() { _, _ = c.Message(first) }))
	began := time.Now()
	Must(other.Send(Context(t), "", []byte("hello")))
	took := time.Since(began)
	unmet.Bound(t, took < hang/2, "while a read hangs for %v, a send in another channel takes %v", hang, took)
}

func TestPageThatHangsHoldsUpNothingElse(t *testing.T) {
	t.Parallel()
	for name, page := range map[string]func(*skein.Channel) ([]skein.Message, error){
		"forward":  func(c *skein.Channel) ([]skein.Message, error) { return c.After(c.Start(), 50) },
		"backward": func(c *skein.Channel) ([]skein.Message, error) { return c.Latest(50) },
	} {
		t.Run(name, func(t *testing.T) {
			d, node, c, _ := onHangingDisk(t)
			paged := make(chan []skein.Message, 1)
			resume := d.during(t, func() { paged <- Must(page(c)) })
			other := Must(node.Create("other"))
			Must(other.Send(Context(t), "", []byte("goes on")))
			if d.waiting.Load() == 0 {
				t.Fatal("another channel had to wait for the page")
			}
			resume()
			messages := <-paged
			for i, m := range messages {
				if !bytes.Equal(m.Payload, bytes.Repeat([]byte{byte(i)}, 60_000)) {
					t.Fatalf("message %d is wrong", i)
				}
			}
			if len(messages) != 50 {
				t.Fatalf("the page has %d messages", len(messages))
			}
		})
	}
}

func TestWatcherAtRestHearsOfAStall(t *testing.T) {
	t.Parallel()
	d, node, c, first := onHangingDisk(t)
	node.Sleep()
	errs := make(chan string, 1000)
	go func() {
		for _, s := range node.Watch(t.Context()) {
			errs <- s.DiskError
		}
	}()
	time.Sleep(3 * time.Second) // it has then looked at all that the start stirred
	resume := d.during(t, func() { _, _ = c.Message(first) })
	go c.End()
	heard := func(stalled bool) func() bool {
		return func() bool { return len(errs) > 0 && strings.Contains(<-errs, "whole node") == stalled }
	}
	Eventually(t, "the stall", heard(true))
	resume()
	Eventually(t, "its end", heard(false))
}

func TestSlowDiskHoldsUpNoPacket(t *testing.T) {
	t.Parallel()
	disk, ann := memdisk.New(), Found(t)
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: disk}))
	channel := Must(node.Join(ann.Invite()))
	Check(channel.Sync(Context(t)))
	var other *skein.Channel
	for _, call := range []func() error{
		func() error { return node.SetDiskBudget(1 << 30) },
		func() (err error) { other, err = node.Create("other"); return err },
		func() error { return other.Leave() },
	} {
		stuck, resume := make(chan struct{}, 1), make(chan struct{})
		disk.SetHook(func(op memdisk.Op, _ string) error {
			if op == memdisk.OpSync || op == memdisk.OpSyncDir {
				select {
				case stuck <- struct{}{}:
				default:
				}
				<-resume
			}
			return nil
		})
		result := make(chan error, 1)
		go func() { result <- call() }()
		<-stuck
		before := node.Traffic()
		Eventually(t, "packets both ways", func() bool {
			_ = ann.SendEphemeral([]byte("typing")) // it may be over its rate
			_ = channel.SendEphemeral([]byte("typing"))
			now := node.Traffic()
			return now.PacketsIn > before.PacketsIn && now.PacketsOut > before.PacketsOut
		})
		if len(result) > 0 {
			t.Error("the call returned before its sync had ended")
		}
		close(resume)
		Check(<-result)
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
