package mesh

import (
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/mono"
)

// A trunk is a relay that serves only its siblings, and has many. A phone in the crew seeds trunks if it can. Few
// members are trunks, but most relays have one as a sibling, so a walk for one starts at a relay of its colour.

// rarestTrunkSearch is the longest time between such walks, in a channel that may have no trunks.
const rarestTrunkSearch = 20 * time.Second

type trunkSearch struct {
	dueAt mono.Time
	// rounds counts those since the group came to lack so many.
	rounds, lacking uint8
}

// Trunk reports whether the neighbour is one.
func (p *Peer) Trunk() bool { return p.demand == Busy }

func (g *Group) tickTrunks(now mono.Time) {
	s := &g.trunkSearch
	if g.demand != Carrier || !g.wishes.Tiered || g.wishes.Seeds > 0 || !g.due(now, s.dueAt) {
		return
	}
	var trunks [Colours]int
	for _, p := range g.peers {
		if p.Trunk() && g.dependable(now, p) {
			trunks[p.Colour]++
		}
	}
	var lacking uint8
	for colour, count := range trunks {
		for range g.shapeFor(Carrier).perColour - count {
			lacking++
			if via := g.pick(func(p *Peer) bool { return p.Colour == colour && p.Relays && g.dependable(now, p) }); via != nil {
				w := walk{nonce: g.node.rng.Uint32(), origin: g.contact(), demand: Carrier, colours: 1 << colour, want: trunkRelay}
				g.step(now, via, w.encode())
			}
		}
	}
	if s.rounds = min(s.rounds+1, 64); lacking != s.lacking || lacking == 0 {
		s.rounds, s.lacking = 0, lacking
	}
	s.dueAt = now.Add(backoff.Doubled(2*g.node.atPace(searchRound), int(s.rounds)/2, rarestTrunkSearch))
	g.wake(s.dueAt)
}

// MakeTrunk makes a trunk of a neighbour that NewPeer has returned.
func MakeTrunk(p *Peer) { p.demand = Busy }
