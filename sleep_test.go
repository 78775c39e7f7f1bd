package skein_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// stoppedPhone returns a stopped member that has missed a message in each of two channels, whose introducer is up.
func stoppedPhone(t *testing.T, asleep bool) (phone *Member, pushed, other skein.ChannelID) {
	introducer, _ := serveIntroducer(t, Loopback)
	ann := Join(t, skein.NewInvite("pushed", introducer))
	second := Must(ann.Node.Create("other", introducer))
	phone = Join(t, ann.Invite())
	Must(phone.Node.Join(second.Invite()))
	Check(phone.Node.Sync(Context(t)))
	if asleep {
		phone.Node.Sleep()
	}
	phone.Stop()
	ann.Say("push")
	Must(second.Send(Context(t), "", []byte("unasked for")))
	return phone, ann.ID(), second.ID()
}

func messagesIn(node *skein.Node, id skein.ChannelID) uint64 {
	c, _ := node.Channel(id)
	return c.End().Index
}

func TestNodeThatStartsAsleepSendsNothingUntilAChannelIsWoken(t *testing.T) {
	t.Parallel()
	phone, pushed, other := stoppedPhone(t, false)
	node := Open(t, phone.Dir, skein.Options{Asleep: true, Metered: true})
	time.Sleep(2 * time.Second)
	c, _ := node.Channel(pushed)
	if s, err := node.Status(), c.Sync(Context(t)); node.Traffic().PacketsOut > 0 || !s.Asleep || !s.Metered || !errors.Is(err, skein.ErrAsleep) {
		t.Fatalf("it sent %d packets; a sync gives %v; the status: %+v", node.Traffic().PacketsOut, err, s)
	}
	Check(c.Wake())
	if Check(c.Sync(Context(t))); messagesIn(node, pushed) != 1 || messagesIn(node, other) != 0 {
		t.Fatalf("it has %d and %d messages", messagesIn(node, pushed), messagesIn(node, other))
	}
	node.Wake()
	Eventually(t, "the other channel", func() bool { return messagesIn(node, other) == 1 })
}

func TestNodeThatEndedAsleepGivesItsAppTimeToSayMore(t *testing.T) {
	t.Parallel()
	t.Run("sleep", func(t *testing.T) {
		t.Parallel()
		phone, _, _ := stoppedPhone(t, true)
		Eventually(t, "a start on which this test is not held up", func() bool {
			began := time.Now()
			phone.Restart()
			time.Sleep(50 * time.Millisecond)
			phone.Node.Sleep()
			return time.Since(began) < time.Second
		})
		if time.Sleep(2 * time.Second); phone.Node.Traffic().PacketsOut > 0 || !phone.Node.Status().Asleep {
			t.Fatalf("it sent %d packets", phone.Node.Traffic().PacketsOut)
		}
	})
	t.Run("sync", func(t *testing.T) {
		t.Parallel()
		phone, pushed, other := stoppedPhone(t, true)
		phone.Restart()
		if Check(phone.Node.Sync(Context(t))); messagesIn(phone.Node, pushed)+messagesIn(phone.Node, other) != 2 {
			t.Fatal("the sync left a channel out")
		}
	})
	t.Run("nothing", func(t *testing.T) {
		t.Parallel()
		phone, pushed, _ := stoppedPhone(t, true)
		if phone.Restart(); phone.Node.Status().Asleep {
			t.Fatal("a restart does not end the sleep")
		}
		Eventually(t, "the message", func() bool { return messagesIn(phone.Node, pushed) == 1 })
	})
}

// frozen is a disk on which no file is made or removed while ice is locked.
type frozen struct {
	*memdisk.Disk
	ice sync.RWMutex
}

func (d *frozen) Create(name string) (disk.File, error) {
	d.ice.RLock()
	defer d.ice.RUnlock()
	return d.Disk.Create(name)
}

func (d *frozen) Remove(name string) error {
	d.ice.RLock()
	defer d.ice.RUnlock()
	return d.Disk.Remove(name)
}

func TestSleepAndWakeDoNotWaitForTheDisk(t *testing.T) {
	t.Parallel()
	d := &frozen{Disk: memdisk.New()}
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: d}))
	d.ice.Lock()
	thaw := time.AfterFunc(30*time.Second, d.ice.Unlock)
	for range 3 {
		node.Wake()
		node.Sleep()
	}
	if !thaw.Stop() {
		t.Fatal("they waited")
	}
	d.ice.Unlock()
	Check(node.Close())
	if !slices.Contains(Must(d.List(".")), "asleep") {
		t.Fatal("the last word was not stored")
	}
}
