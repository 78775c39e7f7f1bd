package engine

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/member/progress"
)

// While the fleet is down, a phone carries a busy channel. The seats return far behind that stream. A bundle that one packed then
// would lie far under the stream's top, and every member would stall until it had fetched that bundle from an overloaded seat.

// longestRejoin bounds the wait of the deposits, since an overloaded seat may never catch up, and neighbours may lie about their tops.
const longestRejoin = 20 * time.Second

// trailsPhones reports whether a seat is catching up with a stream that a phone carries. One that has been packing all along has
// the stream itself, and what it lacks is a branch, such as an outbox. What it has packed just after its start does not count.
func (c *Channel) trailsPhones(now mono.Time) bool {
	if c.hosted == nil {
		return false
	}
	phoneCarries := c.election.Roster().Staffed() && c.election.Working(now) && c.seatOf(c.carrier) < 0
	packs := c.chain.At > max(c.expectsUntil, now.Add(-progress.Stubborn))
	return phoneCarries && !packs && c.phase() != phaseLive
}

// rejoins reports whether the seat is to pack nothing yet for that reason. That is only after a restart, since authors that
// return to a healthy fleet with long outboxes may elect a carrier too.
func (c *Channel) rejoins(now mono.Time) bool { return now < c.rejoinsUntil && c.trailsPhones(now) }
