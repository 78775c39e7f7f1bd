package skein_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
)

// serveIntroducer runs one until the test ends, or stop is called.
func serveIntroducer(t *testing.T, listen string) (addr netip.AddrPort, stop func()) {
	conn := Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(listen))))
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- skein.ServeIntroducer(ctx, conn); close(done) }()
	stop = func() { cancel(); Check(<-done) }
	t.Cleanup(stop)
	return conn.LocalAddr().(*net.UDPAddr).AddrPort(), stop
}

// zone is a DNS in which only meet.test exists, once it has an address.
type zone struct {
	atomic.Pointer[netip.Addr]
	asked atomic.Int64
}

func (z *zone) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	z.asked.Add(1)
	if ip := z.Load(); ip != nil && host == "meet.test" {
		return []netip.Addr{*ip}, nil
	}
	return nil, errors.New("no such host")
}

func awaitIntroducers(t *testing.T, c *skein.Channel, want ...skein.IntroducerStatus) {
	t.Helper()
	Eventually(t, "the introducers' state", func() bool { return slices.Equal(c.Status().Introducers, want) })
}

// byIntroducer returns the text of c's invite, parsed again and with no member in it.
func byIntroducer(c *skein.Channel) skein.Invite {
	inv := Must(skein.ParseInvite(c.Invite().String()))
	inv.Members = nil
	return inv
}

func awaitNeighbour(t *testing.T, c *skein.Channel) {
	t.Helper()
	Eventually(t, "a neighbour", func() bool { return len(c.Status().Neighbours) > 0 })
}

func TestAnIntroducerByNameIsFoundLateAndFollowedWhenItMoves(t *testing.T) {
	t.Parallel()
	var dns zone
	var log Output
	options := rig.With(skein.Options{Logger: slog.New(slog.NewTextHandler(&log, nil))}, rig.Hooks{Resolver: &dns})
	addr, stop := serveIntroducer(t, "127.0.0.1:0")
	port := fmt.Sprint(":", addr.Port())
	name := "meet.test" + port
	node := Open(t, t.TempDir(), options)
	Check(node.SetIntroducers(name))
	ann := Must(node.Create("lunch"))
	awaitIntroducers(t, ann, skein.IntroducerStatus{Name: name, State: "unreachable"})
	log.Await(t, "cannot look up an introducer")
	dns.Store(new(addr.Addr()))
	log.Await(t, "an introducer answers")
	awaitNeighbour(t, Must(Open(t, t.TempDir(), options).Join(byIntroducer(ann))))

	stop()
	node.NetworkChanged()
	awaitIntroducers(t, ann, skein.IntroducerStatus{Name: name, State: "unreachable"})
	if runtime.GOOS != "linux" {
		t.Skip("the rest needs a second loopback address")
	}
	addr, _ = serveIntroducer(t, "127.0.0.2"+port)
	dns.Store(new(addr.Addr()))
	awaitIntroducers(t, ann, skein.IntroducerStatus{Name: name, State: "reachable"})
}

func TestMembersFollowAChangeOfIntroducers(t *testing.T) {
	t.Parallel()
	old, stop := serveIntroducer(t, Loopback)
	next, _ := serveIntroducer(t, Loopback)
	ann := Join(t, skein.NewInvite("lunch", old))
	bob, cat := Join(t, byIntroducer(ann.Channel)), Join(t, byIntroducer(ann.Channel))
	awaitNeighbour(t, bob.Channel)
	Eventually(t, "links to both", func() bool { return len(cat.Status().Neighbours) == 2 })
	cat.Stop()
	stop()
	if err := ann.SetIntroducers("nowhere"); !errors.Is(err, skein.ErrBadInvite) {
		t.Errorf("a name with no port: %v", err)
	}
	Check(ann.SetIntroducers(next.String()))
	reached := skein.IntroducerStatus{Name: next.String(), State: "reachable"}
	awaitIntroducers(t, bob.Channel, reached)
	ann.Stop()
	bob.Restart()
	cat.Restart()
	awaitIntroducers(t, cat.Channel, reached)
	awaitNeighbour(t, Join(t, byIntroducer(cat.Channel)).Channel)
}

