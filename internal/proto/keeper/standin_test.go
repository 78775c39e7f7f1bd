package keeper_test

import (
	"testing"
	"time"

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
