package sim

import (
	"testing"
	"time"
)

// Stripes are dealt here, and a member gets at once only those that went to its neighbours.
func TestMeteredPhonesInASmallChannelWaitNoLongerThanOthers(t *testing.T) {
	t.Parallel()
	longer := medianOf(func(seed int64) time.Duration {
		s := newStory(t, setting{phones: 14, seed: seed, noLoss: true})
		others := s.gather(9)
		for range 5 {
			p := s.join()
			p.do(func() { p.node.SetMetered(p.clock, true) })
		}
		metered := s.people[len(others):]
		s.chatter(30, s.people...)
		s.wait(8 * time.Second)

		from := len(s.saved)
		rates := s.uploadOf(15*time.Second, others, metered)
		s.hush()
		s.allArrive(5 * time.Second)
		s.expect(rates[1] < rates[0]/4, "the metered send %.0f bit/s, and others %.0f", rates[1], rates[0])
		return s.waitP99(from, metered...) - s.waitP99(from, others...)
	})
	if t.Logf("their p99 is %v longer", longer); longer > 50*time.Millisecond {
		t.Fail()
	}
}
