package mesh

import "kestrel.example/skein/internal/base/mono"

// Shun stops counting on a link that the channel has no use for. It stays open until there is another, since a
// member that was sent away would dial again.
func (g *Group) Shun(now mono.Time, p *Peer) {
	g.replace(now, p)
	g.SetUse(now, p, Unused)
}
