package reconcile

import "kestrel.example/skein/internal/base/mono"

// Calls follows the rounds that the app's calls of Sync wait for. The zero value has none.
type Calls struct {
	// asked is the last such round, and judged the last whose end Redo has seen.
	asked, judged Ticket
	// outdated is true if one has ended while the member was not up to date. Redone is the last that was run for that.
	outdated bool
	redone   Ticket
}

// Begin returns the round for a new call.
func (c *Calls) Begin(now mono.Time, s *Syncer) Ticket {
	c.asked = s.Demand(now)
	return c.asked
}

// Ended reports whether that round has, and any that was run in its place.
func (c *Calls) Ended(s *Syncer, t Ticket) bool {
	return s.Vouched() >= max(t, c.redone) && !c.outdated
}

// Outdated reports whether calls wait for the member to be up to date again.
func (c *Calls) Outdated() bool { return c.outdated }

// Redo runs another round for calls that something has held up after theirs. It may have done so for long,
// and the neighbours may be others by now.
func (c *Calls) Redo(now mono.Time, s *Syncer, upToDate func() bool) {
	ended := c.judged < min(c.asked, s.Vouched())
	c.judged = s.Vouched()
	switch {
	case !ended && !c.outdated:
	case !upToDate():
		c.outdated = true
	case c.outdated:
		c.redone, c.outdated = c.Begin(now, s), false
	}
}
