package keeper_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/unmet"
)

// heavyStream is stream at about 100 KB a second.
func (w *world) heavyStream(d time.Duration, members []member, each func()) (longest time.Duration) {
	turn := 0
	return w.stream(d, members, func() {
		turn++
		members[turn%len(members)].send(strings.Repeat("x", 1600))
		each()
	})
}

func TestMirrorsGoOnServingBesideAPackerThatCannotFeedThemAll(t *testing.T) {
	t.Parallel()
	w, seats, members := busyCrowd(t)
	serving := func() int { return len(mirrorsOf(w.keepers[fleet.Seats:], secret(1).Channel())) }
	w.heavyStream(3*time.Second, members, func() {})
	before := serving()
	seats[0].SetKeeperUplink(5) // which carries the stream to the two other seats and two mirrors
	w.heavyStream(6*time.Second, members, func() {
		if serving() < before {
			t.Fatalf("only %d of %d mirrors serve", serving(), before)
		}
	})
	if wait := w.heavyStream(2*time.Second, members, func() {}); wait > 500*time.Millisecond {
		t.Errorf("with %d mirrors a message waits for %v", before, wait)
	}
}

// Mirrors read only from seats, though their own uplinks could feed each other.
func TestMirrorsGoOnServingBesideThreeSeatsThatCannotFeedThemAll(t *testing.T) {
	t.Parallel()
	w, seats, members := busyCrowd(t)
	serving := func() int { return len(mirrorsOf(w.keepers[fleet.Seats:], secret(1).Channel())) }
	w.heavyStream(2*time.Second, members, func() {})
	before := serving()
	seats[0].SetKeeperUplink(3) // which carries the stream to the two other seats
	seats[1].SetKeeperUplink(1)
	seats[2].SetKeeperUplink(1)
	least := before
	w.heavyStream(6*time.Second, members, func() { least = min(least, serving()) })
	unmet.Bound(t, least >= before, "only %d of %d mirrors serve", least, before)
}

func TestAPhoneThatTheFleetHasNoRoomForLinksBeforeItsBacklogEnds(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.addSpares(0, 8)
	members := w.followers(16)
	sleeper, awake := members[15], members[:15]
	sleeper.phone.Sleep(w.now)
	w.heavyStream(8*time.Second, awake, func() {})
	backlog := awake[0].keep("the end of the backlog")
	sleeper.phone.Wake(w.now)
	linkedFirst := false
	w.heavyStream(6*time.Second, awake, func() { linkedFirst = linkedFirst || sleeper.linked() && !sleeper.Had(backlog) })
	if !linkedFirst || !sleeper.Had(backlog) {
		t.Errorf("it has linked during its backlog: %v, and has all of that: %v", linkedFirst, sleeper.Had(backlog))
	}
	if wait := w.heavyStream(time.Second, members, func() {}); wait > 500*time.Millisecond {
		t.Errorf("a message then waits for %v", wait)
	}
}
