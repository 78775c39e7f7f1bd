package sim

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/lab/scenario"
)

// This file has the runs whose sleepers never stay awake, and what else only they draw: keepers' quotas and retention, a fleet
// that is attached while members are away, and outages of all keepers.

// briefSettle gives a phone that is awake for a tenth of the time a few searches.
const briefSettle = 40 * time.Minute

// Keeping is the part of a Chaos that limits what keepers hold.
type Keeping struct {
	// AttachAt, unless zero, is when in the sending period one member of each channel attaches the fleet. No other does.
	AttachAt time.Duration
	// Quota, unless zero, is the size from which keepers refuse a channel's messages. The operator lifts it at LiftAt, unless that is zero.
	Quota  int64
	LiftAt time.Duration
	// RetainBytes and RetainAge are the keepers' limits.
	RetainBytes int64
	RetainAge   time.Duration
}

// brief follows the drawing of the fleet.
func (d dice) brief(s *scenario.Scenario, chaos *Chaos) {
	longest := d.span(3*time.Second, 6*time.Second)
	s.Settle, s.Sleep = briefSettle, scenario.Sleep{
		Share: min(1, d.scale(0.5, 2)), LookEvery: d.span(8*time.Second, time.Minute), ColdShare: sometimes(d, 0.7, min(1, 1.5*d.Float64())),
		AwakeFor: scenario.Range[time.Duration]{Low: longest / 2, High: longest}, Brief: true,
	}
	chaos.Leaves, chaos.Exodus, chaos.Goodbyes = 0, false, false
	k := &chaos.Keeping
	k.AttachAt = sometimes(d, 0.3, d.span(s.Duration/10, s.Duration))
	switch d.IntN(6) {
	case 0:
		k.Quota, k.LiftAt = int64(d.scale(2e4, 2e5)), sometimes(d, 0.6, d.span(s.Duration/2, 3*s.Duration))
	case 1:
		k.RetainBytes = int64(d.scale(2e3, 1e5))
	case 2:
		k.RetainAge = d.span(s.Duration/10, s.Duration)
	}
	if d.chance(0.4) {
		s.Faults = append(s.Faults, scenario.Fault{
			Kind: scenario.Offline, Who: scenario.Keepers, Count: s.Keepers, At: d.span(s.Duration/20, s.Duration/2), For: upTo(d.span(s.Duration/2, 2*s.Duration)),
		})
	}
	if chaos.Damage == 0 && d.chance(0.3) {
		s.Faults = append(s.Faults, d.destruction(s)...)
		chaos.GivesUp, chaos.GiveUpAfter = d.Float64(), d.span(100*time.Millisecond, time.Minute)
	}
}

// attaches reports whether the app attaches the fleet to a channel that has none.
func (m *member) attaches(s *seat) bool {
	at := m.run.chaos.AttachAt
	if at == 0 {
		return true
	}
	return m.run.attacher(s.room) == m.index && m.clock >= m.run.scenario.Start().Add(at)
}

// attacher returns the one member that attaches the fleet, where not all do. Brief sleepers need keepers, so theirs is one that remains.
func (r *run) attacher(room *room) int {
	first := slices.IndexFunc(room.members, func(phone int32) bool { return !r.scenario.Sleep.Brief || r.schedule.Remains(int(phone)) })
	return int(room.members[max(first, 0)])
}

// planAttach has a running app attach at that time. One that is down does so when it starts.
func (c *chaos) planAttach() {
	m := c.m
	var attach func(now mono.Time)
	attach = func(now mono.Time) {
		if m.frozen {
			m.at(now.Add(time.Second), attach)
		} else if m.node != nil {
			for i := range m.seats {
				m.attachFleet(&m.seats[i])
			}
			m.settle()
		}
	}
	hadTask := true
	if c.AttachAt > 0 {
		m.at(m.run.scenario.Start().Add(c.AttachAt), func(now mono.Time) {
			hadTask = m.attachesUnkept()
			attach(now)
		})
	}
	if m.run.scenario.Sleep.Brief {
		// A call may have waited since before the pass died, or the member whose task it was may have vanished before it called.
		m.at(m.run.scenario.End().Add(briefSettle/4), func(now mono.Time) {
			if m.run.fleet.passIsDead() || !hadTask && m.attachesUnkept() {
				attach(now)
			}
		})
	}
}

// attachesUnkept reports whether it is the app's task to attach the fleet to a channel that no keeper has had.
func (m *member) attachesUnkept() bool {
	for i := range m.seats {
		if s := &m.seats[i]; m.run.plan.Kept(s.index) && !m.run.fleet.rooms[s.id].reached && m.attaches(s) {
			return true
		}
	}
	return false
}

// passIsDead reports whether every keeper that the apps' pass names has moved or been replaced. No protocol can find the fleet by it.
func (f *keeperFleet) passIsDead() bool {
	return !slices.ContainsFunc(f.pass.List.Keepers, func(k fleet.Keeper) bool { return slices.Contains(f.list.Keepers, k) })
}

// passForAttach returns the apps' pass. Only if that is dead has the operator given them a new one, and only to an app that could not
// have attached the fleet in time: that is done late, no keeper has had the channel, or the one moderator's calls were cut short.
func (f *keeperFleet) passForAttach(channel wire.ChannelID) fleet.Pass {
	pass, chaos := f.pass, f.run.chaos
	if (chaos.AttachAt > 0 || f.run.scenario.Sleep.Brief && (!f.rooms[channel].reached || chaos.OwnerAttaches)) && f.passIsDead() {
		pass.List = f.list
	}
	return pass
}

// searchesUnreported is waitsUnreported for a process that has been ended since its visit.
func (s *seat) searchesUnreported() bool {
	waits := s.channel.Settings().Waits
	return len(s.channel.Status().Missing) == 0 && slices.ContainsFunc(waits.Denied, func(id wire.ID) bool { return !s.channel.Had(id) })
}
