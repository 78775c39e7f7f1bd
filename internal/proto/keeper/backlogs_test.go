package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/visit"
)

// sleeperWithBacklog returns a follower that is asleep and lacks 200 KB up to last, and the mirrors that it prefers to the seats.
// Nobody can help it, since the other members are metered.
func sleeperWithBacklog(t *testing.T) (w *world, sleeper member, choices []*node, last wire.ID) {
	w = newWorld(t)
	spares, members := w.addSpares(12, 4), w.followers(12)
	for _, m := range members {
		m.phone.SetMetered(w.now, true)
	}
	mirrors := mirrorsOf(spares, secret(1).Channel())
	for _, m := range members[1:] {
		if ranked := m.ranksBeforeSeats(mirrors); len(ranked) > len(choices) {
			sleeper, choices = m, ranked
		}
	}
	if len(choices) < 5 {
		t.Fatalf("no member ranks more than %d of %d mirrors before the seats", len(choices), len(mirrors))
	}
	sleeper.phone.Sleep(w.now)
	for range 50 {
		last = members[0].keep(strings.Repeat("x", 4000))
		w.run(300 * time.Millisecond)
	}
	w.run(3 * time.Second)
	return w, sleeper, sleeper.ranksBeforeSeats(mirrorsOf(spares, secret(1).Channel())), last
}

// ranksBeforeSeats returns the mirrors that a member prefers to the two seats which do not pack, best first.
func (m member) ranksBeforeSeats(mirrors []*node) (ranked []*node) {
	w, key := m.phone.w, m.phone.Key()
	seats, keepers := w.list.Seats(secret(1).Channel()), slices.Clone(w.list.Keepers)
	visit.SortByAffinity(keepers, key[:])
	for _, k := range keepers {
		if slices.Contains(seats[1:], k) {
			break
		}
		if n := w.keepers[w.list.Index(k.Key)]; slices.Contains(mirrors, n) {
			ranked = append(ranked, n)
		}
	}
	return ranked
}

// swamp has some keepers refuse long reads for a while.
func (w *world) swamp(d time.Duration, keepers []*node) {
	const every = 50 * time.Millisecond
	for range d / every {
		for _, k := range keepers {
			k.Waited(w.now, 600*time.Millisecond)
		}
		w.run(every)
	}
}

func TestAReaderThatThreeMirrorsRefuseSparesTheSeatsAndLaterAsksAFourth(t *testing.T) {
	t.Parallel()
	w, sleeper, choices, last := sleeperWithBacklog(t)
	w.swamp(100*time.Millisecond, choices[:3])
	sleeper.phone.Wake(w.now)
	if w.swamp(10*time.Second, choices[:3]); sleeper.Had(last) {
		t.Error("it has read its backlog from a seat")
	}
	if w.swamp(15*time.Second, choices[:3]); !sleeper.Had(last) {
		t.Error("it still waits for the same three")
	}
}

func TestAReaderThatWaitsForBusyMirrorsDoesNotLink(t *testing.T) {
	t.Parallel()
	w, sleeper, choices, last := sleeperWithBacklog(t)
	w.swamp(100*time.Millisecond, choices)
	sleeper.phone.Wake(w.now)
	for range 28 {
		if w.swamp(time.Second, choices); sleeper.linked() || sleeper.Had(last) {
			t.Fatalf("it has linked: %v, and has its backlog: %v", sleeper.linked(), sleeper.Had(last))
		}
	}
	w.reaches(10*time.Second, last, sleeper)
}
