package keeper_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

// Bob is in the mesh, and reads the keepers' feed in place of asking his neighbours. The ban ends that feed.
func TestAMemberThatIsFedWhenItsFleetIsBannedGetsTheRestFromNeighbours(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob := w.neighbour()
	bob.phone.Sleep(w.now)
	var last wire.ID
	for range 100 {
		last = w.mod.keep(strings.Repeat("x", 10_000))
	}
	w.mod.phone.SetMetered(w.now, true) // so it is no helper
	for _, k := range w.keepers {
		k.SetKeeperUplink(0.5)
	}
	bob.phone.Wake(w.now)
	bob.Stay(w.now)
	if w.run(2 * time.Second); bob.Had(last) || len(bob.Status().Neighbours) == 0 {
		t.Fatalf("Bob is not behind in the mesh: %+v", bob.Status())
	}
	w.setRole(w.list.Fleet, record.None)
	w.within(time.Minute, "the backlog", func() bool { return bob.Had(last) })
}