func TestTwoFoldersWithOneKeyMeetAtAnIntroducerAndConfirm(t *testing.T) {
	t.Parallel()
	addr, _ := serveIntroducer(t, Loopback)
	inv, options := skein.NewInvite("mine", addr), skein.Options{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	phone, laptop := Must(Open(t, t.TempDir(), options).Join(inv)), Must(Open(t, t.TempDir(), options).Join(inv))
	for _, c := range []*skein.Channel{phone, laptop} {
		Check(c.WaitConfirmed(Context(t), Must(c.Send(Context(t), "", []byte("hello")))))
	}
}

func TestAnAdvertisedAddressIsPublicAndLeadsTheInvite(t *testing.T) {
	t.Parallel()
	mapped := netip.MustParseAddrPort("127.0.0.1:9")
	node := Open(t, t.TempDir(), skein.Options{Advertise: mapped.String()})
	node.NetworkChanged()
	if addr, reachable := node.PublicAddr(); addr != mapped || !reachable || Must(node.Create("lunch")).Invite().Members[0] != mapped {
		t.Errorf("the node is at %v, reachable: %v", addr, reachable)
	}
	if _, err := skein.Open(t.TempDir(), skein.Options{Advertise: ":7400"}); err == nil {
		t.Error("an address with no host was taken")
	}
}

func TestAnAdvertisedNameIsLookedUpUntilItWorksAndOnANewNetwork(t *testing.T) {
	t.Parallel()
	var dns zone
	node := Open(t, t.TempDir(), rig.With(skein.Options{Advertise: "meet.test:9"}, rig.Hooks{Resolver: &dns}))
	isAt := func(ip string) func() bool {
		dns.Store(new(netip.MustParseAddr(ip)))
		return func() bool { addr, reachable := node.PublicAddr(); return reachable && addr.String() == ip+":9" }
	}
	Eventually(t, "the first address", isAt("127.0.0.2"))
	moved := isAt("127.0.0.3")
	node.NetworkChanged()
	Eventually(t, "the second address", moved)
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

func TestANameIsLookedUpAgainAfterItsLastChannelWasLeft(t *testing.T) {
	t.Parallel()
	var dns zone
	addr, _ := serveIntroducer(t, "127.0.0.1:0")
	dns.Store(new(addr.Addr()))
	node, name := Open(t, t.TempDir(), rig.With(skein.Options{}, rig.Hooks{Resolver: &dns})), fmt.Sprint("meet.test:", addr.Port())
	for range 2 {
		inv := skein.NewInvite("lunch")
		Check(inv.AddIntroducers(name))
		c := Must(node.Join(inv))
		awaitIntroducers(t, c, skein.IntroducerStatus{Name: name, State: "reachable"})
		time.Sleep(100 * time.Millisecond) // until the finder has nothing more to do
		Check(node.Discard(c.ID()))
		node.Status()
	}
}

func TestLeavingAPausedChannelLooksUpItsIntroducer(t *testing.T) {
	t.Parallel()
	var dns zone
	addr, _ := serveIntroducer(t, "127.0.0.1:0")
	dns.Store(new(addr.Addr()))
	dir, options, inv := t.TempDir(), rig.With(skein.Options{}, rig.Hooks{Resolver: &dns}), skein.NewInvite("lunch")
	Check(inv.AddIntroducers(fmt.Sprint("meet.test:", addr.Port())))
	node := Open(t, dir, options)
	c := Must(node.Join(inv))
	Check(c.Pause())
	last := Must(c.Send(Context(t), "", []byte("goodbye")))
	Check(node.Close())

	stays := Must(Open(t, t.TempDir(), options).Join(inv))
	c, _ = Open(t, dir, options).Channel(c.ID())
	time.Sleep(100 * time.Millisecond) // until the finder has seen that nothing is awake
	Check(c.Leave())
	Eventually(t, "the last message", func() bool { return stays.State(last) == skein.Confirmed })
}
