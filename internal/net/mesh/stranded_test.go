package mesh

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

func TestAnAdvertisedPortIsNotAnnouncedToAnotherFamily(t *testing.T) {
	eachSeed(t, 0, func(t *testing.T, w *world) {
		w.ipv6 = true
		server := w.phone(link.Public)
		server.node.Advertise(netip.MustParseAddrPort("198.51.100.1:7777"))
		server.join(0)
		m := w.phone(link.Public).join(0, server)
		w.within(5*time.Second, "linked", func() bool { return len(m.Peers()) == 1 })
		if kept := m.Peers()[0].Contact().Addr; kept != server.addr {
			t.Errorf("the phone would dial %v, and the server listens at %v", kept, server.addr)
		}
	})
}

func TestAMemberWithNoLinkGoesBackToItsInvite(t *testing.T) {
	eachSeed(t, 0, func(_ *testing.T, w *world) {
		server := w.phone(link.Public)
		home := server.addr
		served := server.join(0)
		phone := w.phone(link.Public).join(0, server)
		at := func(addr netip.AddrPort) func() bool {
			return func() bool { return slices.ContainsFunc(phone.Peers(), func(p *Peer) bool { return p.Addr == addr }) }
		}
		w.within(5*time.Second, "linked", at(home))
		w.loss = 0
		w.run(time.Second)
		server.move()
		served.Send(w.now, served.Peers()[0], nil)
		w.within(2*time.Minute, "linked at the other address", at(server.addr))

		// The server's own dials do not get through, as to a phone whose address has changed.
		server.addr = home
		phone.host.move()
		phone.Send(w.now, phone.Peers()[0], nil)
		w.within(3*time.Minute, "linked at the invite's address", at(home))
	})
}

func TestARestartedHostTakesAllThatCanLinkToNobodyElse(t *testing.T) {
	eachSeed(t, 0, func(_ *testing.T, w *world) {
		server := w.phone(link.Public)
		server.join(0)
		var phones []*member
		for i := range 140 {
			phones = append(phones, w.phone([]link.Reach{link.Hidden, link.Symmetric}[i%2]).join(0, server))
		}
		linked := func() bool { return !slices.ContainsFunc(phones, func(m *member) bool { return len(m.Peers()) == 0 }) }
		w.within(3*time.Minute, "all are in", linked)
		server.kill()
		w.run(time.Minute)
		server.start()
		w.within(3*time.Minute, "all are in again", linked)
	})
}
