package mesh

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

func TestARestartedMemberIsTakenBackAtOnce(t *testing.T) {
	eachSeed(t, 3, func(_ *testing.T, w *world) {
		members := w.settled(100, Busy, 0, 0)
		slices.Reverse(members)
		m := members[0]
		for range 20 {
			m.host.kill()
			w.run(time.Duration(w.rng.Int64N(int64(3 * time.Second))))
			m.host.start()
			w.demand(Busy, m)
			w.within(400*time.Millisecond, "some links", hasLinks(members, 5))
			w.within(time.Second, "most links", hasLinks(members, 17))
		}
	})
}

func TestAWipedMemberAndItsCloneAreBothLinked(t *testing.T) {
	eachSeed(t, 1, func(_ *testing.T, w *world) {
		members := w.settled(2, Calm, 0, 0)
		clone := w.phone(link.Public)
		clone.key = members[0].host.key
		clone.start()
		members = append(members, clone.join(0))
		w.within(5*time.Second, "the clone", connected(members))
		members[1].host.start() // with nothing remembered
		w.within(10*time.Second, "the wiped member", connected(members))
		w.run(time.Minute)
		w.within(time.Second, "still", connected(members))
	})
}

func TestADeadNeighbourIsNoticed(t *testing.T) {
	for _, c := range []struct {
		demand Demand
		limit  time.Duration
	}{{Busy, 2300 * time.Millisecond}, {Calm, 7 * time.Second}, {Idle, 10 * time.Second}} {
		eachSeed(t, 3, func(_ *testing.T, w *world) {
			members := w.settled(30, c.demand, 0, 0)
			m, victim := members[0], members[graph(members)[0][0]]
			victim.host.kill()
			w.within(c.limit, "dropped", func() bool {
				for _, p := range m.Peers() {
					m.Send(w.now, p, nil)
				}
				return m.linkTo(victim.id) == nil
			})
		})
	}
}

func TestAnIdleChannelSurvivesMostOfItVanishing(t *testing.T) {
	eachSeed(t, 3, func(_ *testing.T, w *world) {
		members := w.settled(60, Idle, 0.6, 0)
		w.run(5 * time.Minute)
		w.rng.Shuffle(len(members), reflect.Swapper(members))
		for _, m := range members[20:] {
			m.host.kill()
		}
		w.within(90*time.Second, "one graph", connected(members[:20]))
	})
}

func TestHeavyLossAndShortOutagesDropFewLinks(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, w *world) {
		members := w.settled(40, Busy, 0, 0)
		w.run(30 * time.Second)
		w.loss = 0.36
		before := downs(members)
		for range 30 {
			deaf := members[w.rng.IntN(len(members))].host
			w.cut = func(_, to *host) bool { return to == deaf }
			w.run(time.Second)
		}
		// There are about 800 ends of links.
		if churn := downs(members) - before; churn > 40 {
			t.Errorf("%d went down in 30 s", churn)
		}
	})
}

func TestAMemberThatWasAwayIsBackQuickly(t *testing.T) {
	for _, away := range []time.Duration{3 * time.Second, 30 * time.Second, 10 * time.Minute} {
		for _, paused := range []bool{false, true} {
			eachSeed(t, 3, func(_ *testing.T, w *world) {
				members := w.settled(20, Busy, 0.5, 0)
				m := members[0]
				w.isolate(m)
				m.host.paused = paused
				w.run(min(away, 10*time.Second))
				w.demand(Calm, members[1:]...)
				w.run(away - min(away, 10*time.Second))
				w.cut = nil
				m.host.resume()
				w.within(2*time.Second, "back", hasLinks(members, 3))
			})
		}
	}
}

func TestASplitHeals(t *testing.T) {
	for _, oneWay := range []bool{false, true} {
		eachSeed(t, 3, func(t *testing.T, w *world) {
			members := w.settled(60, Busy, 0, 0)
			w.stopIntroducers()
			w.isolate(members[:20]...)
			if oneWay {
				w.cut = func(from, to *host) bool { return from.index < 20 && to.index >= 20 }
			}
			w.run(20 * time.Second)
			if !connected(members[:20])() || !connected(members[20:])() {
				t.Error("a side fell apart")
			}
			w.cut = nil
			w.within(2*time.Second, "healed", connected(members))
		})
	}
}

