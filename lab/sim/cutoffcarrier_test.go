package sim

import (
	"testing"
	"time"
)

// Members keep about a second of a busy channel. Its carrier is cut off once it has packed the message of an author that lags,
// and then writes. The others get the author's message through the next carrier, and forget even the IDs of that time.
func TestCarrierThatWasCutOffIsHeardAtOnceByMembersWithShortMemories(t *testing.T) {
	for name, plot := range map[string]struct {
		lag time.Duration
		// meetsOne has it link to one member only. That one's receipt lets it trim what the others have yet to look at.
		meetsOne bool
	}{
		"it meets one member":                  {300 * time.Millisecond, true},
		"it has trimmed what the author cites": {3500 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := wired(t, 0, 200*time.Microsecond)
			s.invite.RetainBytes, s.invite.RetainAge = 100_000, 5*time.Second
			people := s.gather(5)
			s.chatter(600, people...)
			s.wait(8 * time.Second)
			carrier := s.soleCarrier(people)
			slow, readers := except(people, carrier)[0], except(people, carrier)[1:]
			s.chatter(600, readers...)
			s.wait(time.Second)

			s.reaches = func(_, to int) bool { return to != slow.index }
			s.wait(plot.lag)
			s.reaches = func(from, to int) bool { return to != slow.index && from != carrier.index }
			old := slow.say("cites an older bundle")
			carrier.hears(time.Second, old)
			s.wait(200 * time.Millisecond)
			s.cut(carrier)
			s.reaches = nil
			said := carrier.say("written alone")
			readers[0].hears(10*time.Second, old)
			slow.kill()
			s.wait(35 * time.Second)
			s.hush()
			s.wait(8 * time.Second)

			s.reaches = func(from, to int) bool {
				return !plot.meetsOne || from != carrier.index && to != carrier.index || from == readers[0].index || to == readers[0].index
			}
			s.heal()
			s.within(45*time.Second, "it has a neighbour", func() bool { return len(carrier.status().Neighbours) > 0 })
			s.within(10*time.Second, "all have its message, and no gap", func() bool {
				return every(readers, func(p *person) bool { return p.has(said) && len(p.gaps) == 0 })
			})
		})
	}
}
