package keeper_test

import (
	"testing"
	"time"
)

func TestAResumeIsOwedItsPushesAfterAFastClockIsCorrected(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.bob.pause(true)
	w.bob.phone.cutOff, w.bob.phone.skew = true, 2*time.Minute
	w.bob.pause(false)
	id := w.ann.keep("news")
	w.run(30 * time.Second)
	w.bob.phone.skew = 0
	bob := w.bob.reopened()
	bob.phone.Sleep(w.now)
	bob.phone.cutOff = false
	bob.Wake(w.now)
	w.run(200 * time.Millisecond)
	bob.phone.Sleep(w.now)
	w.pushedWithin(30*time.Second, id)
}