func TestASplitLongerThanEveryTimeoutHeals(t *testing.T) {
	for _, introducers := range []int{0, 3} {
		for _, size := range []int{2, 16} {
			eachSeed(t, introducers, func(_ *testing.T, w *world) {
				members := w.crowd(1, 0, 0)
				for i := range size - 1 {
					members = append(members, w.phone(link.Public).join(0, members[i].host))
				}
				w.run(time.Minute)
				w.isolate(members[size/2:]...)
				w.run(3 * time.Hour)
				w.cut = nil
				w.within(time.Minute, "healed", connected(members))
			})
		}
	}
}

func TestEverybodyRestartsWithTheIntroducersGone(t *testing.T) {
	for _, cone := range []float64{0, 0.6, 1} {
		eachSeed(t, 3, func(_ *testing.T, w *world) {
			members := w.settled(40, Calm, cone, 0)
			w.stopIntroducers()
			for _, m := range members {
				m.host.kill()
				w.after(2*time.Second+time.Duration(w.rng.Int64N(int64(4*time.Second))), m.host.start)
			}
			w.run(6 * time.Second)
			w.within(3*time.Second, "one graph", connected(members))
		})
	}
}

func TestNewcomersFindMembersAfterIntroducersFail(t *testing.T) {
	eachSeed(t, 3, func(_ *testing.T, w *world) {
		members := w.settled(10, Idle, 0.8, 0)
		for _, h := range w.introducers {
			h.serve() // with an empty table
		}
		members = append(members, w.crowd(3, 1, 0)...)
		w.within(time.Minute, "after they restart", connected(members))
		w.run(time.Minute)
		w.hosts[members[0].rendezvous.guide().addr.Addr()].machine = nil
		members = append(members, w.crowd(3, 1, 0)...)
		w.within(15*time.Second, "after the first dies", connected(members))
	})
}

func TestSleepIsSilentAndWakeReturns(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, w *world) {
		members := w.settled(12, Calm, 0, 0)
		h := members[0].host
		h.node.Sleep(w.now)
		h.packets = 0
		w.run(time.Hour)
		if h.packets > 0 || len(members[0].Peers()) > 0 {
			t.Errorf("%d packets while asleep", h.packets)
		}
		h.node.Wake(w.now)
		w.within(time.Second, "awake", hasLinks(members, 3))
		members[0].Leave(w.now)
		w.run(time.Minute)
		if !connected(members[1:])() || len(h.node.links)+len(h.node.dormant) > 0 {
			t.Error("leaving split the rest, or left links behind")
		}
	})
}

func TestRandomFaultsLeaveNoIsland(t *testing.T) {
	eachSeed(t, 3, func(_ *testing.T, w *world) {
		cone := w.rng.Float64()
		members := w.settled(3+w.rng.IntN(30), Demand(w.rng.IntN(4)), cone, (1-cone)*w.rng.Float64())
		for range 40 {
			m := members[w.rng.IntN(len(members))]
			switch w.rng.IntN(7) {
			case 0:
				m.host.kill()
			case 1:
				m.host.start()
			case 2:
				m.host.paused = !m.host.paused
			case 3:
				m.host.move()
			case 4:
				w.isolate(members[:w.rng.IntN(len(members))]...)
			case 5:
				w.introducers[w.rng.IntN(3)].serve()
			default:
				w.demand(Demand(w.rng.IntN(4)), m)
			}
			w.run(time.Duration(w.rng.Int64N(int64(4 * time.Second))))
		}
		w.cut = nil
		for _, h := range w.phones {
			if h.resume(); h.machine == nil {
				h.start()
			}
		}
		w.within(90*time.Second, "one graph", connected(members))
	})
}
