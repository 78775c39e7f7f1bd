package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/unmet"
)

// Members from now take Bob's message for history, and name it to nobody. No later message follows it, so only a link to Bob
// could bring it to Ann, and nothing makes her seek one.
func TestSideBranchReachesAMemberWhoseNeighboursAreAllFromNow(t *testing.T) {
	t.Parallel()
	const seeds, crowd = 6, 40
	unreached := 0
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
		s.wait(30 * time.Minute)
		if !ann.has(low) {
			unreached++
			s.expect(ann.status().Synced && len(ann.status().Missing) == 0, "she is told of nothing")
			ann.hears(time.Minute, bob.say("any new message of his brings it"), low)
		}
	}
	unmet.Bound(t, unreached == 0, "after half an hour Ann lacks the message on %d of %d seeds", unreached, seeds)
}
