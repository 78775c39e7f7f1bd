package causal

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// Parked returns the parked bundle that ref names, or nil.
func (g *Graph) Parked(ref wire.ID) *wire.Bundle {
	if p := g.parked[ref]; p != nil {
		return p.bundle
	}
	return nil
}

// Enclosing returns a parked, packed bundle that holds the message ref, and that message; or nils.
func (g *Graph) Enclosing(ref wire.ID) (*wire.Bundle, *wire.Message) {
	for i := range g.accounts {
		for _, p := range g.accounts[i].parked {
			if b := p.bundle; b.ID.Height > ref.Height && b.Contents.MayHold(ref) {
				if at := slices.IndexFunc(b.Messages, func(m wire.Message) bool { return m.ID == ref }); at >= 0 {
					return b, &b.Messages[at]
				}
			}
		}
	}
	return nil, nil
}

// Awaits reports whether a parked bundle waits for id.
func (g *Graph) Awaits(id wire.ID) bool { return len(g.waiting[id]) > 0 }

// AwaitedUpTo reports whether one of at most that height does.
func (g *Graph) AwaitedUpTo(id wire.ID, height uint64) bool {
	return slices.ContainsFunc(g.waiting[id], func(p *parked) bool { return p.bundle.ID.Height <= height })
}

// Gaps returns all that parked bundles wait for, in ascending order.
func (g *Graph) Gaps() []wire.ID {
	gaps := make([]wire.ID, 0, len(g.waiting))
	for id := range g.waiting {
		gaps = append(gaps, id)
	}
	slices.SortFunc(gaps, wire.ID.Compare)
	return gaps
}

// Load returns the share of its limit that is parked.
func (g *Graph) Load() float64 { return float64(g.cost) / float64(g.limit) }

// Messages returns how many messages are parked. One may be in several bundles.
func (g *Graph) Messages() int {
	if g.messages == uncounted {
		var prefixes []uint64
		for _, p := range g.parked {
			prefixes = append(prefixes, p.bundle.Prefixes...)
		}
		slices.Sort(prefixes)
		g.messages = len(slices.Compact(prefixes))
	}
	return g.messages
}

// Blocked returns up to limit parked messages that the log lacks, lowest first.
func (g *Graph) Blocked(limit int) []*wire.Message {
	var blocked []*wire.Message
	for _, p := range g.parked {
		for i := range p.bundle.Messages {
			if m := &p.bundle.Messages[i]; !g.log.Has(m.ID) {
				blocked = append(blocked, m)
			}
		}
	}
	slices.SortFunc(blocked, func(a, b *wire.Message) int { return a.ID.Compare(b.ID) })
	blocked = slices.CompactFunc(blocked, func(a, b *wire.Message) bool { return a.ID == b.ID })
	return blocked[:max(0, min(limit, len(blocked)))]
}

// HasMessages is Messages() > 0, without the sort that counting takes.
func (g *Graph) HasMessages() bool {
	for _, p := range g.parked {
		if len(p.bundle.Messages) > 0 {
			return true
		}
	}
	return false
}
