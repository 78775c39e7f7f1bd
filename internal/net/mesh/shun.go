package mesh

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

// A shunned link joins the member to nobody, as when the neighbour is banned. So it is no anchor, and the group
// looks for others as if it were not there. It stays open until there is another, since a member that was sent away would dial again.

// Shun stops counting on a link that the channel has no use for.
func (g *Group) Shun(now mono.Time, p *Peer) {
	if p.shunned || p.phase != up {
		return
	}
	p.shunned, g.shunned = true, g.shunned+1
	g.replace(now, p)
	g.SetUse(now, p, Unused)
	if r := &g.rendezvous; r.anchor == p.id || g.links() == 0 {
		r.anchor, r.askAt = 0, min(r.askAt, now)
	}
}

// Readmit undoes Shun. It does nothing to any other link.
func (g *Group) Readmit(p *Peer) {
	if p.shunned && p.phase == up {
		p.shunned, p.shed, g.shunned = false, false, g.shunned-1
		g.considerAnchor(p)
	}
}

// links returns how many are up and not shunned.
func (g *Group) links() int { return len(g.peers) - g.shunned }

// joinedTo returns the link to a member, unless it is shunned.
func (g *Group) joinedTo(id link.MemberID) *Peer {
	return g.find(func(p *Peer) bool { return p.id == id && !p.shunned })
}
