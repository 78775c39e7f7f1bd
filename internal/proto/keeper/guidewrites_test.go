package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/feed/rpc"
)

func TestAFollowerStoresMirrorsThatComeOneByOneInOneWrite(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	spares := w.addSpares(5, 4*followerMbit)
	ann := w.followers(2)[0]
	w.run(time.Minute)
	stored := func() int { return len(rpc.ParseGuide(ann.Settings().Fleet.Guide).Servers.Of(w.list)) }
	first, seen := stored(), map[int]bool{}
	for range 32 {
		w.invited(1).phone.SetFollowFrom(1)
		w.run(time.Second)
		seen[stored()] = true
	}
	w.run(10 * time.Second)
	mirrors := len(mirrorsOf(spares, ann.ID()))
	if delete(seen, first); len(seen) > 1 || mirrors < len(spares) {
		t.Errorf("while %d mirrors came, it stored guides with so many servers: %v", mirrors, seen)
	}
	// With so many mirrors, phones do not read from the seat that packs.
	if w.sleep(ann); stored() != len(w.keepers)-1 {
		t.Errorf("asleep, it knows of %d servers", stored())
	}
}
