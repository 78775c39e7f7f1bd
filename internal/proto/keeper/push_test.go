package keeper_test

import (
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/push"
)

// gateway records the pushes that it takes, by endpoint.
type gateway struct {
	taken    map[string][]wire.ID
	outcomes map[string]push.Outcome
	posts    int
	wait     time.Duration
	// reminders holds those that repeat Bob's last push after just 20 s, which was at lastAt. They are not in taken.
	reminders []wire.ID
	lastAt    mono.Time
	clock     *mono.Time
}

func (g *gateway) Accepts(target push.Target) bool {
	return !strings.HasPrefix(target.Endpoint, "elsewhere")
}

func (g *gateway) Post(p push.Push) push.Result {
	g.posts++
	switch taken, since := g.taken[p.Endpoint], g.clock.Sub(g.lastAt); {
	case g.outcomes[p.Endpoint] != push.Sent:
		return push.Result{Outcome: g.outcomes[p.Endpoint], Wait: g.wait, Cause: "it is out of order"}
	case len(taken) > 0 && taken[len(taken)-1] == p.ID && (since-20*time.Second).Abs() <= step:
		g.reminders = append(g.reminders, p.ID)
	default:
		g.taken[p.Endpoint] = append(taken, p.ID)
	}
	g.lastAt = *g.clock
	return push.Result{Outcome: push.Sent}
}

func (m member) subscribe(endpoint string) error {
	return m.changePushes(func(now mono.Time, done func(error)) func() {
		return m.Subscribe(now, push.Target{Endpoint: endpoint}, done)
	})
}

func (m member) unsubscribeAll() error { return m.changePushes(m.UnsubscribeAll) }

func (m member) changePushes(call func(mono.Time, func(error)) func()) error {
	result := errors.ErrUnsupported
	call(m.phone.w.now, func(err error) { result = err })
	m.phone.w.within(5*time.Second, "the subscription", func() bool { return !errors.Is(result, errors.ErrUnsupported) })
	return result
}

// pushWorld has Ann awake and Bob asleep, both subscribed.
type pushWorld struct {
	*world
	*gateway
	ann, bob member
	seats    []*node
}

func newPushWorld(t *testing.T) pushWorld {
	w := pushWorld{world: newWorld(t), gateway: &gateway{taken: map[string][]wire.ID{}, outcomes: map[string]push.Outcome{}}}
	w.world.gateway, w.clock = w.gateway, &w.now
	for _, k := range w.list.Seats(secret(1).Channel()) {
		w.seats = append(w.seats, w.keepers[w.list.Index(k.Key)])
		w.restart(len(w.seats) - 1)
	}
	w.ann, w.bob = w.attached(1), w.attached(1)
	must(0, errors.Join(w.ann.subscribe("ann"), w.bob.subscribe("bob")))
	w.bob.phone.Sleep(w.now)
	w.run(5 * time.Second)
	return w
}

func (w pushWorld) restart(seat int) {
	w.seats[seat].start()
	w.run(5 * time.Second)
}

// expect waits for long, and then checks all that has been pushed to Bob.
func (w pushWorld) expect(ids ...wire.ID) {
	w.t.Helper()
	if w.run(30 * time.Second); !slices.Equal(w.taken["bob"], ids) || len(w.taken["ann"]) > 0 {
		w.t.Fatalf("pushed %v, and Bob is owed %v", w.taken, ids)
	}
}

func (w pushWorld) pushedWithin(d time.Duration, id wire.ID) wire.ID {
	w.t.Helper()
	w.within(d, "the push", func() bool { return slices.Contains(w.taken["bob"], id) })
	return id
}

func TestAMessageIsPushedOnceItIsKeptAndABurstIsCoalesced(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	first := w.pushedWithin(100*time.Millisecond, w.ann.send("first"))
	if w.holders(1, first) < fleet.Quorum {
		t.Error("it was pushed before it was kept")
	}
	var last wire.ID
	for range 10 {
		last = w.ann.keep("more")
	}
	w.expect(first, last)
}

func TestTheNextSeatTakesOverAndNothingIsPushedAgain(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	before := w.ann.keep("before")
	w.expect(before)
	w.seats[0].Node = nil
	during := w.pushedWithin(1200*time.Millisecond, w.ann.send("during"))
	w.bob.glance()
	for seat := range fleet.Seats {
		w.restart(seat)
	}
	w.expect(before, during)
}

func TestAPushOutlastsTheKeeperThatWasToMakeIt(t *testing.T) {
	t.Parallel()
	for _, fault := range []func(*node){(*node).start, (*node).wipe, func(n *node) { n.Node = nil }} {
		w := newPushWorld(t)
		w.outcomes["bob"] = push.Later
		id := w.ann.keep("news")
		w.run(time.Second)
		fault(w.seats[0])
		clear(w.outcomes)
		w.pushedWithin(10*time.Second, id)
	}
}

