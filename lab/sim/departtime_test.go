package sim

import (
	"slices"
	"testing"
	"time"
)

// The addresses take six frames. Only the heir needs them all, and it gets them together.
func TestDepartureFromALongRollTakesFewRoundTrips(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 44})
	for range 44 {
		s.join()
		s.wait(time.Second)
	}
	s.people[0].say("hello")
	s.allArrive(time.Minute)
	var took []time.Duration
	for _, p := range s.people[:8] {
		p.depart()
		took = append(took, s.within(2*time.Minute, "the copy is deleted", p.gone))
	}
	slices.Sort(took)
	s.expect(took[len(took)/2] < 700*time.Millisecond, "the departures took %v, want most under 700 ms", took)
}
