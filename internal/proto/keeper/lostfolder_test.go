package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/unmet"
)

// Keepers cannot tell a reinstalled app from a second device, whose calls must not end the first one's pushes.
func TestANewFolderEndsTheSubscriptionOfALostOne(t *testing.T) {
	for name, end := range map[string]func(member){"left": member.quit, "set an empty endpoint": func(m member) { must(0, m.subscribe("")) }} {
		w := newPushWorld(t)
		w.bob.phone.Node = nil
		end(w.tablet())
		w.ann.keep("news")
		w.run(5 * time.Second)
		unmet.Bound(t, w.posts == 0, "after a reinstalled app has %s, its old endpoint gets %d pushes, want none", name, w.posts)
	}
}