func TestSubscriptionsOutlastEveryDisk(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	for _, k := range w.seats {
		k.wipe()
		w.run(time.Second)
		w.within(30*time.Second, "the refill", k.ready)
	}
	w.expect(w.ann.keep("news"))
}

func TestAKeeperThatMissedTheEndOfASubscriptionLearnsOfIt(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.seats[0].Node = nil
	must(0, w.bob.subscribe(""))
	w.restart(0)
	w.ann.keep("news")
	w.expect()
}

func TestABusyGatewayIsTriedEverMoreRarelyAndAGoneEndpointNoMore(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.outcomes["bob"] = push.Later
	id := w.ann.keep("news")
	if w.run(time.Minute); w.posts > 30 {
		t.Errorf("%d tries in a minute", w.posts)
	}
	clear(w.outcomes)
	w.pushedWithin(time.Minute, id)
	w.run(3 * time.Minute)
	w.outcomes["bob"], w.posts = push.Gone, 0
	for range 3 {
		w.ann.keep("more")
		w.run(20 * time.Second)
	}
	if w.posts != 1 {
		t.Errorf("%d posts to an endpoint that is gone", w.posts)
	}
}

func TestAClientGetsNoPushOfWhatItsAppHasRead(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.bob.phone.Wake(w.now)
	w.run(15 * time.Second) // it ends its first join
	w.bob.phone.Sleep(w.now)
	w.bob.phone.Wake(w.now)
	w.run(time.Second)
	live := w.ann.keep("live")
	w.within(200*time.Millisecond, "the message", func() bool { return w.bob.Holds(live) })
	w.bob.AppHasRead(w.now, w.bob.End())
	w.run(5 * time.Second)
	if w.bob.phone.Node = nil; !w.bob.Holds(live) { // with no goodbye
		t.Error("Bob lacks the message")
	}
	w.expect(w.pushedWithin(time.Second, w.ann.send("later")))
}

func TestAPushThatBringsNoVisitIsRepeatedFiveTimes(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	first := w.ann.keep("first")
	w.run(3 * time.Minute)
	second := w.ann.keep("second")
	w.run(time.Minute)
	if w.expect(first, second); !slices.Equal(w.reminders, []wire.ID{first, first, first, first, first}) {
		t.Errorf("the reminders are %v", w.reminders)
	}
}

func TestAPushThatBringsAVisitIsNotRepeated(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	id := w.pushedWithin(time.Second, w.ann.send("news"))
	w.bob.phone.Wake(w.now)
	w.run(time.Second)
	w.bob.phone.Sleep(w.now)
	if w.expect(id); len(w.reminders) > 0 {
		t.Errorf("the reminders are %v", w.reminders)
	}
}

func TestLeavingEndsTheSubscription(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		w := newPushWorld(t)
		w.bob.Depart(w.now)
		if w.run(time.Second); restarts {
			w.bob.phone.start()
		}
		w.bob.phone.Wake(w.now)
		w.within(time.Minute, "the departure", func() bool { return w.bob.phone.Channel(secret(1).Channel()) == nil })
		w.ann.keep("news")
		w.expect()
	}
}

func TestASubscriberLeavesThoughTheKeepersAreGone(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.bob.phone.Wake(w.now)
	w.run(time.Minute)
	for _, k := range w.seats {
		k.Node = nil
	}
	w.bob.Depart(w.now)
	w.within(2*time.Minute, "the departure", func() bool { return w.bob.phone.Channel(secret(1).Channel()) == nil })
}

func TestAnEndpointElsewhereIsRefused(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	if err := w.bob.subscribe("elsewhere"); !errors.Is(err, fleet.BadEndpoint) {
		t.Fatal(err)
	}
	w.expect(w.ann.keep("news"))
}

func TestASubscriptionThatTheActingKeeperMissedIsPushedTo(t *testing.T) {
	t.Parallel()
	for _, former := range []string{"", "old"} {
		w := newPushWorld(t)
		must(0, w.bob.subscribe(former))
		w.run(5 * time.Second)
		frozen := w.seats[0].Node
		w.seats[0].Node = nil
		must(0, w.bob.subscribe("bob"))
		w.bob.phone.Node, w.flying, w.seats[0].Node = nil, nil, frozen
		w.expect(w.ann.keep("news"))
	}
}

func TestAPushFromBeforeTheMessageWasKeptIsRepeated(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	second, third := w.seats[1].Node, w.seats[2].Node
	w.seats[1].Node, w.seats[2].Node = nil, nil
	id := w.pushedWithin(2*time.Second, w.ann.send("news"))
	w.run(5 * time.Second)
	w.seats[1].Node, w.seats[2].Node = second, third
	w.expect(id, id)
}

