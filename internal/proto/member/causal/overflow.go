package causal

import (
	"cmp"

	"kestrel.example/skein/internal/format/wire"
)

// A backlog that waits at a gap may be larger than the buffer, which then drops its highest bundles. To fetch those again is in vain
// for as long as the rest still waits. So the graph notes their heights, until something that filled it has moved.
//
// That goes only for what keepers have sent. A neighbour could otherwise keep any heights from being fetched.

// roomyShare is how empty the buffer must become for that.
const roomyShare = 0.7

// overflow is one such spell.
type overflow struct {
	// The dropped bundles have heights from droppedFrom to droppedTo. The first is 0 between two spells.
	droppedFrom, droppedTo uint64
	// spell counts the spells that have begun.
	spell uint32
}

// DroppedFrom returns the height from which keepers' bundles have found no room, and would find none now. It returns 0 if there is none.
func (g *Graph) DroppedFrom() uint64 { return g.droppedFrom }

// Overflows reports whether id may be one of them.
func (g *Graph) Overflows(id wire.ID) bool {
	return g.droppedFrom > 0 && g.droppedFrom <= id.Height && id.Height <= g.droppedTo
}

// Demand returns how much of Room the buffer would take. If a full one asked only for what it has, the node would seem to have room to
// spare, and the dropped bundles would be fetched again.
func (g *Graph) Demand() int64 {
	if g.droppedFrom > 0 {
		return Room
	}
	return g.Used()
}

// noteRoom follows each change of the buffer's load or limit. With none of the keepers' bundles left, nothing would show when their gap closes.
func (b *buffer) noteRoom() {
	if b.all.load() < roomyShare*b.limit || len(b.accounts[0].parked) == 0 {
		b.droppedFrom = 0
	}
}

func (g *Graph) noteEviction(victim *parked) {
	if victim.Source != Own {
		return
	}
	if g.droppedFrom == 0 {
		g.spell, g.droppedTo = g.spell+1, 0
	}
	height := victim.ID.Height
	g.droppedFrom, g.droppedTo = min(cmp.Or(g.droppedFrom, height), height), max(g.droppedTo, height)
	g.noteRoom()
}

// noteRelease takes each parked bundle that is delivered. Those that were dropped may have waited for the same as one from before the spell.
func (g *Graph) noteRelease(p *parked) {
	if p.spell != g.spell {
		g.droppedFrom = 0
	}
}
