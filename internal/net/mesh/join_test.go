package mesh

import (
	"hash/fnv"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

func TestAJoinStormGivesARandomGraph(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, w *world) {
		members := w.crowd(500, 0, 0)
		w.demand(Calm, members...)
		w.within(5*time.Second, "one graph", connected(members))
		w.run(3 * time.Second)
		checkRandom(t, members)
	})
}

func TestJoiningThroughTheLastJoinerMakesNoChain(t *testing.T) {
	eachSeed(t, 0, func(t *testing.T, w *world) {
		members := w.crowd(1, 0, 0)
		for i := range 300 {
			members = append(members, w.phone(link.Public).join(0, members[i].host))
			w.demand(Calm, members[i+1])
			w.run(time.Second)
		}
		w.within(5*time.Second, "one graph", connected(members))
		if _, hops := reach(graph(members)); hops > 6 {
			t.Errorf("the last is %d hops from the first", hops)
		}
	})
}

func TestSiblingsStayRandomWhileAChannelGrows(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.loss = 0.1
	var members, siblings []*member
	for len(siblings) < 120 {
		// Mostly of one colour, which makes a large sibling graph cheap.
		h := w.phone(link.Public)
		for keys := link.Derive(link.Secure{}, wire.Secret{}); len(members)%3 > 0 && colourOf(keys.Member(h.key, 0, 0)) != 0; {
			h.key[8+w.rng.IntN(24)]++
		}
		h.start()
		m := h.join(0)
		if members = append(members, m); m.Colour() == 0 {
			siblings = append(siblings, m)
		}
		w.demand(Ready, m)
		w.run(40 * time.Millisecond)
	}
	w.run(5 * time.Second)
	edges := graph(siblings)
	share, random := clustering(edges)
	if count, hops := reach(edges); count < len(siblings) || hops > 3 || share > 1.25*random {
		t.Errorf("%d reached in %d hops; clustering %.3f against %.3f", count, hops, share, random)
	}
}

func checkRandom(t *testing.T, members []*member) {
	t.Helper()
	edges := graph(members)
	_, hops := reach(edges)
	share, random := clustering(edges)
	t.Logf("%d hops, clustering %.4f against %.4f", hops, share, random)
	if hops > 5 || share > 3*random {
		t.Error("the graph is not random")
	}
}

func TestAnAnchorLostDuringARefreshIsReplaced(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.loss = 0
	w.settled(10, Idle, 0, 0)
	m := w.phone(link.Public).join(0)
	w.run(time.Minute)
	m.registerAgain(w.now)
	w.run(time.Millisecond)
	m.goodbye(w.now, m.linkTo(m.rendezvous.anchor), byeForget)
	w.run(5 * time.Second)
	if m.rendezvous.eldest || m.linkTo(m.rendezvous.anchor) == nil {
		t.Error("it took the answer to the refresh for an empty roster")
	}
}

func TestMoreJoinThroughOneMemberThanItCanHold(t *testing.T) {
	eachSeed(t, 0, func(_ *testing.T, w *world) {
		members := w.crowd(1, 0, 0)
		for range 3 * baseLinks {
			members = append(members, w.phone(link.Public).join(0, members[0].host))
		}
		w.within(20*time.Second, "one graph", connected(members))
	})
}

func TestAMemberOfTheInviteThatStartsLateIsFound(t *testing.T) {
	eachSeed(t, 0, func(_ *testing.T, w *world) {
		late := w.phone(link.Public)
		early := w.phone(link.Public).join(0, late)
		w.run(time.Minute)
		w.within(3*time.Second, "linked", connected([]*member{early, late.join(0)}))
	})
}

func TestAnInviteThatNamesItsReaderCostsNothing(t *testing.T) {
	w := newWorld(t, 1, 0)
	h := w.phone(link.Public)
	m := h.join(0, h)
	w.run(time.Minute)
	if upload := w.upload(time.Hour); upload > 0 || m.ups > 0 {
		t.Errorf("%.0f bit/s and %d links", upload, m.ups)
	}
}

func TestTwoThatDialEachOtherEndWithOneLink(t *testing.T) {
	for seed := range uint64(100) {
		w := newWorld(t, seed, 0)
		w.loss = float64(seed%3) * 0.15
		first, second := w.phone(link.Public), w.phone(link.Public)
		a, b := first.join(0, second), second.join(0, first)
		w.within(5*time.Second, "linked", connected([]*member{a, b}))
		w.run(10 * time.Second)
		if len(a.Peers()) != 1 || len(b.Peers()) != 1 || !connected([]*member{a, b})() || a.ups > 2 {
			t.Fatalf("seed %d: %d and %d links after %d tries", seed, len(a.Peers()), len(b.Peers()), a.ups)
		}
	}
}

