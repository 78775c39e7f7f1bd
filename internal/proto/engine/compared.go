package engine

import "kestrel.example/skein/internal/format/record"

// These two follow a call of Sync in an owned channel. Unlike its end they need no messages, and they leave out the joins.

// RecordsCompared reports whether the member has compared its records since that call: with two keepers', or with all its
// neighbours' if the channel had no keepers.
func (c *Channel) RecordsCompared(t Ticket) bool {
	if t.AskedKeepers() && c.client != nil {
		return c.client.RecordsCompared(t.keepers)
	}
	return c.owned.RecordSync().Synced(record.OfJoins)
}

// RecordsComparedWithOne reports whether the member has the records of at least one neighbour.
func (c *Channel) RecordsComparedWithOne() bool { return c.owned.RecordSync().HeardSinceAsk() }
