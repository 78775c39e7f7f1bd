package neighbour

import (
	"math/rand/v2"

	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/pace"
)

// Cargo says how many bytes of one bundle, plain or coded, a packet holds.
type Cargo = pace.Cargo

// Counters count what a channel has done since its node started.
type Counters struct {
	// Bundles delivered, and those that this member published.
	Delivered, Published uint64
	// Bundles that came only after a request.
	Repaired uint64
	// Requests sent, and the bytes of pieces sent in answer to others'.
	Requests, RepairBytes, HistoryBytes uint64
	// Bytes of new bundles and of summaries sent.
	SpreadBytes, SummaryBytes uint64
	// Messages handed to a crew, and those that their author had to publish after all.
	Handed, Fallbacks uint64
	// Rosters heard of or issued.
	Rosters uint64
	// Parked bundles dropped for want of room. They are fetched again.
	Evicted uint64
	// Frames and bundles that were malformed or badly signed.
	Rejected uint64
	// Requests and hints ignored because a link was over its quota.
	OverQuota uint64
	// Messages turned away for now, because their author was over its limit.
	Throttled uint64
	// Saved messages that were lost before confirmation, because both copies on disk were damaged.
	OutboxLost uint64
}

// Port is what the channels of one node share while it handles one input: the time, the randomness
// and the packet being filled.
type Port struct {
	Now    mono.Time
	Rand   *rand.Rand
	Codec  wire.Codec
	Cutter piece.Cutter
	// Metered says that the member should relay as little as it can.
	Metered bool

	scratch []byte
	// apart keeps the next frame out of the packet of the one before.
	apart bool
}

// Scratch returns an empty buffer to encode one frame in. It is valid until the next call.
func (p *Port) Scratch() []byte {
	if p.scratch == nil {
		p.scratch = make([]byte, 0, mesh.MaxPayload)
	}
	return p.scratch
}

// Flush keeps the next frame out of the packet of the one before.
func (p *Port) Flush() { p.apart = true }
