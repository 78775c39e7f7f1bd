package sim

import (
	"testing"
	"time"
)

// Only the introducer has heard of Cat, who joins while the others are off.
func TestTheLastLeaverKeepsItsCopyForANewcomerThatOnlyTheIntroducerNames(t *testing.T) {
	t.Parallel()
	for seed := range int64(6) {
		s := newStory(t, setting{seed: seed, nat: float64(seed%2) / 2})
		ann, bob := s.pair()
		id := ann.say("last words")
		s.allArrive(time.Minute)
		ann.kill()
		bob.kill()
		cat := s.join()
		s.wait(10 * time.Second)
		cat.kill()
		s.wait(10 * time.Minute)
		ann.restart()
		bob.restart()
		s.wait(time.Duration(seed/2) * 20 * time.Second)
		s.leaveInTurn(ann, bob)
		s.wait(10 * time.Minute)
		cat.restart()
		cat.hears(2*time.Minute, id)
		s.within(time.Minute, "both have deleted their copies", func() bool { return ann.gone() && bob.gone() })
	}
}

func TestALeaverThatHasSleptAsksTheIntroducerBeforeItDeletesTheLastCopy(t *testing.T) {
	t.Parallel()
	for _, joins := range []bool{false, true} {
		s := newStory(t, setting{})
		ann, bob := s.pair()
		id := ann.say("last words")
		s.allArrive(time.Minute)
		bob.quit()
		s.wait(time.Minute)
		ann.sleep()
		s.wait(time.Minute)
		cat := s.newcomer()
		if joins {
			cat.restart()
		}
		s.wait(time.Minute)
		ann.depart()
		s.wait(time.Minute)
		if ann.wake(); joins {
			cat.hears(time.Minute, id)
		}
		s.within(10*time.Second, "she has deleted her copy", ann.gone)
	}
}
