package engine

import (
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/progress"
	"kestrel.example/skein/internal/proto/member/throttle"
)

// A carrier holds its stream to what phones can relay, but keepers pack all that is deposited. So the mesh of a kept channel
// can be offered more than it carries. Its members then read the feed, and keep their links.

// A log's growth is measured over growthMemory, and a flood is remembered for floodMemory.
const growthMemory, floodMemory = time.Second, 2 * time.Second

// meshLimit notices that the log grows faster than a carrier's stream may.
type meshLimit struct {
	growth       flow.Meter
	floodedUntil mono.Time
}

func (m *meshLimit) delivered(now mono.Time, b *wire.Bundle) {
	if m.growth.Add(now, growthMemory, float64(len(b.Raw))); m.growth.Rate(now, growthMemory) > throttle.Limit.Rate {
		m.floodedUntil = now.Add(floodMemory)
	}
}

// mayLeanOnKeepers reports whether a member of a busy mesh may read the feed beside its links. Those of a large channel are too many
// to do that, and ask for room instead.
func (c *Channel) mayLeanOnKeepers(now mono.Time) bool {
	return c.meshed() && !(*visited)(c).Large() && c.client.Afforded(false) && (c.election.Working(now) || c.client.Streams())
}

// waitsForRelays reports whether a gap holds the stream up for longer than a repair should take. One read of the feed fills it,
// and shows whether a flood has begun.
func (c *Channel) waitsForRelays(now mono.Time) bool {
	return c.mayLeanOnKeepers(now) && c.graph.HoldsBack(now.Add(-progress.Silence))
}

// followsFlood reports whether the member leaves a flood to its keepers. It then neither takes nor relays the mesh's stream, which
// would fill the uplink that its own messages need.
func (c *Channel) followsFlood(now mono.Time) bool {
	return now < c.meshLimit.floodedUntil && c.client != nil && c.mayLeanOnKeepers(now) && c.client.Deposits() && !c.client.Idle()
}