func TestReadySetsHaveEveryColour(t *testing.T) {
	for _, size := range []int{50, 200} {
		eachSeed(t, 3, func(t *testing.T, w *world) {
			members := w.settled(size, Calm, 0, 0)
			w.demand(Ready, members...)
			w.within(3*time.Second, "nearly every colour", func() bool { return lacking(members) < 0.3 })
			w.run(20 * time.Second)
			if lack := lacking(members); lack > 0.05 {
				t.Errorf("%.2f colours lacking a member", lack)
			}
			for colour := range Colours {
				siblings := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.Colour() != colour })
				for _, neighbours := range graph(siblings) {
					if len(neighbours) < min(len(siblings)-1, 12)*2/3 {
						t.Errorf("%d of %d siblings", len(neighbours), len(siblings)-1)
					}
				}
			}
		})
	}
}

func TestACarrierGetsThreeOfEachColour(t *testing.T) {
	eachSeed(t, 3, func(_ *testing.T, w *world) {
		members := w.settled(200, Ready, 0, 0)
		w.demand(Carrier, members[199])
		w.within(3*time.Second, "fifty links", func() bool { return len(members[199].Peers()) >= 50 })
	})
}

func TestSmallChannelsSettle(t *testing.T) {
	for _, size := range []int{2, 3, 5, 9, 20, 50} {
		for _, d := range []Demand{Idle, Calm, Ready} {
			eachSeed(t, 3, func(t *testing.T, w *world) {
				members := w.settled(size, d, 0, 0)
				w.run(3 * time.Minute)
				before := downs(members)
				upload := w.upload(2 * time.Minute)
				t.Logf("%d members, demand %d: %.0f bit/s", size, d, upload)
				if churn := downs(members) - before; churn > size/8 || upload > [...]float64{Idle: 250, Calm: 1500, Ready: 2000}[d] {
					t.Errorf("%d links went down", churn)
				}
			})
		}
	}
}

func TestBytesPerJoinDoNotGrowWithTheChannel(t *testing.T) {
	perJoin := func(size int) float64 {
		w := newWorld(t, 1, 3)
		w.crowd(size, 0, 0)
		w.run(40 * time.Second)
		const joins = 20
		w.crowd(joins, 0, 0)
		return w.upload(3*time.Second) * 3 / 8 * float64(len(w.phones)) / joins
	}
	if small, large := perJoin(60), perJoin(600); large > 1.5*small {
		t.Errorf("%.0f bytes a join among 60, %.0f among 600", small, large)
	}
}

func TestOneSeedGivesOneTrace(t *testing.T) {
	trace := func() uint64 {
		w, sum := newWorld(t, 7, 3), fnv.New64()
		w.tap = func(_ *host, to netip.AddrPort, data []byte) {
			sum.Write(append([]byte(to.String()), data...))
		}
		w.settled(40, Busy, 0.5, 0.3)
		return sum.Sum64()
	}
	if first, second := trace(), trace(); first != second {
		t.Error("two runs differ")
	}
}

func TestAMeteredNodeKeepsFewLinks(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, w *world) {
		w.settled(30, Calm, 0, 0)
		h := w.phone(link.Public)
		h.node.SetMetered(true)
		metered := h.join(0)
		w.demand(Calm, metered)
		w.run(5 * time.Second)
		w.settled(60, Calm, 0, 0)
		w.run(time.Minute)
		if links := len(metered.Peers()); links < 3 || links > 8 {
			t.Errorf("%d links", links)
		}
	})
}

// It may be the only holder of a message.
func TestAMeteredNodeAdmitsEveryMemberThatApproachesIt(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, w *world) {
		others := w.settled(30, Calm, 0, 0)
		h := w.phone(link.Public)
		h.node.SetMetered(true)
		metered := h.join(0)
		w.run(5 * time.Second)
		neighbour := others[slices.IndexFunc(others, func(m *member) bool { return m.linkTo(metered.id) != nil })]
		contact := neighbour.linkTo(metered.id).Contact()
		for _, m := range others[:16] {
			m.Approach(w.now, contact, nil)
			m.host.schedule()
			w.within(3*time.Second, "it has a link", func() bool { return m.linkTo(contact.ID) != nil })
		}
	})
}

// The introducer goes on naming those who have left, so a newcomer's dials to its seniors nearly all go astray.
func TestEldestFindsANewcomerAmongManyThatHaveLeft(t *testing.T) {
	t.Parallel()
	const worlds = 12
	found := 0
	for seed := range uint64(worlds) {
		w := newWorld(t, seed, 1)
		eldest := w.phone(link.Symmetric).join(0)
		w.run(time.Second)
		crowd := w.crowd(25, 1, 0)
		w.run(20 * time.Second)
		for _, m := range crowd {
			m.Leave(w.now)
			m.host.join(1)
		}
		w.run(15 * time.Second)
		w.crowd(3, 1, 0)
		w.run(time.Minute)
		found += min(len(eldest.Peers()), 1)
	}
	if found < worlds*3/4 {
		t.Errorf("it has a link after a minute in %d of %d worlds", found, worlds)
	}
}
