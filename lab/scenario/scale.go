package scenario

import (
	"math"
	"slices"
)

// Scale returns the scenario with its number of participants multiplied by factor. A table of many
// channels gets fewer channels of the same size; a table of few gets smaller ones, at the same rate.
func (s *Scenario) Scale(factor float64) *Scenario {
	times := func(n int, factor float64) int { return max(min(n, 1), int(math.Round(float64(n)*factor))) }
	scaled := *s
	scaled.Participants = times(s.Participants, factor)
	scaled.Channels, scaled.Faults = slices.Clone(s.Channels), slices.Clone(s.Faults)
	for i := range scaled.Channels {
		c, sizeFactor := &scaled.Channels[i], factor
		if c.Count > 1 && float64(c.Count)*factor >= 1 {
			c.Count, sizeFactor = times(c.Count, factor), 1
		}
		for _, bound := range []*int{&c.Members.Low, &c.Members.High} {
			*bound = min(max(times(*bound, sizeFactor), min(*bound, 2)), scaled.Participants)
		}
	}
	for i := range scaled.Faults {
		if f := &scaled.Faults[i]; f.Who != Introducers && f.Who != Keepers {
			f.Count = times(f.Count, factor)
		}
	}
	return &scaled
}
