package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/impair"
)

// One of a pair sends 1.3 Mbit/s over 2, and either is frozen for 0.1 to 0.8 s about every second.
func TestShortFreezesDoNotStopAPairsStream(t *testing.T) {
	t.Parallel()
	for seed := range int64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{seed: seed, noLoss: true})
			ann, bob := s.pair()
			connect(func(p *impair.Profile) { p.Uplink, p.Delay, p.Jitter = 2*megabit, time.Millisecond, 0 }, ann, bob)
			s.wait(3 * time.Second)
			from, began := len(s.saved), s.world.now
			stream := func(least, most float64) {
				for end := s.world.now.Add(mono.Seconds(least + (most-least)*s.rng.Float64())); s.world.now < end; s.wait(beat) {
					if sent := len(s.said) - from; !ann.frozen && float64(sent) < 8*s.world.now.Sub(began).Seconds() {
						ann.post(fmt.Sprint(sent, strings.Repeat(".", 20_000)))
					}
				}
			}
			for s.world.now.Sub(began) < 22*time.Second {
				p := s.people[s.rng.IntN(2)]
				p.pause(true)
				stream(0.1, 0.8)
				p.pause(false)
				p.do(func() { p.node.Thawed(p.clock) })
				stream(0.3, 1.5)
			}
			s.allArrive(time.Minute)
			var longest time.Duration
			for i := from + 1; i < len(bob.log); i++ {
				longest = max(longest, bob.readAt[bob.log[i]].Sub(bob.readAt[bob.log[i-1]]))
			}
			s.expect(longest < 3*time.Second, "the stream stands still for under 3 s: %v", longest)
		})
	}
}
