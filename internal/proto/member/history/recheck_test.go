package history_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
)

// belowAMissingID has a member with a limit call one ID missing, and so long afterwards meet a trimmed one above it.
func belowAMissingID(t *testing.T, later time.Duration) (*play, *actor) {
	p, a := newPlay(t, at(5), frame.NeverHad)
	a.consents = true
	p.decide(a)
	p.run(later, nil)
	a.waits = at(5, 9)
	a.Watch(p.now)
	return p, a
}

// The neighbour has given both up meanwhile. What is parked behind the lower may be an ancestor of the higher.
func TestMissingIDIsSearchedForAgainBeforeAHigherOneIsGivenUp(t *testing.T) {
	for later := 10 * time.Minute; later < 20*time.Minute; later += 97 * time.Second {
		p, a := belowAMissingID(t, later)
		p.actors[1].stance = frame.Forgot
		p.run(time.Minute, nil)
		p.same("given up", a.givenUp(), at(5, 9))
	}
}

func TestIDThatStaysMissingDelaysAHigherGapByOneShortSearch(t *testing.T) {
	p, a := belowAMissingID(t, 20*time.Minute)
	p.actors[1].stances = map[uint64]frame.Stance{9: frame.Forgot}
	if took := p.run(time.Minute, func() bool { return len(a.SkipMarkers) > 0 }); took > 45*time.Second {
		t.Errorf("it took %v", took)
	}
	p.same("given up", a.givenUp(), at(9))
	p.same("missing", a.MissingIDs(), at(5))
}

func TestDeferredGapsWhoseSearchesWereLostAreSearchedForTogether(t *testing.T) {
	var heights []uint64
	for height := range uint64(60) {
		heights = append(heights, 5+height)
	}
	p, a := newPlay(t, at(heights...), frame.Forgot)
	a.consents, p.actors[1].holds = true, at(5)
	p.run(55*time.Second, nil)
	a.LostTouch(p.now)
	p.actors[1].holds = nil
	p.run(2*time.Minute, nil)
	p.same("given up", a.givenUp(), at(heights...))
}
