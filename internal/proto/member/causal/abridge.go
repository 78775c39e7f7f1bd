package causal

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// Other members may have given up a message that this one still misses. All that a carrier then packs follows that message, and
// stays parked here, although Unpack delivers most of the messages inside. Such bundles would fill the buffer, and push out those that
// have news. So they are abridged, which is the form that the log would give them anyway.

// abridgeShare is how full the buffer must be for that to be worth the work.
const abridgeShare = 0.5

// WantsAbridging reports whether Abridge is due.
func (g *Graph) WantsAbridging() bool { return g.all.load() > abridgeShare*g.limit }

// Abridge drops the texts of the waiting, packed bundles whose messages have all been delivered and synced.
func (g *Graph) Abridge(synced func(wire.ID) bool) {
	isNews := func(id wire.ID) bool { return !synced(id) }
	for _, id := range ascending(g.parked) {
		p := g.parked[id]
		if p.spent || p.lacks == 0 || len(p.Messages) == 0 || slices.ContainsFunc(p.Messages, isNews) {
			continue
		}
		b := g.parse(p).Without(g.channel, func(*wire.Message) bool { return true })
		g.charge(p, -1)
		p.Contents, p.raw, p.messages, p.spent, p.survey = b.Contents, b.Raw, len(b.Messages), true, nil
		g.charge(p, 1)
	}
}

// stillLacking is lacking for a parked bundle. A spent one waits only for its parents, even if the member has since forgotten its messages.
func (g *Graph) stillLacking(p *parked, b *wire.Bundle) []wire.ID {
	lacks := g.lacking(b)
	if p.spent && len(lacks) > 0 && !slices.Contains(b.Parents, lacks[0]) {
		return nil
	}
	return lacks
}
