package keeper_test

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/push"
)

func TestEachEndpointHasItsOwnRetries(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	cat := w.attached(1)
	must(0, cat.subscribe("cat"))
	cat.phone.Sleep(w.now)
	w.outcomes["cat"] = push.Later
	w.bob.phone.Wake(w.now)
	w.bob.keep("first")
	w.bob.phone.Sleep(w.now)
	w.run(10 * time.Minute)
	w.outcomes["bob"] = push.Later
	id := w.ann.keep("second")
	w.run(12 * time.Second)
	delete(w.outcomes, "bob")
	w.pushedWithin(15*time.Second, id)
}

func TestRetryAfterIsHonouredThoughMoreIsWritten(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.outcomes["bob"], w.wait = push.Later, time.Minute
	id := w.ann.keep("news")
	for range 15 {
		w.run(3 * time.Second)
		id = w.ann.keep("more")
	}
	if status := w.seats[0].keeper.Status(w.now); w.posts != 1 || status.PushError == "" || status.PushesPutOff != 1 {
		t.Errorf("after %d posts the status is %+v", w.posts, status)
	}
	clear(w.outcomes)
	w.pushedWithin(20*time.Second, id)
}

func TestAPushIsTriedForHoursAndThenNoMore(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.outcomes["bob"] = push.Refused
	w.ann.keep("news")
	w.ann.phone.Sleep(w.now)
	for i, tries := range []bool{true, false} {
		w.run([]time.Duration{170 * time.Minute, 10 * time.Minute}[i])
		before := w.posts
		if w.run(6 * time.Minute); w.posts > before != tries || w.posts > 150 {
			t.Errorf("%d posts, and then %d", before, w.posts)
		}
	}
}

func TestAKeepersCorrectedClockLosesNoPush(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.seats[0].skew = 5 * time.Minute
	must(0, errors.Join(w.bob.subscribe("old"), w.bob.subscribe("bob")))
	w.run(3 * time.Second)
	w.seats[0].skew = 0
	w.run(3 * time.Second)
	w.pushedWithin(2*time.Second, w.ann.keep("news"))
}

func TestAClockThatJumpsAheadLosesNoPush(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.pushedWithin(time.Second, w.ann.keep("first"))
	id := w.ann.keep("it waits for the next sweep")
	w.run(100 * time.Millisecond)
	for _, k := range w.seats {
		k.skew = 2 * time.Hour
	}
	w.pushedWithin(15*time.Second, id)
}

func TestVoidMessagesHideNoPushAndNoReminder(t *testing.T) {
	t.Parallel()
	for _, banAfter := range []time.Duration{500 * time.Millisecond, 5 * time.Second} {
		w := newOwnedWorld(t)
		bob, spammer := w.sleeper().phone.addr.String(), w.enter(w.newNode())
		spammer.keep("buy now")
		w.run(100 * time.Millisecond)
		id := w.mod.keep("the meeting has moved")
		for range 50 {
			spammer.send("buy now")
			w.run(2 * step)
		}
		w.run(banAfter)
		ban := func(s policy.Signer) ([]record.Draft, error) { return s.SetRole(spammer.phone.Key(), record.None, nil) }
		w.mod.Moderate(w.now, nil, ban, func(err error) { must(0, err) })
		w.within(4*banAfter, "the push", func() bool { return slices.Contains(w.taken[bob], id) })
	}
}

func TestRefilledKeepersPushNothingOld(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	id := w.pushedWithin(time.Second, w.ann.keep("old news"))
	w.bob.glance()
	w.run(5 * time.Minute)
	for _, k := range slices.Backward(w.seats) {
		k.Node = nil
		w.run(4 * time.Second)
		k.wipe()
		w.run(10 * time.Second)
	}
	w.expect(id)
}

func TestRemindersOutlastQuickRestarts(t *testing.T) {
	t.Parallel()
	for _, seats := range [][]int{{0}, {2, 1, 0}, {0, 1, 2, 0}} {
		for _, visits := range []bool{false, true} {
			w := newPushWorld(t)
			w.pushedWithin(time.Second, w.ann.keep("news"))
			if visits {
				w.bob.glance()
			}
			w.run(3 * time.Second)
			for _, seat := range seats {
				w.restart(seat)
			}
			before := w.posts
			if w.run(25 * time.Second); visits && w.posts != 1 || !visits && w.posts == before || len(w.taken["ann"]) > 0 {
				t.Errorf("with restarts of %v and a visit: %v, there are %d posts and then %d: %v", seats, visits, before, w.posts, w.taken)
			}
		}
	}
}

func TestAnAttachPushesNoOldHistory(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	cat, dan := w.join(2), member{phone: w.newNode()}
	dan.phone.start()
	dan.phone.Join(w.now, engine.Settings{Secret: secret(2), Members: []netip.AddrPort{cat.phone.addr}}, func(c *engine.Channel, err error) { dan.Channel = must(c, err) })
	w.run(15 * time.Second)
	for range 200 {
		cat.send("old")
		w.run(100 * time.Millisecond)
	}
	w.run(time.Minute)
	dan.AppHasRead(w.now, dan.End())
	must(0, errors.Join(dan.attach(w.pass(fleet.Admission{Account: "app"})), dan.subscribe("dan")))
	w.run(time.Minute)
	dan.phone.Sleep(w.now)
	id := cat.keep("news")
	if w.run(time.Second); !slices.Equal(w.taken["dan"], []wire.ID{id}) {
		t.Errorf("the pushes are %v", w.taken)
	}
}

func TestAKeeperThatStartsWithItsClockAheadLosesNoPush(t *testing.T) {
	t.Parallel()
	for _, restarts := range []int{1, fleet.Seats} {
		w := newPushWorld(t)
		w.outcomes["bob"] = push.Later
		id := w.ann.keep("news")
		w.run(time.Second)
		clear(w.outcomes)
		for seat, k := range w.seats[:restarts] {
			k.skew = []time.Duration{2 * time.Hour, 2 * time.Hour, 0}[seat]
			k.start()
		}
		w.pushedWithin(20*time.Second, id)
	}
}

func TestARefilledKeeperPushesNothingThatBothSiblingsFindOld(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	id := w.pushedWithin(time.Second, w.ann.keep("old news"))
	for _, k := range w.seats {
		k.skew = 2 * time.Hour
		k.start()
	}
	for _, k := range w.seats {
		w.run(20 * time.Second)
		k.wipe()
	}
	w.expect(id)
}

func TestClocksThatWereSetBeforeARestartLoseNoPush(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.outcomes["bob"] = push.Later
	id := w.ann.keep("news")
	w.run(time.Second)
	for _, k := range w.seats {
		k.skew = 2 * time.Hour
	}
	w.run(2 * time.Second)
	w.bob.phone.Wake(w.now)
	w.bob.keep("so that they notice")
	w.bob.phone.Sleep(w.now)
	w.run(time.Second)
	clear(w.outcomes)
	for _, k := range w.seats {
		k.start()
	}
	w.pushedWithin(20*time.Second, id)
}
