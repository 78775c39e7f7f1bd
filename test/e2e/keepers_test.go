// Keepers hold messages for members that are asleep, and say when they cannot.

package e2e_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
)

func TestAnnPocketsHerPhoneAndBobWakesLater(t *testing.T) {
	p := NewKeptPair(t, "")
	id := Must(p.Ann.Send(Context(t), "", []byte("noodles?")))
	Check(p.Ann.WaitKept(Context(t), id))
	p.Ann.Stop()
	Check(p.Keepers[0].Close())
	p.Bob.Node.Wake()
	basis := Must(p.Bob.Node.SyncBy(Context(t), skein.ByNeighbours))
	if s := p.Bob.Status(); basis != skein.ByKeepers || len(s.Neighbours) > 0 || !s.Synced || string(Must(p.Bob.Message(id)).Payload) != "noodles?" {
		t.Errorf("synced by %v, with the status %+v", basis, s)
	}
	Check(p.Bob.WaitKept(Context(t), id))
}

func TestAnInviteFromASleeperLeadsToTheKeepers(t *testing.T) {
	p := NewKeptPair(t, "")
	id, inv := p.Ann.Say("noodles?"), p.Bob.Invite()
	Check(p.Ann.WaitKept(Context(t), id))
	p.Ann.Stop()
	cat := Join(t, inv)
	Eventually(t, "the message", func() bool { return cat.State(id) != skein.Unknown })
}

func TestWithNoKeeperInReachPhonesCarryOn(t *testing.T) {
	p := NewKeptPair(t, "")
	for _, k := range p.Keepers {
		Check(k.Close())
	}
	id := Must(p.Ann.Send(Context(t), "", []byte("anyone?")))
	p.Bob.Node.Wake()
	if basis := Must(p.Bob.SyncBy(Context(t), skein.ByNeighbours)); basis != skein.ByNeighbours || p.Bob.State(id) == skein.Unknown || p.Ann.Kept(id) {
		t.Errorf("synced by %v, and the message is %v", basis, p.Bob.State(id))
	}
	ctx, cancel := context.WithTimeout(Context(t), 300*time.Millisecond)
	defer cancel()
	if _, err := p.Bob.SyncBy(ctx, skein.ByKeepers); !errors.Is(err, skein.ErrNotSynced) {
		t.Errorf("a sync that only keepers may end: %v", err)
	}
	if err := p.Bob.AttachFleet(ctx, p.Pass); !errors.Is(err, skein.ErrNoKeepers) {
		t.Errorf("attaching: %v", err)
	}
}

func TestWhatKeepersRefuseGetsAClearError(t *testing.T) {
	p := NewKeptPair(t, "")
	otherPass := StartFleet(t, "").Pass
	second := Must(p.Ann.Node.Create("second"))
	for want, err := range map[error]error{
		skein.ErrBadFleet:   p.Ann.AttachFleet(Context(t), p.Pass[:100]),
		skein.ErrOtherFleet: p.Ann.AttachFleet(Context(t), otherPass),
		skein.ErrOverQuota:  second.AttachFleet(Context(t), p.Pass),
		skein.ErrNoKeepers:  second.WaitKept(Context(t), Must(second.Send(Context(t), "", nil))),
		skein.ErrBadPush:    p.Ann.Subscribe(Context(t), Must(skein.NewPushKey().Subscription("http://127.0.0.1:1/up"))),
	} {
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestANewcomersFirstCallsWaitUntilItKnowsTheKeepers(t *testing.T) {
	const gateway = "http://127.0.0.1:1"
	p := NewKeptPair(t, gateway)
	Check(Join(t, p.Ann.Invite()).Subscribe(Context(t), Must(skein.NewPushKey().Subscription(gateway+"/cat"))))
	dan := Join(t, p.Ann.Invite())
	Check(dan.WaitKept(Context(t), Must(dan.Send(Context(t), "", []byte("hello")))))

	invite := p.Ann.Invite()
	p.Ann.Stop()
	for _, k := range p.Keepers {
		Check(k.Close())
	}
	eve := Join(t, invite)
	id := Must(eve.Send(Context(t), "", []byte("anyone?")))
	ctx, cancel := context.WithTimeout(Context(t), 100*time.Millisecond)
	defer cancel()
	if err := eve.WaitKept(ctx, id); !errors.Is(err, skein.ErrNoKeepers) || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with no keeper in reach: %v", err)
	}
}

// keeperSite is a keeper's folder and socket. Its clock waits while hang is locked, and so stalls it as a hung read would.
type keeperSite struct {
	conn      *net.UDPConn
	dir, list string
	hang      sync.RWMutex
	waiting   atomic.Int32
}

func newKeeperSites(t *testing.T) (sites []*keeperSite) {
	var listed []fleet.Keeper
	for range fleet.Seats {
		s := &keeperSite{conn: Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})), dir: t.TempDir()}
		t.Cleanup(func() { _ = s.conn.Close() })
		addr := wire.Unmap(s.conn.LocalAddr().(*net.UDPAddr).AddrPort())
		sites, listed = append(sites, s), append(listed, fleet.Keeper{Key: wire.KeyOf(Must(skein.InitKeeper(s.dir))), Addr: addr})
	}
	list := fleet.Found(listed)
	Check(list.Sign(ed25519.NewKeyFromSeed(make([]byte, 32))))
	for _, s := range sites {
		s.list = fleet.Pass{List: list}.String()
	}
	return sites
}