func TestAKeeperThatStartsAloneWaitsForASiblingsTable(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	id := w.pushedWithin(time.Second, w.ann.keep("news"))
	w.seats[0].Node = nil
	must(0, w.bob.subscribe(""))
	second, third := w.seats[1].Node, w.seats[2].Node
	w.seats[1].Node, w.seats[2].Node = nil, nil
	w.restart(0)
	w.seats[1].Node, w.seats[2].Node = second, third
	w.expect(id)
}

func TestASubscriptionThatNoKeeperGotIsMadeAtTheNextWake(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	must(0, w.bob.subscribe("old"))
	w.bob.phone.cutOff = true
	w.bob.Subscribe(w.now, push.Target{Endpoint: "bob"}, func(error) {})
	w.run(time.Second)
	w.bob.phone.start()
	w.bob.phone.cutOff = false
	w.run(time.Second)
	w.bob.phone.Sleep(w.now)
	w.expect(w.ann.keep("news"))
}

func TestASubscriptionFromBeforeTheFleetWasKnownIsMade(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	must(0, w.bob.subscribe(""))
	early := w.join(1)
	if err := early.subscribe("bob"); !errors.Is(err, engine.ErrNoFleet) {
		t.Fatal(err)
	}
	must(0, early.attach(w.pass(fleet.Admission{Account: "app"})))
	w.run(time.Second)
	early.phone.Sleep(w.now)
	w.expect(w.ann.keep("news"))
}

func TestAKeeperThatMissedAChangeDoesNotPushToTheOldEndpoint(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	must(0, w.bob.subscribe("old"))
	w.run(5 * time.Second)
	w.hold = func(p packet) bool { return p.to == w.seats[0].addr }
	must(0, w.bob.subscribe("bob"))
	id := w.ann.keep("news")
	w.hold = func(p packet) bool { return p.from == w.bob.phone.addr }
	if w.expect(id); len(w.taken["old"]) > 0 {
		t.Errorf("the pushes are %v", w.taken)
	}
}

func TestSubscribingWaitsForASlowKeeperThatPushes(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.pushedWithin(time.Second, w.ann.send("news"))
	w.run(19800 * time.Millisecond)
	until := w.now.Add(400 * time.Millisecond)
	w.hold = func(p packet) bool { return p.from == w.bob.phone.addr && p.to == w.seats[0].addr && w.now < until }
	must(0, w.bob.subscribe(""))
	before := w.posts
	if w.run(time.Minute); w.posts != before {
		t.Error("a reminder went out after the subscription had ended")
	}
}

func TestASubscriptionThatArrivesLateDoesNotReplaceItsSuccessor(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	must(0, w.bob.subscribe(""))
	w.hold = func(p packet) bool { return p.from == w.bob.phone.addr && p.to == w.seats[2].addr }
	must(0, w.bob.subscribe("old"))
	late := w.held
	must(0, w.bob.subscribe("bob"))
	w.bob.phone.Node = nil
	w.run(3 * time.Second)
	w.hold, w.held = nil, late
	w.run(5 * time.Second)
	w.expect(w.ann.keep("news"))
}

func TestTheLaterSubscriptionHoldsWhateverThePhonesClockSays(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	for _, skews := range [][2]time.Duration{{30 * time.Second, -30 * time.Second}, {time.Hour, 0}, {year, -year}, {-year, year}} {
		w := newPushWorld(t)
		for i, endpoint := range []string{"old", "bob"} {
			w.bob.phone.skew = skews[i]
			w.bob.phone.start()
			w.bob.Channel = w.bob.phone.Channel(secret(1).Channel())
			must(0, w.bob.subscribe(endpoint))
		}
		w.bob.phone.Sleep(w.now)
		w.expect(w.ann.keep("news"))
	}
}

func TestTheNextSeatRepeatsAPushThatHadBroughtNoVisit(t *testing.T) {
	t.Parallel()
	for _, visits := range []bool{false, true} {
		w := newPushWorld(t)
		id := w.pushedWithin(time.Second, w.ann.send("news"))
		if visits {
			w.bob.glance()
		}
		w.run(10 * time.Second)
		if w.seats[0].Node = nil; visits {
			w.expect(id)
		} else {
			w.expect(id, id)
		}
	}
}

// An app drops a push whose ID it has had.
func TestAKeeperThatLogsInAnotherOrderHidesNoMessageBehindAnEarlierPush(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	cat := w.attached(1)
	w.run(15 * time.Second)
	sideOf := func(at netip.AddrPort) bool { return at == cat.phone.addr || at == w.seats[0].addr }
	w.hold = func(p packet) bool { return sideOf(p.from) != sideOf(p.to) }
	w.run(10 * time.Second)
	hidden := cat.send("on the first keeper's side")
	w.pushedWithin(10*time.Second, w.ann.keep("on the other side"))
	w.run(5 * time.Second)
	w.hold, w.held = nil, nil
	w.pushedWithin(45*time.Second, hidden)
}
