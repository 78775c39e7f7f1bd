// Members find each other through introducers, names and advertised addresses.

package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
)

// fixedAnswer is a DNS that gives these addresses for every name, or says that there is no such name.
type fixedAnswer []netip.Addr

func (a fixedAnswer) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	if len(a) == 0 {
		return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
	}
	return a, nil
}

func TestAnAdvertisedNameThatHasLapsedStopsOnlyTheFirstStart(t *testing.T) {
	t.Parallel()
	for _, lapsed := range []fixedAnswer{{}, {netip.IPv4Unspecified()}} {
		dir := t.TempDir()
		options := rig.With(skein.Options{Advertise: "meet.test:9"}, rig.Hooks{Resolver: &lapsed})
		if _, err := skein.Open(dir, options); err == nil || !strings.Contains(err.Error(), "meet.test") {
			t.Errorf("with the answer %v, the first start gives %v", lapsed, err)
		}
		Check(Open(t, dir, skein.Options{}).Close())
		if _, public := Open(t, dir, options).PublicAddr(); public {
			t.Errorf("with the answer %v, the node counts as public", lapsed)
		}
	}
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

func TestMembersMeetThroughAnIntroducer(t *testing.T) {
	t.Parallel()
	conn := Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(Loopback))))
	ctx, stop := context.WithCancel(Context(t))
	stopped := make(chan error)
	go func() { stopped <- skein.ServeIntroducer(ctx, conn) }()
	invite := skein.NewInvite("no members named", conn.LocalAddr().(*net.UDPAddr).AddrPort())
	ann, bob := Join(t, invite), Join(t, invite)
	ann.Say("met")
	bob.Hear(1)
	stop()
	Check(<-stopped)
	ann.Say("still here")
	wantTexts(t, bob.Hear(2), "met", "still here")
}

func introducersOf(c *skein.Channel) (names []string) {
	for _, i := range c.Status().Introducers {
		names = append(names, i.Name)
	}
	return names
}

func TestOldInviteBringsNoRetiredIntroducerBack(t *testing.T) {
	t.Parallel()
	old, _ := serveIntroducer(t, Loopback)
	next, _ := serveIntroducer(t, Loopback)
	inv := skein.NewInvite("lunch", old)
	ann := Join(t, inv)
	Check(ann.SetIntroducers(next.String()))
	Must(ann.Node.Join(inv))
	if got := ann.Invite().Introducers; len(got) != 1 || got[0] != next {
		t.Fatalf("later invites name %v", got)
	}
	// The invite may be the newer of the two, so its introducers are tried all the same.
	awaitNeighbour(t, Join(t, inv).Channel)
}

func TestLatestIntroducersWinThoughTheirSetterMissedEarlierOnes(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	awaitNeighbour(t, bob.Channel)
	bob.Node.Sleep()
	var list []string
	for _, setter := range []*Member{ann, ann, ann, bob} {
		time.Sleep(5 * time.Millisecond)
		addr, _ := serveIntroducer(t, Loopback)
		list = []string{fmt.Sprint(addr)}
		Check(setter.SetIntroducers(list...))
	}
	bob.Node.Wake()
	Eventually(t, "one list", func() bool { return slices.Equal(introducersOf(ann.Channel), introducersOf(bob.Channel)) })
	if got := introducersOf(ann.Channel); !slices.Equal(got, list) {
		t.Fatalf("%v was set last, and the members have %v", list, got)
	}
}

func TestChangeOfIntroducersWinsOverOneMadeUnderAFastClock(t *testing.T) {
	t.Parallel()
	bob := Found(t)
	nextYear := func() time.Time { return time.Now().AddDate(1, 0, 0) }
	ann := Must(Open(t, t.TempDir(), rig.With(skein.Options{}, rig.Hooks{Wall: nextYear})).Join(bob.Invite()))
	for _, setter := range []*skein.Channel{ann, bob.Channel} {
		addr, _ := serveIntroducer(t, Loopback)
		list := []string{addr.String()}
		Check(setter.SetIntroducers(list...))
		Eventually(t, "the list", func() bool {
			return slices.Equal(introducersOf(ann), list) && slices.Equal(introducersOf(bob.Channel), list)
		})
	}
}
