// A sleeping node is silent, and catches up when it wakes.

package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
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

func TestANodeOpensMeteredOrAsleepOrBoth(t *testing.T) {
	t.Parallel()
	m := Found(t)
	m.Stop()
	for _, o := range []skein.Options{{Metered: true}, {Asleep: true}, {Metered: true, Asleep: true}} {
		node := Open(t, m.Dir, o)
		if s := node.Status(); s.Metered != o.Metered || s.Asleep != o.Asleep || len(node.Channels()) != 1 {
			t.Errorf("%+v gives %+v", o, s)
		}
		Check(node.Close())
	}
}

func TestSleepingPhoneWakesOneChannel(t *testing.T) {
	t.Parallel()
	phone, ann, bob, second := twoChannels(t)
	for round := range 3 {
		phone.Node.Sleep()
		wantError(t, phone.Node.Sync(Context(t)), skein.ErrAsleep)
		ann.Say("pushed")
		bob.Say("not pushed")
		Check(phone.Wake())
		Check(phone.Sync(Context(t)))
		if got := phone.End().Index; got != uint64(round+1) || second.End().Index > 0 || len(second.Status().Neighbours) > 0 {
			t.Fatalf("round %d: the woken channel has %d messages, and the other %d", round, got, second.End().Index)
		}
	}
	phone.Node.Wake()
	Check(phone.Node.Sync(Context(t)))
	wantTexts(t, Must(second.Latest(9)), "not pushed", "not pushed", "not pushed")
}

func TestSleepingPhoneIsSilentAndCatchesUp(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	phone := Join(t, ann.Invite())
	phone.Node.SetMetered(true)
	phone.Say("good night")
	phone.Confirm()
	phone.Node.Sleep()
	before := phone.Node.Traffic().PacketsOut
	id := phone.Say("written asleep")
	ann.Say("meanwhile")
	ann.Hear(2)
	if sent := phone.Node.Traffic().PacketsOut - before; sent > 0 || phone.State(id) != skein.Saved {
		t.Fatalf("asleep, it sent %d packets and its message is %v", sent, phone.State(id))
	}
	phone.Node.Wake()
	phone.Node.NetworkChanged()
	wantTexts(t, ann.Hear(3), "good night", "meanwhile", "written asleep")
	phone.Hear(3)
}

func TestAShortSleepCostsNoLookUp(t *testing.T) {
	t.Parallel()
	var dns zone
	var slept atomic.Int64
	addr, _ := serveIntroducer(t, Loopback)
	dns.Store(new(addr.Addr()))
	wall := func() time.Time { return time.Now().Add(time.Duration(slept.Load())) }
	node := Open(t, t.TempDir(), rig.With(skein.Options{}, rig.Hooks{Wall: wall, Resolver: &dns}))
	Check(node.SetIntroducers(fmt.Sprint("meet.test:", addr.Port())))
	c := Must(node.Join(Found(t).Invite()))
	Eventually(t, "the introducer", func() bool { return node.Status().Introducers[0].State == "reachable" })
	before := dns.asked.Load()
	for range 5 {
		slept.Add(int64(3 * time.Second))
		Check(c.Sync(Context(t)))
	}
	if count := dns.asked.Load() - before; count > 0 {
		t.Errorf("%d look-ups", count)
	}
}

// The node is frozen by a clock that does not return, since the node reads it with its mutex held.
func TestAThawedNodeIsNotSyncedUntilItHasAsked(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says how long a packet has waited")
	}
	var freeze atomic.Pointer[func()]
	wall := func() time.Time {
		now := time.Now() // a later reading would pass for a sleep
		if wait := freeze.Swap(nil); wait != nil {
			(*wait)()
		}
		return now
	}
	conn := &deafConn{UDPConn: Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))}
	ann := Must(Open(t, t.TempDir(), skein.Options{Conn: conn}).Create("lunch"))
	bob := Must(Open(t, t.TempDir(), rig.With(skein.Options{}, rig.Hooks{Wall: wall})).Join(ann.Invite()))
	Eventually(t, "the first sync", func() bool { return bob.Status().Synced })
	time.Sleep(1500 * time.Millisecond) // after which no timer is due soon enough to show the freeze
	freeze.Store(new(func() {
		time.Sleep(time.Second)
		conn.deaf.Store(true)
		Must(ann.Send(Context(t), "", []byte("while frozen")))
		time.Sleep(1100 * time.Millisecond)
	}))
	bob.Status()
	if bob.Status().Synced {
		t.Error("synced before any neighbour has answered")
	}
	conn.deaf.Store(false)
	Eventually(t, "the second sync", func() bool { return bob.Status().Synced })
}

// deafConn takes no packets while it is set.
type deafConn struct {
	*net.UDPConn
	deaf atomic.Bool
}

func (c *deafConn) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	for {
		if size, from, err := c.UDPConn.ReadFromUDPAddrPort(into); err != nil || !c.deaf.Load() {
			return size, from, err
		}
	}
}

func TestASleepThatNobodyAnnouncedIsNoticed(t *testing.T) {
	t.Parallel()
	for name, resume := range map[string]func(*skein.Node, *atomic.Int64){
		"by the wall clock": func(_ *skein.Node, slept *atomic.Int64) { slept.Store(int64(time.Hour)) },
		"by Wake":           func(node *skein.Node, _ *atomic.Int64) { node.Wake() },
	} {
		var slept atomic.Int64
		conn := &deafConn{UDPConn: Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))}
		wall := func() time.Time { return time.Now().Add(time.Duration(slept.Load())) }
		node := Open(t, t.TempDir(), rig.With(skein.Options{Conn: conn}, rig.Hooks{Wall: wall}))
		c := Must(node.Join(Found(t).Invite()))
		Eventually(t, "the first sync", func() bool { return c.Status().Synced })
		conn.deaf.Store(true)
		if resume(node, &slept); c.Status().Synced {
			t.Errorf("%s: the node trusts its links before it has heard on them", name)
		}
		conn.deaf.Store(false)
		Eventually(t, "the second sync", func() bool { return c.Status().Synced })
	}
}

func TestSyncOnWakingBringsWhatWaits(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	phone := Join(t, ann.Invite())
	for wake := range uint64(10) {
		phone.Stop()
		ann.Say("while away")
		phone.Restart()
		Check(phone.Sync(Context(t)))
		if got := phone.End().Index; got != wake+1 {
			t.Fatalf("wake %d ended with %d messages", wake, got)
		}
	}
	Eventually(t, "the status to say so", func() bool { return phone.Status().Synced })

	ann.Stop()
	phone.Restart()
	ctx, cancel := context.WithCancel(t.Context())
	failed := make(chan error)
	go func() { failed <- phone.Sync(ctx) }()
	go func() { failed <- phone.Node.Sync(ctx) }()
	cancel()
	for range 2 {
		err := <-failed
		wantError(t, err, skein.ErrNotSynced)
		wantError(t, err, context.Canceled)
	}
	if phone.Status().Synced {
		t.Fatal("synced with nobody")
	}
	go func() { failed <- phone.Sync(Context(t)) }()
	phone.Node.Sleep()
	wantError(t, <-failed, skein.ErrAsleep)
}
