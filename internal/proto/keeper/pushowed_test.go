package keeper_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/push"
)

// refusing is a gateway as one keeper sees it, at which some endpoints fail.
type refusing struct {
	*gateway
	endpoint string
	result   push.Result
}

func (g refusing) Post(p push.Push) push.Result {
	if p.Endpoint == g.endpoint {
		return g.result
	}
	return g.gateway.Post(p)
}

func (w pushWorld) refuseFirstSeat(endpoint string, result push.Result) {
	w.world.gateway = refusing{w.gateway, endpoint, result}
	w.restart(0)
	w.run(30 * time.Second)
}

func TestASiblingPushesOnlyToTheDeviceThatTheFirstKeeperCannotReach(t *testing.T) {
	t.Parallel()
	for _, result := range []push.Result{{Outcome: push.Later}, {Outcome: push.Later, Wait: time.Second}, {Outcome: push.Unanswered}, {Outcome: push.Refused}} {
		w := newPushWorld(t)
		cat := w.attached(1)
		must(0, cat.subscribe("cat"))
		cat.phone.Sleep(w.now)
		w.refuseFirstSeat("bob", result)
		w.pushedWithin(7*time.Second, w.ann.keep("news"))
		if w.run(10 * time.Second); len(w.taken["cat"]) != 1 {
			t.Errorf("Cat, whose service works, has got %v", w.taken["cat"])
		}
		for range 5 {
			w.pushedWithin(4*time.Second, w.ann.keep("more"))
		}
	}
}

func TestASiblingPushesWhatASlowSubscriptionIsOwed(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	must(0, w.bob.subscribe(""))
	w.refuseFirstSeat("bob", push.Result{Outcome: push.Later})
	w.bob.phone.cutOff = true
	w.bob.Subscribe(w.now, push.Target{Endpoint: "bob"}, func(error) {})
	w.run(time.Second)
	id := w.ann.keep("news")
	w.run(10 * time.Second)
	w.bob.phone.cutOff = false
	w.pushedWithin(30*time.Second, id)
}

func TestASiblingPushesMentionsBesideAKeeperThatIsRefused(t *testing.T) {
	t.Parallel()
	w := newMentionWorld(t)
	w.refuseFirstSeat(bobsMentions, push.Result{Outcome: push.Refused})
	first := w.mentionBob()
	for range 3 {
		w.run(5 * time.Second)
		w.mentionBob()
	}
	if !slices.Contains(w.taken[bobsMentions], first) {
		t.Error("the first mention has not been pushed after 15 s")
	}
}

func TestAMentionDoesNotWaitForTheSubscribersUnsentMessages(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	must(0, w.bob.subscribe(""))
	for range 30 {
		w.bob.send("unsent")
		w.run(step)
	}
	must(0, w.bob.subscribeToMentions("bob"))
	id := w.mentionBob()
	w.within(3*time.Second, "the push", func() bool { return slices.Contains(w.taken[bobsMentions], id) })
}

func TestAnOlderCopyThatSubscribesAgainIsStillOwedItsMentions(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	must(0, w.bob.subscribe(""))
	w.run(time.Second)
	older := w.bob.phone.disk.Clone()
	must(0, w.bob.subscribeToMentions("bob"))
	w.outcomes[bobsMentions], w.wait = push.Later, 20*time.Second
	id := w.mentionBob()
	w.run(time.Second)
	w.bob.phone.disk = older
	bob := w.bob.restart()
	w.within(10*time.Second, "the mention", func() bool { return bob.Holds(id) })
	must(0, bob.subscribeToMentions("bob"))
	delete(w.outcomes, bobsMentions)
	w.expectMentions(id)
}

func TestASlowSubscriptionIsOwedWhatWasKeptMeanwhile(t *testing.T) {
	t.Parallel()
	for _, waits := range []bool{true, false} {
		w := newPushWorld(t)
		must(0, w.bob.subscribe(""))
		w.bob.phone.cutOff = true
		result := errors.ErrUnsupported
		stop := w.bob.Subscribe(w.now, push.Target{Endpoint: "bob"}, func(err error) { result = err })
		w.run(time.Second)
		id := w.ann.keep("news")
		if w.run(30 * time.Second); !waits {
			stop()
		}
		w.run(time.Minute)
		w.bob.phone.cutOff = false
		if w.pushedWithin(time.Minute, id); waits && result != nil {
			w.within(time.Minute, "the call's end", func() bool { return result == nil })
		}
	}
}

func TestASlowSubscriptionIsOwedItsPushesWhateverThePhonesClockSays(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{20 * time.Second, 2 * time.Minute, -2 * time.Minute} {
		for _, target := range []push.Target{{Endpoint: "bob"}, push.Target{Endpoint: "bob"}.OnlyMentions()} {
			w := newPushWorld(t)
			must(0, w.bob.subscribe(""))
			old := must(w.ann.Submit(w.now, "", []byte("@bob, earlier"), []wire.Key{wire.KeyOf(w.bob.phone.key)}))
			w.run(10 * time.Second)
			w.bob.phone.cutOff, w.bob.phone.skew = true, skew
			w.bob.Subscribe(w.now, target, func(error) {})
			w.run(time.Second)
			sent := must(w.ann.Submit(w.now, "", []byte("@bob"), []wire.Key{wire.KeyOf(w.bob.phone.key)}))
			w.run(20 * time.Second)
			w.bob.phone.cutOff = false
			if w.run(time.Minute); !slices.Contains(w.taken[target.Endpoint], sent.ID) || slices.Contains(w.taken[target.Endpoint], old.ID) {
				t.Errorf("with a clock that is off by %v, %s got %v, and is owed only %v", skew, target.Endpoint, w.taken[target.Endpoint], sent.ID)
			}
		}
	}
}

