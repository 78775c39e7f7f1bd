package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// AskAboutCaller asks the keepers whether a key has called them since an outage. It returns nil if there are none.
func (c *Channel) AskAboutCaller(now mono.Time, key wire.Key) *rpc.CallerQuestion {
	if c.client == nil {
		return nil
	}
	c.node.now = now
	defer c.node.settle()
	c.touch()
	return c.client.AskAboutCaller(now, key)
}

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
