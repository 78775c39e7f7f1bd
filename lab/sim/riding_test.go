package sim

import (
	"slices"
	"testing"
	"time"
)

func TestSmallSidesBranchReachesACrowdWithoutBeingFetched(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 110})
	people := s.gather(110)
	s.chatter(busyRate, people...)
	s.wait(4 * time.Second)
	few := except(people, crewOf(people)...)[:11]
	many := except(people, few...)
	s.cut(few...)
	s.wait(15 * time.Second)

	fetched := make([]uint64, len(many))
	for i, p := range many {
		fetched[i] = p.status().Counters.Repaired
	}
	s.heal()
	s.wait(8 * time.Second)
	s.hush()
	s.allArrive(10 * time.Second)
	for i, p := range many {
		fetched[i] = p.status().Counters.Repaired - fetched[i]
	}
	slices.Sort(fetched)
	t.Log(fetched)
	s.expect(fetched[len(many)/2] < 40, "of about 150 messages, the median member fetched %d bundles", fetched[len(many)/2])
}

// Members leave a small side's branch to the carrier. So they lack nothing that they know of, and say that they hold it.
func TestBranchThatRidesIsNotCitedBeforeItHasRidden(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 110, seed: 5})
	people := s.gather(110)
	s.chatter(3*busyRate, people...)
	s.wait(4 * time.Second)
	few := except(people, crewOf(people)...)[:11]
	s.cut(few...)
	s.wait(12 * time.Second)
	s.heal()
	s.wait(8 * time.Second)

	var waits []time.Duration
	for _, p := range except(people, few...) {
		waits = append(waits, p.slowestWait(few...))
	}
	slices.Sort(waits)
	s.expect(waits[len(waits)/2] < time.Second, "the median member of the larger side waited up to %v", waits[len(waits)/2])
}
