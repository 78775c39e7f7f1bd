package membership

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
)

// elders is how many neighbours are asked when the member list has grown.
const elders = 2

// reviewGrowth asks the neighbours that have been on the member list for longest who has left. A member that sleeps through
// farewells would otherwise fill its member list with leavers, and a crowd is never undone.
func (k *Tracker) reviewGrowth(now mono.Time) {
	staying, peers := len(k.Members)-k.count(hasLeft), k.member.Peers()
	if k.fewest = min(k.fewest, staying); staying < max(k.fewest+reviewStep, frame.MaxNames/2) || k.missed < reviewStep {
		return
	}
	asked := 0
	for _, e := range k.Members {
		if at := slices.IndexFunc(peers, func(p *mesh.Peer) bool { return idOf(p) == e.ID }); at >= 0 && asked < elders {
			k.ask(now, k.neighbours.At(peers[at]))
			k.fewest, asked = staying, asked+1
		}
	}
}
