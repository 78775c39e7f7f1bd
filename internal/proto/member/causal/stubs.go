package causal

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// Other members may have given up a message that this one still misses. All that a carrier then packs follows that message, and
// stays parked here, although Unpack delivers most of the messages inside. Such bundles would fill the buffer, and push out those that
// have news. So they shrink to stubs, which only say that the bundle is known and what it waits for.

// stubShare is how full the buffer must be for that. A stub's bundle has to be fetched again if its wait ever ends.
const stubShare = 0.5

func (p *parked) isStub() bool { return p.raw == nil }

// WantsStubs reports whether MakeStubs is due.
func (g *Graph) WantsStubs() bool { return g.all.load() > stubShare*g.limit }

// MakeStubs shrinks the waiting, packed bundles whose messages have all been delivered and synced.
func (g *Graph) MakeStubs(synced func(wire.ID) bool) {
	isNews := func(id wire.ID) bool { return !synced(id) }
	for _, id := range ascending(g.parked) {
		if p := g.parked[id]; p.lacks > 0 && len(p.Messages) > 0 && !slices.ContainsFunc(p.Messages, isNews) {
			g.charge(p, -1)
			p.Contents, p.raw, p.messages = &wire.Contents{ID: id, Low: id.Height}, nil, 0
			g.charge(p, 1)
		}
	}
}

// dropStubs has a stub whose wait has ended fetched again, with all the stubs behind it. One at a time, each would take a round trip.
func (g *Graph) dropStubs(first *parked) {
	stubs := append(slices.DeleteFunc(g.behind(first.ID), func(p *parked) bool { return !p.isStub() }), first)
	for _, p := range stubs {
		g.drop(p)
	}
	for _, p := range stubs {
		if g.Awaits(p.ID) {
			g.Opened = append(g.Opened, g.Waiter(p.ID))
		}
	}
}
