package front

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/session"
)

// A front that is behind takes one hello of each kind for so many packets that it reads. Resumptions are the cheaper kind.
const packetsPerResumption, packetsPerHandshake = 16, 64

// helloShares chooses the hellos that a front takes while it is behind. If it took none, their phones would only send more.
// Each kind has its own share, so that a crowd of one kind does not shut out the other.
type helloShares struct {
	// packets counts all that the front has read while it was behind.
	packets        uint64
	resuming, full helloShare
}

type helloShare struct {
	// takenAt is the count of packets at the last hello that was taken.
	takenAt uint64
	// refusedAt is the time of the first refusal since then, or zero.
	refusedAt mono.Time
}

// take reports whether a hello may pass. One also passes after longWait of refusals, since a front may be behind with few packets.
func (h *helloShares) take(now mono.Time, hello []byte) bool {
	share, price := &h.full, uint64(packetsPerHandshake)
	if session.IsResumingHello(hello) {
		share, price = &h.resuming, packetsPerResumption
	}
	if share.refusedAt == 0 {
		share.refusedAt = now
	}
	if h.packets-share.takenAt < price && now.Sub(share.refusedAt) < longWait {
		return false
	}
	*share = helloShare{takenAt: h.packets}
	return true
}
