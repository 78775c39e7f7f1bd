package history

import (
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// maxAnnounced is how many parked bundles a neighbour is told of.
const maxAnnounced = 16

// Announce tells a neighbour of parked bundles that no other cites. Their cites lead to the rest. Each call draws
// afresh, so that no branch is left out for good.
func (h *History) Announce(now mono.Time, to *mesh.Peer, parked []wire.ID, random *rand.Rand) {
	heads := slices.SortedFunc(slices.Values(parked), wire.ID.Compare)
	if len(heads) > maxAnnounced {
		random.Shuffle(len(heads), func(i, j int) { heads[i], heads[j] = heads[j], heads[i] })
	}
	for _, id := range heads[:min(len(heads), maxAnnounced)] {
		h.sayHeld(now, to, id)
	}
}

// refetchedFanOut is how many neighbours hear of a trimmed bundle that was fetched again: enough for nearly every member to hear through loss.
const refetchedFanOut = 8

// AnnounceRefetched tells some neighbours of such a bundle, unless they are among its holders.
func (h *History) AnnounceRefetched(now mono.Time, id wire.ID, holders []*mesh.Peer, random *rand.Rand) {
	peers := h.member.Peers()
	for _, i := range random.Perm(len(peers))[:min(len(peers), refetchedFanOut)] {
		if !slices.Contains(holders, peers[i]) {
			h.sayHeld(now, peers[i], id)
		}
	}
}

func (h *History) sayHeld(now mono.Time, to *mesh.Peer, id wire.ID) {
	h.out.Send(now, to, pace.Terms{Class: pace.Relay, Life: time.Second}, frame.Have{Hop: frame.FarHop, ID: id}.Append(nil))
}
