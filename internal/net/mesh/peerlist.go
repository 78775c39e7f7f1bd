package mesh

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/introducer"
	"kestrel.example/skein/internal/net/link"
)

const (
	// A summons asks for maxPeerLists peer lists, peerListEvery apart. That fits the 10 s that Sync gives absent members.
	peerListEvery, maxPeerLists = time.Second, 8
	// peerListLinks is how many links a member makes to those that have only just come themselves.
	peerListLinks = 8
)

// mustering is the part of a summons that asks the introducer who is running. The members that this one remembers, and
// those of a roster, may all have gone. It begins again at the first link, as do the 10 s.
type mustering struct {
	linked bool
	// dueAt is zero until it has begun.
	dueAt mono.Time
	asked int
	nonce uint64
	// dialled holds the members that peer lists have named.
	dialled []link.MemberID
}

func (g *Group) tickPeerLists(now mono.Time) {
	m, n, v := &g.summons.mustering, g.node, g.rendezvous.guide()
	switch linked := g.links() > 0; {
	case m.dueAt == 0 || linked != m.linked:
		*m = mustering{linked: linked, dueAt: now.Add(n.atPace(peerListEvery))}
		g.wake(m.dueAt)
	case v != nil && (linked || g.rendezvous.othersAwake) && m.asked < maxPeerLists && g.due(now, m.dueAt):
		if m.asked == 0 {
			m.nonce = n.rng.Uint64()
		}
		n.emit(route{addr: v.addr}, introducer.AppendPeerListRequest(n.begin(route{}, 0), m.nonce, g.id))
		m.asked, m.dueAt = m.asked+1, now.Add(peerListEvery)
		g.wake(m.dueAt)
	}
}

func (n *Node) receivePeerList(now mono.Time, packet []byte) {
	peerList, err := introducer.ParsePeerList(packet)
	for _, g := range n.groups {
		if s := &g.summons; err == nil && s.on && s.mustering.asked > 0 && s.mustering.nonce == peerList.Nonce && !g.asleep {
			g.dialMustered(now, peerList.Stayers, firstLinks)
			g.dialMustered(now, peerList.Others, peerListLinks-g.links())
		}
	}
}

// dialMustered dials up to count of the contacts. One that is out of direct reach, or has been dialled before, is tried
// through the introducer too.
func (g *Group) dialMustered(now mono.Time, contacts []link.Contact, count int) {
	m, v := &g.summons.mustering, g.rendezvous.guide()
	for _, c := range contacts {
		if count <= 0 || g.linkTo(c.ID) != nil || g.superseded(c) {
			continue
		}
		count--
		g.dial(now, c, intent{purpose: link.Fetch, rounds: helloRounds, cold: true, call: true})
		if v != nil && (!c.Reach.Meets(g.node.self.reach) || slices.Contains(m.dialled, c.ID)) {
			g.dial(now, link.Contact{ID: c.ID, Addr: v.addr}, intent{purpose: link.Fetch, rounds: helloRounds, relay: true})
		}
		m.dialled = append(m.dialled, c.ID)
	}
}
