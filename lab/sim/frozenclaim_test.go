package sim

import (
	"testing"
	"time"
)

// A member that thaws reads the claims that came while it was frozen, whose holder has gone since.
func TestMissingIsReportedInTimeAmongMembersThatKeepFreezing(t *testing.T) {
	t.Parallel()
	for seed := range int64(3) {
		s := newStory(t, setting{seed: seed, phones: 30})
		people := s.gather(30)
		ann, awake, nappers := people[5], people[:5], people[6:]
		ann.say("hello")
		s.allArrive(time.Minute)
		s.blackhole(except(people, ann)...)
		id := ann.say("lost")
		s.wait(time.Second)
		ann.say("follows")
		s.wait(10 * time.Second)
		ann.kill()
		for range 75 {
			for _, p := range nappers {
				if p.frozen && s.rng.IntN(12) == 0 || !p.frozen && s.rng.IntN(6) == 0 {
					p.pause(!p.frozen)
				}
			}
			s.wait(time.Second)
		}
		s.expect(every(awake, func(p *person) bool { return p.missing[id] }), "all who stayed awake have reported it")
	}
}
