package mesh

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

// kinds returns the kinds of the packets in a datagram.
func kinds(data []byte) (all []link.Kind) {
	if link.Kind(data[0]) != link.KindBatch {
		return []link.Kind{link.Kind(data[0])}
	}
	for packet := range link.Batched(data) {
		all = append(all, link.Kind(packet[0]))
	}
	return all
}

// sharing returns two hosts that are linked in so many Idle channels.
func (w *world) sharing(channels int, nat link.Reach) (a, b *host, linked func() bool) {
	a, b = w.phone(nat), w.phone(link.Hidden)
	for channel := range byte(channels) {
		a.join(channel)
		b.join(channel)
	}
	linked = func() bool {
		return !slices.ContainsFunc(slices.Concat(a.members, b.members), func(m *member) bool { return len(m.Peers()) != 1 })
	}
	w.within(time.Minute, "linked", linked)
	w.run(5 * time.Minute)
	return a, b, linked
}

func TestAFrozenNodeIsBackWithoutAHandshake(t *testing.T) {
	for _, nat := range []link.Reach{link.Public, link.Hidden} {
		eachSeed(t, 1, func(t *testing.T, w *world) {
			w.loss = 0
			a, b, linked := w.sharing(20, nat)
			b.paused = true
			w.run(10 * time.Minute)
			if slices.ContainsFunc(a.members, func(m *member) bool { return len(m.Peers()) > 0 }) {
				t.Error("a link to the frozen node is still up")
			}
			w.tap = func(_ *host, _ netip.AddrPort, data []byte) {
				if slices.Contains(kinds(data), link.KindHello) {
					t.Error("a handshake")
				}
			}
			b.resume()
			w.within(time.Second, "back", linked)
		})
	}
}

func TestADeadNodeCostsTheSameInManyChannels(t *testing.T) {
	cost := func(channels int) (bytes int) {
		w := newWorld(t, 1, 1)
		w.loss = 0
		a, b, _ := w.sharing(channels, link.Hidden)
		b.kill()
		w.tap = func(_ *host, to netip.AddrPort, data []byte) {
			if to == b.addr {
				bytes += len(data)
			}
		}
		w.within(time.Minute, "noticed", func() bool { return len(a.node.remotes) == 0 })
		w.run(5 * time.Minute)
		return bytes
	}
	if one, many := cost(1), cost(40); many > 2*one {
		t.Errorf("%d bytes in one channel, and %d in 40", one, many)
	}
}

// Each payload names the epoch in which it was sent, and every datagram is played again later.
func TestNoPayloadCrossesIntoAnotherLifeOfALink(t *testing.T) {
	for _, loss := range []float64{0, 0.15, 0.3} {
		eachSeed(t, 1, func(t *testing.T, w *world) {
			w.loss = loss
			a, b, linked := w.sharing(2, link.Public)
			w.tap = func(from *host, to netip.AddrPort, data []byte) {
				if target, copied := w.hosts[to.Addr()], slices.Clone(data); target.node != nil {
					w.after(time.Duration(w.rng.Int64N(int64(time.Minute))), func() { target.deliver(from.addr, to, copied) })
				}
			}
			seen := map[string]bool{}
			for _, m := range slices.Concat(a.members, b.members) {
				m.check = func(p *Peer, payload string) {
					if want := fmt.Sprint(p.session.Epoch(), " "); seen[payload] || payload[:len(want)] != want {
						t.Errorf("%q came in epoch %s, for the second time: %v", payload, want, seen[payload])
					}
					seen[payload] = true
				}
			}
			for serial := range 400 {
				h := []*host{a, b}[w.rng.IntN(2)]
				switch m := h.members[w.rng.IntN(2)]; w.rng.IntN(6) {
				case 0:
					h.node.Sleep(w.now)
				case 1, 2:
					h.node.Wake(w.now)
				case 3:
					h.node.Returned(w.now, 0)
				default:
					for _, p := range m.Peers() {
						m.Send(w.now, p, fmt.Append(nil, p.session.Epoch(), " ", serial))
					}
				}
				w.run(time.Duration(w.rng.Int64N(int64(time.Second))))
			}
			a.node.Wake(w.now)
			b.node.Wake(w.now)
			if w.within(time.Minute, "linked again", linked); len(seen) < 10 {
				t.Errorf("only %d payloads came", len(seen))
			}
		})
	}
}

func TestASplitHealsSoonIfEachSideHasItsOwnIntroducer(t *testing.T) {
	eachSeed(t, 2, func(_ *testing.T, w *world) {
		introducers, members := w.introducers, []*member(nil)
		for i := range introducers {
			w.introducers = introducers[i : i+1]
			members = append(members, w.phone(link.Public).join(0, w.phones[:i]...))
		}
		w.within(5*time.Second, "linked", connected(members))
		w.run(time.Minute)
		w.cut = func(from, to *host) bool { return from.node != nil && to.node != nil }
		w.run(3 * time.Minute)
		w.cut = nil
		w.within(time.Minute, "healed", connected(members))
	})
}

func TestANodeThatMissedPayloadsInAShortOutageIsPursued(t *testing.T) {
	for nat, channels := range map[link.Reach]int{link.Public: 20, link.Hidden: 20, link.Symmetric: 1} {
		eachSeed(t, 1, func(_ *testing.T, w *world) {
			w.loss = 0
			a, b, linked := w.sharing(channels, nat)
			w.run(b.node.keepAliveAt.Sub(w.now) + time.Second) // so that it does not notice
			w.cut = func(from, to *host) bool { return from == b || to == b }
			a.members[0].Send(w.now, a.members[0].Peers()[0], []byte("hello"))
			w.run(10 * time.Second)
			w.cut = nil
			w.within(8*time.Second, fmt.Sprint("back, with reach ", nat), linked)
		})
	}
}

func TestOneChannelDialsAnAbsentNodeForAllAndTheSplitHeals(t *testing.T) {
	const channels = 40
	eachSeed(t, 0, func(t *testing.T, w *world) {
		a, b, absent := w.phone(link.Public), w.phone(link.Public), w.phone(link.Public)
		for channel := range byte(channels) {
			a.join(channel)
			b.join(channel, a)
			absent.join(channel, a)
		}
		w.run(time.Minute)
		w.cut = func(from, to *host) bool { return from == absent || to == absent }
		w.run(10 * time.Minute)
		moments, hellos := map[mono.Time]bool{}, 0
		w.tap = func(from *host, to netip.AddrPort, data []byte) {
			if from == a && to == absent.addr {
				moments[w.now] = true
				hellos += len(kinds(data))
			}
		}
		if w.run(10 * time.Minute); len(moments) > 60 || hellos > 240 {
			t.Errorf("%d hellos at %d moments in ten minutes", hellos, len(moments))
		}
		for _, m := range absent.members[:channels/2] { // those that the others would dial first
			m.Leave(w.now)
		}
		w.cut = nil
		w.within(time.Minute, "healed", func() bool {
			return !slices.ContainsFunc(absent.members[channels/2:], func(m *member) bool { return len(m.Peers()) == 0 })
		})
	})
}
