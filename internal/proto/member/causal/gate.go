package causal

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// Gate is what the records of an owned channel add to the delivery rule.
type Gate interface {
	// Unpassed returns an author in b whose pass is not held, if there is one. B waits for that.
	Unpassed(b *wire.Bundle) (wire.Key, bool)
	// Void reports whether all of b's messages are void, and their authors cut off.
	// Such a bundle is delivered like any other, but nothing is missing for its sake.
	Void(b *wire.Bundle) bool
	// Redacted returns b as it is to be delivered.
	Redacted(b *wire.Bundle) *wire.Bundle
}

// open is the Gate of a channel that has no owner.
type open struct{}

func (open) Unpassed(*wire.Bundle) (wire.Key, bool) { return wire.Key{}, false }

func (open) Void(*wire.Bundle) bool { return false }

func (open) Redacted(b *wire.Bundle) *wire.Bundle { return b }

func (g *Graph) awaitPass(p *parked, author wire.Key) {
	if g.unpassed == nil {
		g.unpassed = map[wire.Key][]*parked{}
	}
	p.author, g.unpassed[author] = &author, append(g.unpassed[author], p)
}

// Pass has the next Retry look at what waits for a pass of that author's.
func (g *Graph) Pass(author wire.Key) {
	for _, p := range g.unpassed[author] {
		p.author, g.ready = nil, append(g.ready, p)
	}
	delete(g.unpassed, author)
}

// Refuse drops all that lacks a pass of that author's, whatever else it waits for. What cites it then has a gap.
func (g *Graph) Refuse(author wire.Key) {
	for _, id := range ascending(g.parked) {
		if key, unpassed := g.Gate.Unpassed(g.parse(g.parked[id])); unpassed && key == author {
			g.drop(g.parked[id])
		}
	}
}

func (g *Graph) stopAwaitingPass(p *parked) {
	if p.author == nil {
		return
	}
	rest := slices.DeleteFunc(g.unpassed[*p.author], func(other *parked) bool { return other == p })
	if g.unpassed[*p.author] = rest; len(rest) == 0 {
		delete(g.unpassed, *p.author)
	}
}

// Rejudge asks again which parked bundles are void.
func (g *Graph) Rejudge() {
	for _, p := range g.parked {
		p.void = g.Gate.Void(g.parse(p))
	}
	g.ReviewNews()
}
