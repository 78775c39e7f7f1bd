package engine

import (
	"cmp"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// While the fleet is down, a phone carries a busy channel. The seats return far behind that stream. A bundle that one packed then
// would lie far under the stream's top, and every member would stall until it had fetched that bundle from an overloaded seat.

// longestRejoin bounds the wait of the deposits, since an overloaded seat may never catch up, and neighbours may lie about their tops.
const longestRejoin = 20 * time.Second

// rejoins reports whether a seat is catching up with a stream that no seat carries, and so is to pack nothing yet.
func (c *Channel) rejoins(now mono.Time) bool {
	if c.phase() == phaseLive || c.seatOf(c.carrier) >= 0 || !c.linksToPhones() {
		c.rejoinedAt = 0
		return false
	}
	c.rejoinedAt = cmp.Or(c.rejoinedAt, now)
	return now.Sub(c.rejoinedAt) < longestRejoin
}
