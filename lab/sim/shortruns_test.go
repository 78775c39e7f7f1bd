package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

func TestRunsThatAreKilledWithinASecondAddUpToAConfirmation(t *testing.T) {
	t.Parallel()
	for _, life := range []time.Duration{600 * time.Millisecond, time.Second} {
		s := newStory(t, setting{noLoss: true})
		ann, bob, cay := s.trio()
		s.wait(time.Minute)
		cay.kill()
		id := ann.say("hello")
		bob.hears(time.Second, id)
		runs := 0
		for ; ann.state(id) != engine.StateConfirmed; runs++ {
			s.expect(runs < 45, "45 runs of %v are enough", life)
			ann.kill()
			s.wait(time.Second)
			ann.restart()
			s.wait(life)
		}
		s.expect(time.Duration(runs)*life >= 10*time.Second, "it has waited for 10 s, and not for %d runs of %v", runs, life)
	}
}

func TestAFreezeIsNoTimeSpentDialling(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	ann, bob, cay := s.trio()
	s.wait(time.Minute)
	cay.kill()
	id := ann.say("hello")
	bob.hears(time.Second, id)
	s.wait(time.Second)
	ann.pause(true)
	s.wait(15 * time.Second)
	ann.pause(false)
	s.throughout(8*time.Second, "one receipt does not confirm it", func() bool { return ann.state(id) == engine.StateSaved })
	s.within(5*time.Second, "it is confirmed", ann.allAre(engine.StateConfirmed, id))
}
