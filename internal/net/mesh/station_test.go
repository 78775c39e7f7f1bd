package mesh

import (
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/link/linktest"
)

func TestTwoFoldersWithOneKeyMeetThroughNAT(t *testing.T) {
	for _, nat := range []link.Reach{link.Hidden, link.Symmetric} {
		for _, folder := range []link.Folder{0, 7} { // a copy of the first folder, and another folder
			eachSeed(t, 2, func(_ *testing.T, w *world) {
				first := w.phone(nat).join(0)
				w.run(time.Minute)
				second := &member{host: w.phone(nat), seeds: first.seeds}
				second.host.key, second.host.members, second.seeds.Folder = first.host.key, []*member{second}, folder
				second.host.start()
				linked := func() bool { return len(first.Peers()) == 1 && len(second.Peers()) == 1 }
				w.within(time.Minute, "linked", linked)
				w.run(time.Hour)
				w.within(time.Second, "still linked", linked)
			})
		}
	}
}

func TestKeepAlivesFollowAHastyNAT(t *testing.T) {
	for life, want := range map[time.Duration]time.Duration{30: 27, 20: 18, 15: 13, 10: 9} {
		eachSeed(t, 1, func(t *testing.T, w *world) {
			w.loss = 0.05
			phone := w.phone(link.Hidden)
			phone.hasty = (30 - life) * time.Second
			phone.join(0)
			w.run(10 * time.Minute)
			if got := phone.node.mapping.period(); got != want*time.Second {
				t.Errorf("with mappings of %d s, a keep-alive every %v", life, got)
			}
		})
	}
}

func TestAnIntroducersDeathAndReturnShow(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, w *world) {
		m := w.settled(5, Idle, 0.8, 0)[0]
		for _, in := range w.introducers {
			is := func(want Reachability) func() bool {
				return func() bool { return m.node.Reachability(in.addr) == want }
			}
			w.within(time.Second, "reachable", is(Reachable))
			in.machine = nil
			w.within(4*time.Minute, "unreachable", is(Unreachable))
			in.serve()
			w.within(time.Minute, "reachable again", is(Reachable))
		}
		if m.node.mapping.period() != keepAliveEvery {
			t.Error("an introducer's death was blamed on the NAT")
		}
	})
}

func TestAnOutageCostsTheSameInManyChannels(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, w *world) {
		w.stopIntroducers()
		one, many := w.phone(link.Hidden), w.phone(link.Hidden)
		one.join(0)
		for channel := range byte(40) {
			many.join(channel)
		}
		if w.run(time.Minute); many.packets > 2*one.packets {
			t.Errorf("%d packets in 40 channels, and %d in one", many.packets, one.packets)
		}
	})
}

func TestAHelloFromAnotherPortOfAKnownHostProvesNothing(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, w *world) {
		w.loss = 0
		phone := w.phone(link.Hidden)
		phone.lax = true
		m := phone.join(0)
		w.run(time.Minute)
		_, hello := m.keys.Dial(w.entropy(), linktest.Private(wire.Key{1}), link.Greeting{Dialect: link.Speaking(0), Key: wire.Key{1}, Link: 1, To: phone.addr, Cold: true})
		phone.deliver(netip.AddrPortFrom(w.introducers[0].addr.Addr(), 9), phone.addr, hello)
		if _, public := phone.node.Public(); public || len(m.pending) != 1 {
			t.Errorf("public: %v, with %d handshakes", public, len(m.pending))
		}
	})
}

func TestAnAdvertisedPortTakesMembersBehindASymmetricNAT(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, w *world) {
		server := w.phone(link.Symmetric)
		server.forwarded = 443
		mapped := netip.AddrPortFrom(server.addr.Addr(), server.forwarded)
		server.node.Advertise(mapped)
		server.join(0)
		w.run(time.Second)
		m := w.phone(link.Symmetric).join(0)
		w.within(5*time.Second, "linked at the mapped port", func() bool { return len(m.Peers()) == 1 && m.Peers()[0].Addr == mapped })
		if addr, public := server.node.Public(); !public || addr != mapped {
			t.Errorf("the server takes itself to be at %v, public: %v", addr, public)
		}
	})
}

func TestAMappedPortIsNotTakenForThePortOnTheLAN(t *testing.T) {
	eachSeed(t, 0, func(t *testing.T, w *world) {
		server, phone := w.phone(link.Public), w.phone(link.Public)
		toLAN := func(h *host, n byte) {
			h.addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, 1, n}), 7000)
			w.hosts[h.addr.Addr()] = h
		}
		server.node.Advertise(netip.AddrPortFrom(server.addr.Addr(), 7777))
		toLAN(server, 2)
		toLAN(phone, 3)
		server.join(0)
		m := phone.join(0, server)
		w.within(5*time.Second, "linked", func() bool { return len(m.Peers()) == 1 })
		if kept := m.Peers()[0].Contact().Addr; kept != server.addr {
			t.Errorf("the phone would dial %v, and the server listens at %v", kept, server.addr)
		}
	})
}

func TestAShortSleepKeepsWhatTheNodeHasLearntAndItsRegistration(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, w *world) {
		w.loss = 0
		phone := w.phone(link.Hidden)
		phone.hasty = 10 * time.Second
		m := phone.join(0)
		w.run(10 * time.Minute)
		period, due := phone.node.mapping.period(), m.rendezvous.guide().dueAt
		phone.packets = 0
		phone.node.Dozed(w.now, 20*time.Second)
		if w.run(time.Second); phone.packets != 1 || phone.node.mapping.period() != period || period == keepAliveEvery {
			t.Errorf("%d packets, and a keep-alive every %v after %v", phone.packets, phone.node.mapping.period(), period)
		}
		if sooner := due.Sub(m.rendezvous.guide().dueAt); sooner != 20*time.Second {
			t.Errorf("the registration is due %v sooner", sooner)
		}
		phone.move()
		phone.node.Dozed(w.now, 3*time.Second)
		w.within(time.Second, "the new address", func() bool { addr, _ := phone.node.Public(); return addr == phone.addr })
	})
}
