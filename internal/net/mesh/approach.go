package mesh

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
)

// A member that needs what only one distant member holds links to that one: directly, or through a
// neighbour that they have in common.

// forwardLimit is the bytes a second that a node passes on between its neighbours: 2 Mbit/s, as an introducer does.
var forwardLimit = flow.Limit{Rate: 250_000, Burst: 64 << 10}

// Contact returns what another member needs to dial p. It is false for a link that is itself relayed.
func (p *Peer) Contact() (link.Contact, bool) { return p.contact(), !p.Relayed }

// Approach dials a member, through the neighbour via unless that is nil. The link is not closed as
// surplus until another member is approached.
func (g *Group) Approach(now mono.Time, c link.Contact, via *Peer) {
	if g.linkTo(c.ID) != nil || via != nil && via.Relayed || !g.ration(now) {
		return
	}
	g.lost.approached = c.ID
	why := intent{purpose: link.Connect, rounds: helloRounds, call: true}
	if via != nil {
		c.Addr, why.relay, why.call = via.Addr, true, false
	}
	g.dial(now, c, why)
}

// Unreached reports whether the group knows of a member that it has no link to, and is dialling.
func (g *Group) Unreached() bool {
	return slices.ContainsFunc(g.lost.entries, func(e lostEntry) bool { return e.ID != 0 })
}

// forward passes a packet from one neighbour to another in the same channel. Nobody else is served.
func (n *Node) forward(now mono.Time, from netip.AddrPort, packet []byte) {
	if len(packet) <= link.RelayHeader || !n.forwarded.Take(now, forwardLimit, len(packet)) {
		return
	}
	id := link.MemberID(binary.BigEndian.Uint64(packet[1:]))
	for _, g := range n.groups {
		to := g.find(func(p *Peer) bool { return p.id == id && !p.Relayed })
		if to != nil && g.find(func(p *Peer) bool { return p.route() == route{addr: from} }) != nil {
			packet = packet[link.RelayHeader-1:]
			packet[0] = byte(link.KindRelayed)
			n.out.Packet(to.Addr, packet)
			return
		}
	}
}
