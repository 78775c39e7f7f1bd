// A full or read-only disk gives a clear error, loses nothing, and is recovered from.

package e2e_test

import (
	"errors"
	"log/slog"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestFullDiskShowsInTheStatusAndTheLog(t *testing.T) {
	t.Parallel()
	disk, log := memdisk.New(), new(Output)
	node := Open(t, "", rig.With(skein.Options{Logger: slog.New(slog.NewTextHandler(log, nil))}, rig.Hooks{FS: disk}))
	ann := Found(t)
	channel := Must(node.Join(ann.Invite()))
	Check(channel.Sync(Context(t)))
	disk.SetFull(true)
	ann.Say("finds no room")
	log.Await(t, `ERROR msg="the channel cannot write`)
	if s := channel.Status(); s.DiskError == "" || s.Synced || node.Status().DiskError != s.DiskError {
		t.Fatalf("the status is %+v", s)
	}
	disk.SetFull(false)
	log.Await(t, `can write to its disk again`)
	Eventually(t, "the message", func() bool { return channel.End().Index == 1 && node.Status().DiskError == "" })
}

func TestGivingUpOnAFullDiskFails(t *testing.T) {
	t.Parallel()
	disk := memdisk.New()
	channel := Must(Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: disk})).Join(NewGap(t).Invite))
	Eventually(t, "a missing message", func() bool { return len(channel.Status().Missing) > 0 })
	disk.SetFull(true)
	for range 20 {
		if err := channel.GiveUp(); !errors.Is(err, skein.ErrFull) || channel.Status().Skipped > 0 {
			t.Fatalf("it returned %v", err)
		}
	}
	disk.SetFull(false)
	Check(channel.GiveUp())
	Eventually(t, "the gap", func() bool { return channel.Status().Skipped == 1 })
}

// The disk is full for one write, which then borrows the reserve. A send meanwhile must not be told that there is no room.
func TestSendWaitsForALentReserve(t *testing.T) {
	t.Parallel()
	folder := memdisk.New()
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: folder}))
	channel := Must(node.Create("test"))
	sent, tries := make(chan error, 1), 0
	folder.SetHook(func(op memdisk.Op, name string) error {
		if op != memdisk.OpCreate || !strings.HasPrefix(name, "budget") {
			return nil
		}
		switch tries++; tries {
		case 1:
			return disk.ErrFull
		case 2:
			go func() {
				_, err := channel.Send(Context(t), "", []byte("meanwhile"))
				sent <- err
			}()
			time.Sleep(200 * time.Millisecond)
		}
		return nil
	})
	Check(node.SetDiskBudget(1 << 30))
	Eventually(t, "the send", func() bool { return len(sent) > 0 })
	if err := <-sent; err != nil {
		t.Fatal(err)
	}
	Eventually(t, "the message, once", func() bool { return len(Must(channel.Latest(10))) == 1 })
}

func TestLeaveOnAFullDiskEitherDeletesOrChangesNothing(t *testing.T) {
	t.Parallel()
	ann, disk := Found(t), memdisk.New()
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: disk}))
	channel := Must(node.Join(ann.Invite()))
	Check(channel.WaitConfirmed(Context(t), Must(channel.Send(Context(t), "", []byte("hello")))))
	ann.Node.Sleep()
	Check(channel.Pause())
	disk.SetFull(true)
	for range 2 {
		wantError(t, channel.Leave(), skein.ErrFull)
		if _, found := node.Channel(channel.ID()); !found || !channel.Status().Paused || len(node.Status().Leaving) > 0 {
			t.Fatalf("found %t, with the status %+v", found, channel.Status())
		}
	}
	ann.Node.Wake()
	Eventually(t, "a Leave that succeeds", func() bool { return channel.Leave() == nil })
	if len(node.Channels())+len(node.Status().Leaving) > 0 {
		t.Fatal("the channel is still there")
	}
}

type readOnly struct{ *memdisk.Disk }

func (readOnly) ReadOnly() error { return syscall.EROFS }

func TestReadOnlyVolumeIsLoggedAtTheStart(t *testing.T) {
	t.Parallel()
	var log Output
	Open(t, "", rig.With(skein.Options{Logger: slog.New(slog.NewTextHandler(&log, nil))}, rig.Hooks{FS: readOnly{memdisk.New()}}))
	log.Await(t, `level=ERROR msg="the node cannot write to its folder" error="read-only file system"`)
}

func TestFullOutboxAndFullDiskRefuseAndRecover(t *testing.T) {
	t.Parallel()
	disk := memdisk.New()
	channel := Must(Open(t, "", rig.With(skein.Options{OutboxLimit: 2}, rig.Hooks{FS: disk})).Create("small"))
	send := func(text string) error {
		_, err := channel.Send(Context(t), text, []byte(text))
		return err
	}
	disk.SetFull(true)
	wantError(t, send("no room on disk"), skein.ErrFull)
	disk.SetFull(false)
	Eventually(t, "recovery", func() bool { return send("one") == nil })
	Check(send("two"))
	wantError(t, send("no room in the outbox"), skein.ErrFull)

	bob := Join(t, channel.Invite())
	Eventually(t, "room", func() bool { return send("three") == nil })
	wantTexts(t, bob.Hear(3), "one", "two", "three")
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

func TestChannelThatIsDiscardedLeavesNoRoomHeldBack(t *testing.T) {
	t.Parallel()
	d := memdisk.New()
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: d}))
	c := Must(node.Join(Must(node.Create("test")).Invite(), skein.Retain(0, time.Hour)))
	fillLog(t, c, "text", 1)
	held := Must(store.ImageOf(d, "reserve")).Size
	Check(node.Discard(c.ID()))
	if left := Must(store.ImageOf(d, "reserve")).Size; held == 0 || left > 0 {
		t.Fatalf("it held %d bytes back, and now %d", held, left)
	}
}
