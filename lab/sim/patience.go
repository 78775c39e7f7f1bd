package sim

import (
	"fmt"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/lab/scenario"
)

// This file has apps that say beforehand to give up whatever has been missing for a time. The judge takes their gaps like
// any others, so only the timing is checked here.

// patience is what a phone's app has chosen, and has seen.
type patience struct {
	// giveUpAfter is zero if the app leaves the setting off.
	giveUpAfter time.Duration
	// missingSince holds when the phone first declared each ID missing.
	missingSince map[wire.ID]mono.Time
}

// drawPatience gives the setting to half of the apps that do not give up by a call.
func (c *chaos) drawPatience() patience {
	if c.GiveUpAfter == 0 || c.givesUp || c.retryDice.IntN(2) == 0 {
		return patience{}
	}
	return patience{c.GiveUpAfter, map[wire.ID]mono.Time{}}
}

// patient returns how long the app lets an ID be missing, or zero for ever. It may be called on nil.
func (c *chaos) patient() time.Duration {
	if c == nil {
		return 0
	}
	return c.giveUpAfter
}

func (c *chaos) noteMissing(id wire.ID) {
	if c.patient() > 0 && c.missingSince[id] == 0 {
		c.missingSince[id] = c.m.stepAt
	}
}

// checkPatience follows the news that id is given up. A member that keeps everything may do that only when its time is up.
// That goes by the wall clock, and a second device may bring a part of it along.
func (c *chaos) checkPatience(s *seat, id wire.ID) {
	if c.patient() == 0 || c.missingSince[id] == 0 || !c.m.run.plan.KeepsAll(s.index, c.m.index, c.m.run.schedule.History) {
		return
	}
	c.m.reach("an ID was given up after its time")
	if waited := c.m.clock.Sub(c.missingSince[id]); waited < c.giveUpAfter && !c.SecondDevices && !hasFault(c.m.run.scenario, scenario.ClockSkew) {
		panic(fmt.Sprintf("%v was given up after %v, where the app had said %v", id, waited, c.giveUpAfter))
	}
}

// awaitsGivingUp reports whether the running node has yet to give up something by itself.
func (m *member) awaitsGivingUp(s *seat) bool {
	if m.chaos.patient() == 0 || m.node == nil || s.left {
		return false
	}
	status := s.channel.Status()
	return len(status.Missing) > 0 && len(status.Neighbours) > 0
}

// checkPatienceEnds fails a run that ends with an ID that has been missing for far longer than its app allows.
func (r *run) checkPatienceEnds() error {
	for _, m := range r.members {
		for i := range m.seats {
			overdue := func(id wire.ID) bool { return r.now.Sub(m.chaos.missingSince[id]) > drawnSettle/2 }
			if s := &m.seats[i]; m.awaitsGivingUp(s) && slices.ContainsFunc(s.channel.Status().Missing, overdue) {
				return fmt.Errorf("phone %d ends with IDs missing in channel %d, though it gives up after %v", m.index, s.index, m.chaos.giveUpAfter)
			}
		}
	}
	return nil
}
