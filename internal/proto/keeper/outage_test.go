package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/session"
)

func (w *world) killFleet() {
	for _, k := range w.keepers {
		k.Node = nil
	}
}

func (w *world) restartFleet() {
	for _, k := range w.keepers {
		k.start()
		k.SetKeeperUplink(100)
	}
	w.takeAllForLarge()
}

func (w *world) isKeeper(p packet) (from, to bool) {
	for _, k := range w.keepers {
		from, to = from || p.from == k.addr, to || p.to == k.addr
	}
	return from, to
}

// The keepers answer calls and say that they have room, but their feed brings nothing.
func TestMembersKeepTheMeshUntilAFleetThatHasReturnedDelivers(t *testing.T) {
	t.Parallel()
	w, _, members := busyCrowd(t)
	w.killFleet()
	w.stream(5*time.Second, members, nil)
	w.drop(func(p packet) bool {
		from, to := w.isKeeper(p)
		return from && !to && session.Owns(p.data) && len(p.data) > 500
	})
	w.restartFleet()
	long := func() { members[0].send(strings.Repeat("x", 500)) }
	if wait := w.stream(14*time.Second, members, long); wait > time.Second {
		t.Errorf("a message takes %v", wait)
	}

	w.hold = nil
	for end := w.now.Add(time.Minute); slices.ContainsFunc(members, member.linked); {
		if wait := w.stream(2*time.Second, members, nil); wait > time.Second || w.now > end {
			t.Fatalf("once the feed works, a message takes %v, or some members stay in the mesh", wait)
		}
	}
}
