package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/unmet"
	"kestrel.example/skein/lab/impair"
)

// uploadOf returns the mean bits a second that each group of people sends over a time.
func (s *story) uploadOf(lasts time.Duration, groups ...[]*person) []float64 {
	rates := make([]float64, len(groups))
	count := func(sign float64) {
		for i, group := range groups {
			for _, p := range group {
				rates[i] += sign * 8 * float64(p.uploaded) / lasts.Seconds() / float64(len(group))
			}
		}
	}
	count(-1)
	s.wait(lasts)
	count(1)
	return rates
}

func TestMeteredPhonesUploadAFractionAndWaitNoLonger(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ rate, share float64 }{"stream": {200, 0.1}, "conversation": {8, 0.6}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wait := firstAndMedianOf(func(seed int64) time.Duration {
				s := newStory(t, setting{phones: 40, seed: seed})
				people := s.gather(40)
				others, metered := people[:32], people[32:]
				for _, p := range metered {
					p.do(func() { p.node.SetMetered(p.clock, true) })
				}
				s.chatter(c.rate, others...)
				s.wait(8 * time.Second)

				from := len(s.saved)
				rates := s.uploadOf(5*time.Second, others, metered)
				s.hush()
				s.allArrive(5 * time.Second)
				wait := s.waitP99(from, metered...)
				t.Logf("others send %.0f bit/s, and the metered %.0f; their p99 is %v", rates[0], rates[1], wait)
				s.expect(rates[1] < c.share*rates[0], "the metered send %.0f bit/s, and others %.0f", rates[1], rates[0])
				return wait
			})
			if wait >= 600*time.Millisecond {
				t.Errorf("the metered wait longer than others do: %v", wait)
			}
		})
	}
}

func TestStrongPhonesRelayAndWeakOnesRetire(t *testing.T) {
	t.Parallel()
	share, worst := figuresOf(func(seed int64) float64 {
		s := newStory(t, setting{phones: 120, seed: seed})
		people := s.gather(120)
		strong, weak := people[:80], people[80:]
		connect(func(p *impair.Profile) { p.Uplink = 1.5 * megabit }, weak...)
		s.chatter(100, people...)
		s.wait(12 * time.Second)
		rates := s.uploadOf(2*time.Second, strong, weak)
		s.hush()
		s.allArrive(5 * time.Second)
		t.Logf("the strong send %.0f bit/s, and the weak %.0f", rates[0], rates[1])
		return rates[1] / rates[0]
	})
	if share >= 1.0/3 {
		t.Errorf("the weak send %.2f of what the strong do", share)
	}
	unmet.Bound(t, worst < 1.0/3, "on the worst seed the weak send %.2f of what the strong do, want under a third", worst)
}
