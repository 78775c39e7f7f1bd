package keeper_test

import (
	"testing"
	"time"
)

// Keepers cannot tell a reinstalled app from a second device, whose calls must not end the first one's pushes.
// So only UnsubscribeAll ends those of a lost folder.
func TestOnlyUnsubscribeAllEndsTheSubscriptionOfALostFolder(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		call  func(member)
		posts int
	}{
		"left":                           {member.quit, 1},
		"set an empty endpoint":          {func(m member) { must(0, m.subscribe("")) }, 1},
		"called UnsubscribeAll":          {func(m member) { must(0, m.unsubscribeAll()) }, 0},
		"called UnsubscribeAll and left": {func(m member) { must(0, m.unsubscribeAll()); m.quit() }, 0},
	} {
		w := newPushWorld(t)
		w.bob.phone.Node = nil
		c.call(w.tablet())
		w.ann.keep("news")
		if w.run(5 * time.Second); w.posts != c.posts {
			t.Errorf("after a reinstalled app has %s, its old endpoint gets %d pushes, want %d", name, w.posts, c.posts)
		}
	}
}
