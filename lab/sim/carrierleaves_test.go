package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// The last bundles of a carrier may never get out. Their messages then come in another carrier's.
func TestCarrierThatLeavesAndJoinsAgainWaitsForNoBundleOfItsOwn(t *testing.T) {
	t.Parallel()
	for seed := int64(108); seed < 120; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newStory(t, setting{seed: seed})
			people := s.gather(4)
			s.chatter(100, people...)
			s.wait(5 * time.Second)
			carrier := s.soleCarrier(people)
			others := except(people, carrier)
			s.chatter(100, others...)
			s.within(time.Minute, "its outbox is empty", func() bool { return carrier.status().Outbox == 0 })
			s.wait(time.Second)
			if seed%2 == 0 {
				carrier.quit()
			} else {
				s.cut(carrier)
				s.expect(carrier.discard() == nil, "it discards the channel")
				s.heal()
			}
			read := slices.Clone(carrier.log)
			s.hush()
			carrier.invite.FromNow = seed%3 == 0
			carrier.comeBack()
			back := carrier.sayWhenFree(searchTime, "back")
			for _, p := range others {
				p.hears(time.Minute, append(read, back)...)
				after := p.log[slices.Index(p.log, back):]
				s.expect(!slices.ContainsFunc(after, func(id wire.ID) bool { return slices.Contains(read, id) }), "the message follows all that it had read")
			}
		})
	}
}
