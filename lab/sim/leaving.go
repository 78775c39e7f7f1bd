package sim

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
)

// This file has apps that leave their channel and join it again. To the judge, an app that has left has nothing,
// so a message that it gets meanwhile makes no confirmation true. If the node still has the channel when the app
// returns, the app goes on from where it left. Otherwise it starts from nothing.

const (
	// leaveSpread is how far apart the apps leave: close enough for them to be sending to each other still.
	leaveSpread = 2 * time.Second
	// longestAway is how long after the sending period an app may stay away.
	longestAway = 30 * time.Second
	// leaveAgain is how long an app waits before it tries again to leave or to return.
	leaveAgain = 50 * time.Millisecond
)

// absence is the time for which an app means to be out of its channel.
type absence struct {
	from, until mono.Time
	retrying    bool
}

// planAbsence draws whether and when the app leaves. The judge sets a whole app back, so it must have one channel.
func (c *chaos) planAbsence() {
	if c.Leaves == 0 || len(c.m.seats) != 1 || c.rng.Float64() >= c.Leaves {
		return
	}
	s := c.m.run.scenario
	from := s.Start().Add(c.LeaveAt + time.Duration(c.rng.Float64()*c.rng.Float64()*float64(leaveSpread)))
	until := from.Add(time.Duration(c.rng.Float64() * c.rng.Float64() * float64(s.End().Add(longestAway).Sub(from))))
	if c.Exodus {
		until = until.Add(exodusTime)
		c.m.at(c.exodusEnds(), func(now mono.Time) { c.m.run.conform(c.m.host, now) })
	}
	c.absence = absence{from: from, until: until}
	c.m.at(from, func(mono.Time) { c.comeOrGo() })
	c.m.at(until, func(mono.Time) { c.comeOrGo() })
}

// comeOrGo makes the app leave or return if it is time to, and tries until it has.
func (c *chaos) comeOrGo() {
	if c == nil || c.absence.until == 0 || c.absence.retrying || c.missesExodus() {
		return
	}
	m, s, a := c.m, &c.m.seats[0], &c.absence
	a.retrying = true
	m.world.last(m.host, func() error { // after the judge has been told all that happened before
		a.retrying = false
		now := max(m.stepAt, m.world.now)
		if away := a.from <= now && now < a.until; away == s.left || m.node == nil {
			return nil
		}
		// The core must be free. Otherwise a backup that is due sooner than its clock would hold the change already.
		m.clock = max(m.clock, now)
		if m.clock == now && !m.frozen && m.commit == nil {
			m.stepAt = now
			if s.left {
				m.rejoin(s)
			} else {
				m.leave(s)
			}
			if m.node != nil {
				m.settle()
			}
		}
		a.retrying = true
		m.at(m.clock.Add(leaveAgain), func(mono.Time) {
			a.retrying = false
			c.comeOrGo()
		})
		return nil
	})
}

func (m *member) leave(s *seat) {
	m.peek(s, m.clock)
	s.mayBeDeleted = true
	m.stopListening(s)
	s.channel.Depart(m.mono())
	if m.run.trace != nil {
		m.trace(s, "leaves")
	}
	s.left, s.leftAt, s.syncing = true, m.stepAt, nil
	m.recorder.SetBack(s.leftAt.Add(time.Microsecond), judge.Wiped)
	m.clock = m.clock.Add(time.Microsecond)
}

func (m *member) rejoin(s *seat) {
	if err := m.takeSeat(s); err != nil {
		m.run.complain(m.host, "join", err)
		return
	}
	m.settle()
	m.chaos.retryAtStart(s.missed)
	s.missed = nil
}

// keepLeaving follows a start while the app is away. A crash may have cut its call of Leave short.
func (m *member) keepLeaving(s *seat) error {
	if s.channel = m.node.Channel(s.id); s.channel == nil || s.channel.Settings().Departing {
		return nil
	}
	s.channel.Depart(m.mono())
	return nil
}

// noteDeleted follows the app's finding that its node has deleted a channel that it left. A node may do that
// only once all that it has saved is confirmed, so the judge is told that it is.
func (m *member) noteDeleted(s *seat) {
	for _, unacked := range m.unacked {
		if unacked.returned {
			m.confirmed(unacked)
		}
	}
	left := s.left
	m.unacked = nil
	s.setProgress(progress{left: left, leftAt: judge.Wiped})
	if s.lost = byRejoin; m.settingsFor(s.room).FromNow {
		s.lost = byRejoinFromNow
	}
	if !left {
		m.recorder.SetBack(m.clock, judge.Wiped)
	}
}

// noteReturn follows a join by an app that had left.
func (m *member) noteReturn(s *seat) {
	if m.run.trace != nil {
		m.trace(s, "returns")
	}
	m.recorder.SetBack(m.stepAt, s.leftAt)
	for _, seq := range s.whileAway {
		m.recorder.Stored(m.stepAt, s.index, seq)
	}
	s.left, s.returnedAt, s.whileAway = false, m.stepAt, nil
}

// linkTime is how long a member that returns to a channel gets to link, and to answer the searches that stand.
const linkTime = 5 * time.Second

// wasAway reports whether the app has been out of a channel within linkTime of a time, or has lately slept. That excuses others from finding
// what its node holds.
func (m *member) wasAway(channel wire.ChannelID, now mono.Time) bool {
	s := m.seat(channel)
	return s.isOutcast(m, now) || m.sleeper.sleptSince(now.Add(-plan.FaultMemory)) || m.chaos.sleepsOn(now) || m.chaos.sleepsOn(now.Add(-linkTime)) || s.left || s.returnedAt != 0 && now.Sub(s.returnedAt) < linkTime
}

// keepsAndStays is keeps for a member that has not left the channel.
func (m *member) keepsAndStays(channel wire.ChannelID, id wire.ID) bool {
	return !m.seat(channel).left && m.keeps(channel, id)
}
