// A damaged channel is set aside, and the other channels go on.

package e2e_test

import (
	"errors"
	"io"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// The volume turns read-only once a call's file has its name, and before that is synced. The next start sees the file.
func TestRetriedCallOnAnAbortedVolumeFails(t *testing.T) {
	t.Parallel()
	for file, call := range map[string]func(*skein.Node) error{
		"budget":    func(n *skein.Node) error { return n.SetDiskBudget(1 << 30) },
		"channels/": func(n *skein.Node) error { _, err := n.CreateOnce("key", "name"); return err },
	} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			volume := memdisk.New()
			options := rig.With(skein.Options{}, rig.Hooks{FS: volume})
			node := Open(t, "", options)
			var aborted atomic.Bool
			volume.SetHook(func(op memdisk.Op, name string) error {
				if aborted.Load() && op != memdisk.OpOpen && op != memdisk.OpList && op != memdisk.OpRead {
					return syscall.EROFS
				}
				aborted.CompareAndSwap(false, op == memdisk.OpRename && strings.HasPrefix(name, file))
				return nil
			})
			if err := call(node); err == nil {
				t.Fatal("the first try succeeded")
			}
			_ = node.Close()
			node = Open(t, "", options)
			if err := call(node); !errors.Is(err, syscall.EROFS) {
				t.Errorf("the retry gave %v", err)
			}
			volume.SetHook(nil)
			Eventually(t, "a retry on the mended volume", func() bool { return call(node) == nil })
		})
	}
}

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

func TestANodesSyncFailsForAChannelThatIsSetAside(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	id := ann.Ruin()
	Check(ann.Pause())
	err := ann.Node.Sync(Context(t))
	if failed, named := errors.AsType[*skein.ChannelError](err); !named || failed.Channel != id || !errors.Is(err, skein.ErrNotSynced) {
		t.Errorf("Sync gives %v", err)
	}
	Check(ann.Node.Discard(id))
	Check(ann.Node.Sync(Context(t)))
}

func TestDamagedChannelIsSetAsideAndTheOthersRun(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	damaged := ann.Ruin()
	ann.Log.Await(t, `ERROR msg="a channel is set aside.*`+damaged.String())
	ann.Say("still works")
	if aside := ann.Node.Status().SetAside; len(aside) != 1 || aside[0].ID != damaged || aside[0].Reason == "" || len(ann.Node.Channels()) != 1 {
		t.Fatalf("set aside: %v", aside)
	}
	Check(ann.Node.Discard(damaged))
	if ann.Restart(); len(ann.Node.Status().SetAside) > 0 {
		t.Fatal("it is still set aside")
	}
}

func TestChannelThatWasSetAsideKeepsItsSettings(t *testing.T) {
	t.Parallel()
	for _, unreadable := range []string{"log", "channels"} {
		for _, byKey := range []bool{false, true} {
			disk := memdisk.New()
			node := openOn(t, disk)
			inv := Must(node.CreateOnce("key", "room")).Invite()
			c := Must(node.Join(inv, skein.Retain(1<<20, time.Hour)))
			Must(c.Send(Context(t), "", []byte("saved")))
			Check(errors.Join(c.Pause(), node.Close()))
			disk.SetHook(func(op memdisk.Op, name string) error {
				if op == memdisk.OpOpen && strings.HasPrefix(path.Dir(name), unreadable) {
					return errIO
				}
				return nil
			})
			if node = openOn(t, disk); len(node.Status().SetAside) != 1 {
				t.Fatal("it is not set aside")
			}
			again := func() (*skein.Channel, error) { return node.Join(inv) }
			if byKey {
				again = func() (*skein.Channel, error) { return node.CreateOnce("key", "room") }
			}
			if _, err := again(); !errors.Is(err, errIO) {
				t.Fatalf("while its %s cannot be read: %v", unreadable, err)
			}
			disk.SetHook(nil)
			c = Must(again())
			if bytes, age := c.Retention(); c.ID() != inv.Channel() || bytes != 1<<20 || age != time.Hour || !c.Status().Paused {
				t.Fatalf("limits of %d and %v, and paused is %v", bytes, age, c.Status().Paused)
			}
		}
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
