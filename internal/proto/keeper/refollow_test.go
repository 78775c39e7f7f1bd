package keeper_test

import (
	"testing"
	"time"
)

// The keepers' count of the members has reached the size from which they follow, and this member's own has not.
func TestAFollowerWhoseOwnCountIsLowGoesBackToTheFeed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.addSpares(5, 2*followerMbit)
	bob := w.followers(4)[1]
	bob.phone.SetFollowFrom(100)
	bob.Stay(w.now)
	w.within(5*time.Second, "his links", bob.linked)
	w.within(time.Minute, "their end", func() bool { return !bob.linked() })
}
