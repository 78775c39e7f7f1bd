package engine

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/mesh"
)

// When a busy channel falls silent, either its stream has ended or the member has lost its line. The links take up to half a minute
// to show which, and the member would call itself synced while it missed the stream. So it pings a few neighbours until one answers.

const (
	// It begins after silentFor, pings every pingEvery, and is out of touch once it has done so for answerWithin and a round trip.
	silentFor, pingEvery, answerWithin = 1500 * time.Millisecond, 500 * time.Millisecond, time.Second
)

// silence is the state of that.
type silence struct {
	// The silence after the packet of endedAt has been explained.
	endedAt mono.Time
	// The pings began at pingedAt, unless that is 0, and the next are due at pingAt.
	pingedAt, pingAt mono.Time
}

func (c *Channel) silenceDeadline() mono.Time {
	s, at := &c.freshness.silence, c.packetAt.Add(silentFor)
	switch {
	case s.pingedAt != 0:
		return s.pingAt
	case c.hosted != nil || s.endedAt == c.packetAt || !c.election.Busy(at):
		return mono.Never
	}
	return at
}

func (c *Channel) tickSilence(now mono.Time) {
	s := &c.freshness.silence
	if s.pingedAt == 0 && now >= c.silenceDeadline() {
		s.pingedAt, s.pingAt = now, now
	}
	switch heard := func(p *mesh.Peer) bool { return p.Heard >= s.pingedAt }; {
	case s.pingedAt == 0:
	case len(c.peers()) == 0 || slices.ContainsFunc(c.peers(), heard):
		*s = silence{endedAt: c.packetAt}
	case now >= s.pingAt:
		s.pingAt = now.Add(max(pingEvery, c.lag()))
		c.group.PingSome(now)
	}
}

// outOfTouch reports whether those pings have gone unanswered.
func (c *Channel) outOfTouch(now mono.Time) bool {
	s := &c.freshness.silence
	return s.pingedAt != 0 && now.Sub(s.pingedAt) >= answerWithin+c.election.Trip()
}
