package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/push"
)

// A phone with links has no session with the sibling, until it has something to report.
func TestASiblingThatStandsInRemindsOfNothingThatWasRead(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.refuseFirstSeat("bob", push.Result{Outcome: push.Later})
	w.seats[1].cutOff = true // Bob then follows the other two
	w.bob.phone.Wake(w.now)
	w.run(30 * time.Second) // it links
	w.seats[1].cutOff = false
	w.run(3 * time.Minute)
	id := w.ann.send("live")
	w.pushedWithin(time.Minute, id)
	w.bob.AppHasRead(w.now, w.bob.End())
	if w.run(time.Minute); len(w.reminders) > 0 || len(w.taken["bob"]) > 1 {
		t.Errorf("Bob has read it, and got the pushes %v and the reminders %v", w.taken["bob"], w.reminders)
	}
}

// A service may limit one keeper's address. Its first wait binds all three, and a second shows that waiting does not help.
func TestASiblingPushesWhereTheFirstKeeperIsAskedToWaitAgain(t *testing.T) {
	t.Parallel()
	for _, target := range []push.Target{{Endpoint: "bob"}, push.Target{Endpoint: "bob"}.OnlyMentions()} {
		w := newPushWorld(t)
		must(0, w.bob.subscribe(target.Endpoint))
		w.refuseFirstSeat(target.Endpoint, push.Result{Outcome: push.Later, Wait: time.Minute})
		mention := func() { must(w.ann.Submit(w.now, "", []byte("@bob"), []wire.Key{wire.KeyOf(w.bob.phone.key)})) }
		for range 3 {
			mention()
			w.run(19 * time.Second)
		}
		if len(w.taken[target.Endpoint]) > 0 {
			t.Errorf("%s is posted to during the first wait", target.Endpoint)
		}
		mention()
		w.within(20*time.Second, "the push to "+target.Endpoint, func() bool { return len(w.taken[target.Endpoint]) > 0 })
	}
}
