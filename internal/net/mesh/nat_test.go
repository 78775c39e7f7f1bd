package mesh

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/introducer"
	"kestrel.example/skein/internal/net/link"
)

func TestEveryMixOfNATsConnectsAndStaysConnected(t *testing.T) {
	for _, mix := range [][2]float64{{0.55, 0.25}, {1, 0}, {0.5, 0.5}, {0, 1}} {
		for _, size := range []int{2, 30} {
			eachSeed(t, 2, func(t *testing.T, w *world) {
				w.ipv6 = w.rng.IntN(2) == 0
				members := w.crowd(size, mix[0], mix[1])
				w.within(15*time.Second, "one graph", connected(members))
				w.run(10 * time.Minute)
				w.loss = 0
				for _, m := range members {
					if _, public := m.node.Public(); public && m.host.nat != link.Public {
						t.Error("a member behind a NAT thinks that it is public")
					}
					for _, p := range m.Peers() {
						m.Send(w.now, p, make([]byte, MaxPayload))
					}
				}
				w.run(time.Second)
				for _, m := range members {
					if len(m.got) == 0 || len(m.got) != len(m.Peers()) {
						t.Errorf("%d packets came over %d links", len(m.got), len(m.Peers()))
					}
				}
			})
		}
	}
}

func TestARelayedLinkIsRevivedAtTheIntroducerThatAnswers(t *testing.T) {
	eachSeed(t, 2, func(t *testing.T, w *world) {
		others, phone := []*host{w.phone(link.Hidden), w.phone(link.Hidden), w.phone(link.Hidden)}, w.phone(link.Symmetric)
		dead := w.introducers[0]
		w.cut = func(from, to *host) bool { return from == phone && to == w.introducers[1] }
		for channel := range byte(8) {
			for _, h := range append(others, phone) {
				h.join(channel)
			}
		}
		w.run(time.Minute)
		dead.machine, w.cut = nil, nil
		w.demand(Calm, phone.members...)
		w.run(time.Second)
		var before []*Peer
		for _, m := range phone.members {
			before = append(before, m.Peers()...)
		}
		w.within(150*time.Second, "relayed by the other", func() bool {
			relayed := 0
			for _, m := range phone.members {
				if slices.ContainsFunc(m.Peers(), func(p *Peer) bool { return p.Addr == dead.addr && !slices.Contains(before, p) }) {
					t.Fatal("a link has come up at the dead introducer")
				}
				if slices.ContainsFunc(m.Peers(), func(p *Peer) bool { return p.Addr != dead.addr }) {
					relayed++
				}
			}
			return relayed == len(phone.members)
		})
	})
}

func TestARelayedLinkGivesWayToADirectOne(t *testing.T) {
	eachSeed(t, 1, func(_ *testing.T, w *world) {
		w.cut = func(from, to *host) bool { return from.node != nil && to.node != nil }
		members := w.crowd(2, 1, 0)
		w.within(15*time.Second, "relayed", connected(members))
		w.run(5 * time.Minute)
		w.cut = nil
		w.within(introducer.Refresh, "direct", func() bool { return connected(members)() && !members[0].Peers()[0].Relayed })
	})
}

func TestPublicMembersSoonKnowIt(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, w *world) {
		members := w.crowd(50, 0, 0)
		unsure := func() int {
			return len(slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.node.self.reach == link.Public }))
		}
		w.within(5*time.Second, "most know", func() bool { return unsure() <= 2 })
		m := members[slices.IndexFunc(members, func(m *member) bool { return m.node.self.reach == link.Public })]
		m.host.kill()
		m.host.start()
		w.run(time.Second)
		if addr, public := m.node.Public(); !public || addr != m.host.addr {
			t.Errorf("after a restart: %v, %v", addr, public)
		}
	})
}

func TestMembersPunchThroughNeighboursWithNoIntroducer(t *testing.T) {
	eachSeed(t, 3, func(_ *testing.T, w *world) {
		members := w.settled(60, Idle, 1, 0)
		w.stopIntroducers()
		w.demand(Ready, members...)
		w.within(10*time.Second, "nearly every colour", func() bool { return lacking(members) < 0.5 })
	})
}

func TestAChangeOfAddressKeepsTheLinks(t *testing.T) {
	for _, nat := range []link.Reach{link.Public, link.Hidden, link.Symmetric} {
		eachSeed(t, 3, func(t *testing.T, w *world) {
			m := w.phone(nat).join(0)
			members := append([]*member{m}, w.settled(40, Busy, 0.6, 0)...)
			w.demand(Busy, m)
			w.run(30 * time.Second)
			links := slices.Clone(m.Peers())
			m.host.move()
			moved := w.now.Add(100 * time.Millisecond) // after what was on its way
			w.within(2*time.Second, "most links follow", func() bool {
				heard := 0
				for _, p := range links {
					m.Send(w.now, p, nil)
					if p.phase == up && p.Heard > moved {
						heard++
					}
				}
				return heard >= len(links)*2/3
			})
			w.run(10 * time.Second)
			if addr, _ := m.node.Public(); addr.Addr() != m.host.addr.Addr() || !connected(members)() {
				t.Errorf("it believes that it is at %v", addr)
			}
		})
	}
}

func TestAnIdlePhoneNoticesThatItHasMoved(t *testing.T) {
	eachSeed(t, 3, func(_ *testing.T, w *world) {
		w.settled(20, Idle, 0.5, 0)
		m := w.phone(link.Hidden).join(0)
		w.run(time.Minute)
		m.host.move()
		w.within(3*keepAliveEvery+5*time.Second, "noticed", func() bool { return m.node.self.addr == m.host.addr })
	})
}

func TestIdlePacketsHardlyGrowWithChannels(t *testing.T) {
	perMinute := func(channels int) float64 {
		w := newWorld(t, 1, 3)
		for i := range 12 {
			h := w.phone([]link.Reach{link.Public, link.Hidden, link.Hidden}[i%3])
			for channel := range channels {
				h.join(byte(channel))
			}
		}
		w.run(30 * time.Minute)
		bits, packets := w.upload(time.Hour), 0
		for _, h := range w.phones {
			packets += h.packets
		}
		t.Logf("%d channels: %.0f bit/s, %.1f packets a minute", channels, bits, float64(packets)/12/60)
		return float64(packets) / 12 / 60
	}
	if one, fifty := perMinute(1), perMinute(50); one > 15 || fifty > 3*one {
		t.Error("too many")
	}
}
