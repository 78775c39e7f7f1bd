package engine

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/pace"
)

// In a busy channel a keeper hands its visitors' messages to the crew, and logs them when they come back in a bundle.
// Spread alone, each would cost every member a flood, and stand in the log as low as its sleeping author had got.

// maxPassedOn is how many messages of one deposit go that way.
const maxPassedOn = 8

func (v *visited) TakeDeposit(from wire.Key, raws [][]byte, patient bool, done func(now mono.Time, handed bool)) {
	c := (*Channel)(v)
	c.verify(raws, func(now mono.Time, bundles []*wire.Bundle) {
		handed := patient && c.handToCrew(from, bundles)
		for i := 0; i < len(bundles) && !handed; i++ {
			c.arrivedByVisit(from, bundles[i])
		}
		done(now, handed)
	})
}

// handToCrew sends one copy, since the other two keepers do the same. It reports whether it has.
func (c *Channel) handToCrew(from wire.Key, messages []*wire.Bundle) bool {
	now, e := c.now(), c.election
	if len(messages) == 0 || len(messages) > maxPassedOn || !e.Roster().Staffed() || !e.Busy(now) || !e.Working(now) || c.cutting {
		return false
	}
	for i, b := range messages {
		unmet := func(id wire.ID) bool { return !c.store.Has(id) && (i == 0 || id != messages[i-1].ID) }
		if !b.Solo() || b.Publisher != from || len(b.Raw) > frame.MaxHanded || slices.ContainsFunc(b.Cites, unmet) || c.authors.Over(now, b) || !c.owned.accepts(b, nil) {
			return false
		}
	}
	for _, b := range messages {
		c.authors.Charge(now, b)
	}
	for _, to := range c.owned.trusted(e.Routes())[:2] { // the carrier and its standby
		for _, b := range messages {
			if to.Self && c.pool != nil {
				e.Handed(now, 0)
				c.pool.Take(now, to, b, e.Trip())
			}
			for i := 0; i < frame.Fragments(len(b.Raw)) && !to.Self; i++ {
				to.Send(now, c.queue, pace.Terms{Class: pace.Publish, Life: 2 * e.Trip()}, frame.HandOf(b, i, frame.Progress{Top: c.top()}).Append(nil))
			}
		}
	}
	return true
}
