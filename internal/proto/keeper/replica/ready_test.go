package replica

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
)

// A hears only C, which then loses its folder. The board goes by a lease that it has read up to 0.1 s ago.
func TestALeaseEndsEarlyOnlyWithAChangeOfItsCount(t *testing.T) {
	w, a, b, c := trio(t)
	w.run(time.Second)
	w.sever(a, b, true)
	w.sever(b, c, true)
	w.run(lease + time.Second)
	until, count := a.seats.InformedUntil()[fleet.ShardOf(room)], a.seats.LeasesCut()
	if !a.seats.Informed(w.now, room) {
		t.Fatal("one whole sibling does not inform it")
	}
	c.disk = emptyDisk()
	c.start()
	for w.now < until && a.seats.Informed(w.now, room) {
		w.run(10 * time.Millisecond)
	}
	if w.now >= until || a.seats.LeasesCut() == count {
		t.Errorf("the lease has ended %v early, and the count has gone from %d to %d", until.Sub(w.now), count, a.seats.LeasesCut())
	}
}
