package sim

import (
	"testing"
	"time"
)

// Members from now take Bob's message for history. No later message follows it, and Ann may have no other neighbours.
func TestMembersFromNowNameASideBranchThatTheyHaveSkipped(t *testing.T) {
	t.Parallel()
	const seeds, crowd = 6, 40
	for seed := range int64(seeds) {
		s := newStory(t, setting{seed: seed, phones: crowd + 3})
		ann, cat := s.pair()
		for range 5 {
			cat.hears(time.Minute, ann.say("news"))
		}
		s.allArrive(time.Minute)
		ann.kill()
		bob := s.newcomer()
		s.cut(bob)
		bob.restart()
		low := bob.say("written apart")
		s.heal()
		s.within(time.Minute, "it is confirmed", func() bool { return bob.status().Outbox == 0 && len(bob.log) == 6 })
		cat.kill()
		for range crowd {
			s.joinFromNow()
		}
		bob.kill()
		s.wait(2 * time.Hour)
		bob.restart()
		s.wait(10 * time.Minute)
		ann.restart()
		ann.hears(5*time.Minute, low)
	}
}
