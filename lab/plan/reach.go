package plan

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/impair"
	"kestrel.example/skein/lab/scenario"
)

// Marooned reports whether, at any time from since to now, faults left a member of a channel with nobody that a packet
// could reach. A phone behind a symmetric NAT can only talk to public nodes. So that is when faults have taken all of
// the channel's introducers and public members at once. Phones behind other NATs can always reach each other.
func (p *Plan) Marooned(h *History, channel, phone int, since, now mono.Time) bool {
	if p.nats[phone] != impair.Symmetric {
		return false
	}
	public := p.Introducers(channel)
	for _, member := range p.Channels[channel].Members {
		if p.nats[member] == impair.Public {
			public = append(public, int(member))
		}
	}
	allOut := func(at mono.Time) bool {
		return !slices.ContainsFunc(public, func(node int) bool { return h.Running(node, at) && !h.Under(node, scenario.Offline, at) })
	}
	// If they were all out together, they were so when the last of them was hit.
	return slices.ContainsFunc(public, func(node int) bool {
		return h.any(node, func(hit *Hit) bool { return hit.overlaps(since, now) && allOut(max(since, hit.From())) })
	})
}