func (s *keeperSite) start(t *testing.T) *skein.Keeper {
	wall := func() time.Time {
		if !s.hang.TryRLock() {
			if bytes.Contains(debug.Stack(), []byte("front.(*front).turn")) { // a front reads this clock too, but never the disk
				return time.Now()
			}
			s.waiting.Add(1)
			s.hang.RLock()
		}
		defer s.hang.RUnlock()
		return time.Now()
	}
	k := Must(skein.OpenKeeper(s.dir, rig.With(skein.Options{Conn: s.conn}, rig.Hooks{Wall: wall}), skein.KeeperOptions{List: s.list}))
	t.Cleanup(func() { Check(k.Close()) })
	return k
}

func TestACopyOfAKeepersNewFolderIsNotWhole(t *testing.T) {
	t.Parallel()
	sites := newKeeperSites(t)
	if folder.Birth(t.TempDir()) == 0 {
		t.Skip("the system does not date files")
	}
	copied := filepath.Join(t.TempDir(), "copy")
	Check(os.CopyFS(copied, os.DirFS(sites[0].dir)))
	sites[0].dir = copied
	for i, want := range []int{fleet.Shards, 0} {
		if status, _ := sites[i].start(t).Status(); status.Unfilled != want {
			t.Errorf("keeper %d: %+v", i, status)
		}
	}
}

func TestAStalledKeeperSaysSo(t *testing.T) {
	t.Parallel()
	site := newKeeperSites(t)[0]
	k := site.start(t)
	site.hang.Lock()
	resume := sync.OnceFunc(site.hang.Unlock)
	defer resume()
	defer time.AfterFunc(30*time.Second, resume).Stop()
	Eventually(t, "the stall", func() bool { return site.waiting.Load() > 0 })
	if status, _ := k.Status(); !strings.Contains(status.DiskError, "whole node") {
		t.Errorf("%+v", status)
	}
}

func TestKeepersWithNoSeatServeTheSleepersOfAMuchReadChannel(t *testing.T) {
	const messages, size, mostRounds = 10, 50_000, 8
	f, ann := StartFleetOf(t, 9, 8, ""), Found(t)
	Check(ann.AttachFleet(Context(t), f.Pass))
	var sleepers []*Member
	for range 8 {
		m := Join(t, ann.Invite())
		Check(m.Sync(Context(t)))
		Must(m.SyncBy(Context(t), skein.ByKeepers))
		m.Node.Sleep()
		sleepers = append(sleepers, m)
	}
	served := func(k *skein.Keeper) bool {
		status, traffic := k.Status()
		return status.Mirroring == 1 && status.Channels == 0 && status.Bytes == 0 && traffic.BytesOut > messages*size/2
	}
	for round := 1; !slices.ContainsFunc(f.Keepers, served); round++ {
		if round > mostRounds {
			t.Fatal("no mirror has sent a backlog")
		}
		Check(ann.WaitKept(Context(t), ann.Say(slices.Repeat([]string{strings.Repeat("x", size)}, messages)...)))
		var wakes sync.WaitGroup
		for _, m := range sleepers {
			wakes.Go(func() {
				m.Node.Wake()
				Must(m.SyncBy(Context(t), skein.ByKeepers))
				m.Node.Sleep()
			})
		}
		wakes.Wait()
		for _, m := range sleepers {
			m.Hear(round * messages)
		}
	}
}
