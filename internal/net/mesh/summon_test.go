package mesh

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

// sleepingHerd returns a server, and more phones than it links to. They have joined by its invite, and are asleep.
func (w *world) sleepingHerd() (server *member, phones []*member) {
	w.loss = 0
	server = w.phone(link.Public).join(0)
	for range 3 * baseLinks {
		w.run(100 * time.Millisecond)
		phones = append(phones, w.phone(link.Hidden).join(0, server.host))
	}
	w.run(time.Minute)
	for _, m := range phones {
		m.node.Sleep(w.now)
	}
	w.run(time.Second)
	return server, phones
}

func TestAllPhonesThatWakeTogetherCanSummonTheServer(t *testing.T) {
	eachSeed(t, 1, func(_ *testing.T, w *world) {
		server, phones := w.sleepingHerd()
		for _, m := range phones {
			m.node.Wake(w.now)
			m.Summon(w.now, true)
		}
		w.within(5*time.Second, "all linked to the server", func() bool {
			return !slices.ContainsFunc(phones, func(m *member) bool { return server.linkTo(m.id) == nil })
		})
	})
}

func TestAPhoneThatWakesAloneSummonsTheServer(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, w *world) {
		server, phones := w.sleepingHerd()
		for _, m := range phones[len(phones)-10:] {
			m.node.Wake(w.now)
			if m.Summon(w.now, true); !m.Unanswered() {
				t.Error("the server counts as linked")
			}
			w.within(time.Second, "linked to the server", func() bool { return m.linkTo(server.id) != nil && !m.Unanswered() })
			m.node.Sleep(w.now)
		}
	})
}

func TestASummonsGrowsRareAndStops(t *testing.T) {
	eachSeed(t, 0, func(t *testing.T, w *world) {
		phone, _ := w.pair()
		nobody, hellos := netip.MustParseAddrPort("192.0.2.1:7"), 0
		phone.lost.invited = append(phone.lost.invited, nobody)
		w.tap = func(_ *host, to netip.AddrPort, _ []byte) {
			if to == nobody {
				hellos++
			}
		}
		phone.Summon(w.now, true)
		if w.run(10 * time.Minute); hellos < 10 || hellos > 200 {
			t.Errorf("%d hellos in ten minutes", hellos)
		}
		phone.Summon(w.now, false)
		w.run(time.Second)
		hellos = 0
		if w.run(10 * time.Minute); hellos > 0 {
			t.Errorf("%d hellos after its end", hellos)
		}
	})
}

func TestASummonsLeavesTheLinkToAMemberWithTwoAddressesAlone(t *testing.T) {
	eachSeed(t, 0, func(t *testing.T, w *world) {
		w.loss = 0
		server := w.phone(link.Public).join(0)
		phone := w.phone(link.Public).join(0, server.host)
		w.run(time.Minute)
		phone.lost.invited = append(phone.lost.invited, netip.AddrPortFrom(server.host.addr.Addr(), 7001))
		phone.Summon(w.now, true)
		if w.run(time.Minute); phone.downs+server.downs > 0 || phone.Unanswered() {
			t.Errorf("%d links down; unanswered: %v", phone.downs+server.downs, phone.Unanswered())
		}
	})
}

func TestARevivalThatAServerHasForgottenFallsBackToHellos(t *testing.T) {
	eachSeed(t, 1, func(_ *testing.T, w *world) {
		phone, server := w.served(1, link.Hidden)
		m := phone.members[0]
		phone.node.Sleep(w.now)
		w.run(time.Minute)
		server.members[0].forgetDormant(func(*dormantLink) bool { return true })
		server.members[0].lost.entries, server.members[0].lost.known = nil, nil
		w.cut = func(_, to *host) bool { return to == w.introducers[0] } // no roster leads to it
		hello := false
		w.tap = func(_ *host, _ netip.AddrPort, data []byte) {
			hello = hello || link.Kind(data[0]) == link.KindHello && m.relaxed() // before it has given up on the introducer
		}
		phone.node.Wake(w.now)
		w.within(time.Second, "linked", func() bool { return hello && len(m.peers) > 0 })
	})
}

func TestAMemberThatIsTurnedAwayByAFullServerRemembersIt(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, w *world) {
		phone, host := w.served(1, link.Hidden)
		m, server := phone.members[0], host.members[0]
		phone.node.Sleep(w.now)
		w.run(time.Second)
		for range baseLinks { // a revival is answered before the room is looked at
			server.peers = append(server.peers, &Peer{group: server.Group, remote: &remote{}})
		}
		phone.node.Wake(w.now)
		ups := m.ups
		w.within(time.Second, "turned away", func() bool { return m.ups > ups && len(m.peers) == 0 })
		if !slices.ContainsFunc(m.lost.entries, func(e lostEntry) bool { return e.ID == server.id }) {
			t.Error("it has forgotten the server")
		}
	})
}
