package sim

import (
	"time"

	"kestrel.example/skein/lab/scenario"
)

// This file draws two shapes of traffic that a minute in one or two channels never has.

// sparse has the first channel's members write about every other minute, for over an hour. A pause of a minute ends an author's
// burst, so the history has more bursts than a cut can name. Some members join from now or keep little, and so need cuts.
func (d dice) sparse(s *scenario.Scenario) {
	c, rate := &s.Channels[0], float64(s.Participants)/d.span(100*time.Second, 150*time.Second).Seconds()
	c.Rate, c.AuthorSkew, c.ReplyShare = scenario.Range[float64]{Low: rate, High: rate}, 0, c.ReplyShare/4
	if d.chance(0.5) {
		c.RetainShare, c.RetainBytes = d.scale(0.2, 1), int(d.scale(1e4, 1e5))
	}
	c.FromNowShare = d.scale(0.5, 1)
	s.Faults = append(s.Faults, scenario.Fault{Kind: scenario.Join, At: d.span(s.Duration*3/4, s.Duration), Count: 1 + s.Participants/5})
}

// crowded puts every phone in a hundred more channels, most of them quiet, and on a thin line.
func (d dice) crowded(s *scenario.Scenario) {
	const channels = 100
	busiest := d.scale(2, 8) / s.Duration.Seconds()
	s.Channels[0].SizeMedian, s.Channels[0].SizeP99, s.Channels[0].SizeMax = 60, 600, 4096
	s.Channels = append(s.Channels[:1], scenario.Channels{
		Count: channels, Members: scenario.Range[int]{Low: s.Participants, High: s.Participants},
		Rate: scenario.Range[float64]{Low: busiest / 20, High: busiest}, SizeMedian: 60, SizeP99: 600, SizeMax: 4096,
	})
	thinnest := d.scale(0.064, 0.5)
	line := scenario.Range[float64]{Low: thinnest, High: 2 * thinnest}
	s.Network.UplinkMbit, s.Network.DownlinkMbit = line, line
}
