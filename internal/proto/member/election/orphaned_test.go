package election_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

// newOrphan returns a member whose crew is the seats 1, 7 and 8. It has just lost them, and their last bundles still come.
func newOrphan() *member {
	m := newMember(500)
	m.Seat = func(k wire.Key) int { return slices.Index([]wire.Key{key(1), key(7), key(8)}, k) }
	m.hear(roster(5, 5, 1, 7, 8))
	m.stream(2*time.Second, map[int]int{1: 2})
	m.SetOrphaned(m.now, true)
	return m
}

func TestAnOrphanStandsOnceANeighbourHasLostTheSeatsToo(t *testing.T) {
	m := newOrphan()
	m.hidden = true
	notice := &frame.Notice{Mark: m.Roster().Mark(), Hops: frame.MaxHops}
	m.Notice(m.now, m.peers[1], notice)
	m.run(time.Second)
	m.follows(t, 1, "it may be the only one that has lost the seats")

	notice.Stalled = true
	m.Notice(m.now, m.peers[1], notice)
	m.run(400 * time.Millisecond)
	m.follows(t, 2, "the seats are gone, and that is its first neighbour with none")
}

func TestAnOrphanTakesANewRosterAtOnce(t *testing.T) {
	m := newOrphan()
	m.hear(roster(6, 6, 3))
	m.follows(t, 3, "the seats are gone")
}
