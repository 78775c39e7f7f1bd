package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/unmet"
)

// Keepers cannot tell a reinstalled app from a second device, so each of these calls is right for only one of them.
func TestANewFolderEndsOnlyTheSubscriptionOfALostOne(t *testing.T) {
	w := newPushWorld(t)
	must(0, w.tablet().subscribe(""))
	w.ann.keep("news")
	w.run(5 * time.Second)
	unmet.Bound(t, w.posts > 0, "after a second device's first call, with no endpoint, the first gets %d pushes, want 1", w.posts)

	w = newPushWorld(t)
	w.bob.phone.Node = nil
	w.tablet().quit()
	w.ann.keep("news")
	w.run(5 * time.Second)
	unmet.Bound(t, w.posts == 0, "after a reinstalled app has left, its old endpoint gets %d pushes, want none", w.posts)
}