func TestASlowSubscriptionIsOwedItsPushesBesideAnotherDeviceOfItsKey(t *testing.T) {
	t.Parallel()
	for _, target := range []push.Target{{Endpoint: "bob"}, push.Target{Endpoint: "bob"}.OnlyMentions()} {
		w := newPushWorld(t)
		must(0, w.bob.subscribe(""))
		tablet := w.tablet()
		w.bob.phone.cutOff = true
		w.bob.Subscribe(w.now, target, func(error) {})
		w.run(time.Second)
		sent := must(w.ann.Submit(w.now, "", []byte("@bob"), []wire.Key{wire.KeyOf(w.bob.phone.key)}))
		w.run(5 * time.Second)
		must(0, tablet.subscribe("tablet"))
		w.run(5 * time.Second)
		w.bob.phone.cutOff = false
		w.within(time.Minute, "the push", func() bool { return slices.Contains(w.taken[target.Endpoint], sent.ID) })
	}
}

func TestAMessageThatALinkedPhoneHasReadIsNotPushed(t *testing.T) {
	t.Parallel()
	for _, sessionless := range []bool{false, true} {
		w := newPushWorld(t)
		w.seats[0].cutOff = sessionless // Bob then watches another keeper
		w.bob.phone.Wake(w.now)
		w.run(30 * time.Second) // it links
		w.seats[0].cutOff = false
		w.run(3 * time.Minute)
		for range 4 {
			w.hold = func(p packet) bool { return !sessionless && p.to == w.seats[0].addr && p.from != w.bob.phone.addr }
			id := w.ann.send("live")
			w.within(time.Second, "the message", func() bool { return w.bob.Holds(id) && w.bob.SparesPush(w.bob.End()) })
			w.bob.AppHasRead(w.now, w.bob.End())
			w.run(50 * time.Millisecond)
			w.hold = nil
			w.run(3 * time.Second)
		}
		w.bob.phone.Sleep(w.now)
		// A keeper that Bob does not watch pushes at once, which may be before his report.
		if w.run(time.Minute); len(w.reminders) > 0 || len(w.taken["bob"]) > 0 && !sessionless {
			t.Errorf("with no session: %v, Bob has read all, and got the pushes %v and the reminders %v", sessionless, w.taken["bob"], w.reminders)
		}
	}
}

func TestAMessageThatWasReadIsNotPushedByTheKeeperThatTakesOver(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.bob.phone.Wake(w.now)
	w.run(15 * time.Second) // it ends its first join
	w.bob.phone.Sleep(w.now)
	w.bob.phone.Wake(w.now)
	w.run(time.Second)
	id := w.ann.keep("live")
	w.within(time.Second, "the message", func() bool { return w.bob.Holds(id) })
	w.bob.AppHasRead(w.now, w.bob.End())
	w.run(3 * time.Second)
	w.bob.phone.Sleep(w.now)
	w.seats[0].Node = nil
	w.expect()
}

func TestASleeperDoesNotGoOnSubscribingToAPausedChannel(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.bob.SetPaused(w.now, true)
	w.run(5 * time.Second)
	w.hold = func(p packet) bool { return p.from == w.bob.phone.addr }
	stop := w.bob.Subscribe(w.now, push.Target{Endpoint: "new"}, func(error) {})
	w.run(5 * time.Second)
	stop()
	w.run(time.Minute)
	sent := len(w.held)
	if w.run(time.Minute); len(w.held) > sent {
		t.Errorf("the sleeper has sent %d packets in its second minute", len(w.held)-sent)
	}
}

// marking notes for each push whether it is one that the device can do without.
type marking struct {
	*gateway
	again *[]bool
}

func (g marking) Post(p push.Push) push.Result {
	*g.again = append(*g.again, !p.First)
	return g.gateway.Post(p)
}

func TestOnlyTheFirstPushOfAChannelOrAMentionIsOneThatMustArrive(t *testing.T) {
	t.Parallel()
	for mentions, want := range map[bool][]bool{false: {false, true}, true: {false, false}} {
		w, again := newPushWorld(t), []bool(nil)
		if mentions {
			must(0, w.bob.subscribeToMentions("bob"))
		}
		w.world.gateway = marking{w.gateway, &again}
		w.restart(0)
		w.run(30 * time.Second)
		for range 2 {
			w.mentionBob()
			w.run(5 * time.Second)
		}
		if w.run(20 * time.Second); len(again) < 3 || !slices.Equal(again[:2], want) || !again[len(again)-1] {
			t.Errorf("with mentions only: %v, the pushes are repeats: %v, want %v and then a reminder", mentions, again, want)
		}
	}
}
