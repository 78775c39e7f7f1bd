package engine

import "kestrel.example/skein/internal/format/wire"

// firstAheadOfLog returns the oldest saved message that waits for the log to reach a preview. All later ones wait with it.
func (c *Channel) firstAheadOfLog() (id wire.ID, waits bool) {
	if !c.seen.Ahead() {
		return id, false
	}
	for b := range c.outbox.Unlogged {
		if c.seen.Awaits(b) {
			return b.ID, true
		}
	}
	return id, false
}

// awaitsPreviewed reports whether the member's messages follow a preview that the feed is about to bring. To park them meanwhile
// would start a search for it.
func (c *Channel) awaitsPreviewed() bool {
	v := c.client
	return v != nil && (c.onVisit || c.fed) && c.seen.Ahead() && v.Deposits() && !v.Stuck() && (v.Pulling() || !v.Current() && !v.Idle())
}
