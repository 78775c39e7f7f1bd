package sim

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

// This file draws members that go with a word: those that say goodbye and return, and all but one leaving for good.

const (
	// goodbyeLead is how long before it goes offline an app puts its node to sleep, so that the goodbyes get out.
	goodbyeLead = time.Millisecond
	// acquaintance is how long phones run before an exodus, so that the one that stays has had a link.
	acquaintance = 8 * time.Second
	// exodusTime is how long the others get to hand their logs on and delete them, before that one is back.
	exodusTime = 20 * time.Second
)

// naps draws phones that sleep and wake again and again.
func (d dice) naps(s *scenario.Scenario) scenario.Fault {
	return scenario.Fault{
		Kind: scenario.Offline, At: time.Duration(d.Int64N(int64(s.Duration) / 2)), Until: s.Duration,
		Every: d.span(s.Duration/10, s.Duration/2), For: upTo(d.span(s.Duration/20, s.Duration)), Count: 1 + d.IntN(s.Participants),
	}
}

// exodus has all leave while one phone is offline, in a run where nothing else may destroy a message.
func (d dice) exodus(s *scenario.Scenario, chaos *Chaos) {
	trims := slices.ContainsFunc(s.Channels, func(c scenario.Channels) bool { return c.RetainShare > 0 })
	from := max(acquaintance-s.Warmup, time.Duration(d.Int64N(int64(s.Duration)/2)))
	if trims || len(s.Channels) > 1 || s.Introducers == 0 || chaos.Damage > 0 || from >= s.Duration ||
		hasFault(s, scenario.Wipe, scenario.Rollback, scenario.Vanish) {
		return
	}
	// They leave after the sending period, since a leaver with unconfirmed messages would keep everything in any case.
	chaos.Exodus, chaos.Goodbyes, chaos.Leaves, chaos.LeaveAt = true, true, 1, s.Duration+d.span(time.Second, exodusTime)
	away := scenario.Range[time.Duration]{Low: s.Duration, High: s.Duration}
	s.Faults = append(s.Faults, scenario.Fault{Kind: scenario.Offline, At: from, For: away, Count: 1})
}

// planGoodbye has the app put its node to sleep just before the phone goes offline.
func (c *chaos) planGoodbye(hit plan.Hit) {
	m := c.m
	if !c.Goodbyes || m.sleeper != nil || hit.Kind != scenario.Offline {
		return
	}
	m.at(max(m.world.now, hit.At.Add(-goodbyeLead)), func(mono.Time) {
		if m.node != nil && !m.frozen && !c.asleep {
			c.asleep = true
			m.node.Sleep(m.mono())
			m.settle()
		}
	})
}

// offlineAtEnd reports whether a phone that was there from the start is offline when the sending period ends.
// A later one may never have met anybody.
func offlineAtEnd(m *member) bool {
	r := m.run
	return r.schedule.Running(m.index, r.scenario.Start()-1) && r.schedule.Under(m.index, scenario.Offline, r.scenario.End()-1)
}

// missesExodus reports whether the phone stays: it is offline at the end, or none is, since other faults had them all.
func (c *chaos) missesExodus() bool {
	return c.Exodus && (offlineAtEnd(c.m) || !slices.ContainsFunc(c.m.run.members, offlineAtEnd))
}

// exodusEnds returns when those that stay wake.
func (c *chaos) exodusEnds() mono.Time { return c.m.run.scenario.Start().Add(c.LeaveAt + exodusTime) }

// sleepsOn reports whether the phone is still asleep, although faults end with the sending period.
func (c *chaos) sleepsOn(now mono.Time) bool {
	return c != nil && c.Exodus && now >= c.m.run.scenario.End() && now < c.exodusEnds() && offlineAtEnd(c.m)
}
