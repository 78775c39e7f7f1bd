package sim

import (
	"time"

	"kestrel.example/skein/lab/scenario"
)

// helpers has sleepers miss more of the first channel than its keepers can send.
func (d dice) helpers(s *scenario.Scenario, chaos *Chaos) {
	const largest = 30_000
	chaos.KeeperMbit, chaos.Leaves, chaos.Exodus = d.scale(0.05, 1), 0, false
	s.Sleep = scenario.Sleep{
		Share: d.scale(0.3, 0.8), LookEvery: d.span(s.Duration/3, 2*s.Duration),
		AwakeFor: upTo(d.span(2*time.Second, 10*time.Second)), ColdShare: d.Float64(),
	}
	c := &s.Channels[0]
	c.AuthorSkew = 3 // those who write often would never sleep for long
	messages := c.Rate.High * s.Duration.Seconds()
	for _, burst := range c.Bursts {
		messages += c.Rate.High * burst.Factor * burst.For.Seconds()
	}
	c.SizeMedian = min(max(int(d.scale(500e3, 3e6)/messages), c.SizeMedian), largest)
	c.SizeP99, c.SizeMax = max(c.SizeP99, 3*c.SizeMedian/2), max(c.SizeMax, 2*c.SizeMedian)
}
