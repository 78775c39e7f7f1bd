package skein_test

import (
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// sieve is a socket that is cut off from the addresses that its test names.
type sieve struct {
	*net.UDPConn
	cut atomic.Value // a func(netip.AddrPort) bool
}

func (s *sieve) drops(addr netip.AddrPort) bool {
	cut, _ := s.cut.Load().(func(netip.AddrPort) bool)
	return cut != nil && cut(addr)
}

func (s *sieve) WriteToUDPAddrPort(packet []byte, to netip.AddrPort) (int, error) {
	if s.drops(to) {
		return len(packet), nil
	}
	return s.UDPConn.WriteToUDPAddrPort(packet, to)
}

func joinThroughSieve(t *testing.T, inv skein.Invite) (*Member, *sieve) {
	s := &sieve{UDPConn: Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))}
	m := Join(t, inv)
	m.Stop()
	m.Node = Must(skein.Open(m.Dir, skein.Options{Conn: struct{ skein.Conn }{s}}))
	m.Channel = m.Node.Channels()[0]
	t.Cleanup(m.Stop)
	return m, s
}

func TestAMuteAsksMembersAsWellAsKeepers(t *testing.T) {
	t.Parallel()
	ctx, ann, fleet := Context(t), FoundOwned(t), StartFleet(t, "")
	Check(ann.AttachFleet(ctx, fleet.Pass))
	keepers := ann.Status().Fleet.Keepers
	isKeeper := func(addr netip.AddrPort) bool {
		return slices.ContainsFunc(keepers[:], func(k skein.FleetKeeper) bool { return k.Addr.Port() == addr.Port() })
	}
	mod, modsLine := joinThroughSieve(t, ann.Invite())
	bob, bobsLine := joinThroughSieve(t, ann.Invite())
	cy, cysLine := joinThroughSieve(t, ann.Invite())
	isCy := func(addr netip.AddrPort) bool { return int(addr.Port()) == cysLine.LocalAddr().(*net.UDPAddr).Port }
	Check(ann.AsOwner(OwnerKey).SetRole(ctx, mod.Node.Key(), skein.Moderator))
	Eventually(t, "the moderator to be ready", func() bool {
		s := mod.Status()
		links := func(m *Member) bool {
			return slices.ContainsFunc(s.Neighbours, func(n skein.Neighbour) bool { return n.Key == m.Node.Key() })
		}
		return s.Role == skein.Moderator && s.Fleet.List > 0 && links(bob) && links(cy)
	})
	ann.Stop()
	mod.Node.Sleep()
	bobsLine.cut.Store(func(addr netip.AddrPort) bool { return isKeeper(addr) || isCy(addr) })
	id := bob.Say("an innocent post")
	healsAt := time.Now().Add(800 * time.Millisecond)
	modsLine.cut.Store(func(addr netip.AddrPort) bool { return !isKeeper(addr) && !isCy(addr) && time.Now().Before(healsAt) })
	mod.Node.Wake()
	Check(mod.Admin().SetRole(ctx, bob.Node.Key(), skein.Reader))
	if m, err := mod.Message(id); err != nil || m.Void {
		t.Fatalf("the post is void: %v, or unknown: %v", m.Void, err)
	}
}
