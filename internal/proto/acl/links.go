package acl

import (
	"slices"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/election"
)

// maxShunned bounds the addresses that are remembered as having no role.
const maxShunned = 256

// Links is the rest of the protocol, which sees only the links that the guard has admitted.
type Links interface {
	// Admit opens a link to it, with the packets that have waited for that. Expel undoes that.
	Admit(p *mesh.Peer, packets [][]byte)
	Expel(p *mesh.Peer)
	// Shun ends the link to a neighbour with no role.
	Shun(p *mesh.Peer)
	// ReceiveFleet takes the one frame that needs no admission, since a keeper's role is that of its fleet.
	ReceiveFleet(from election.Route, body []byte)
}

// MayServe reports whether a key may be sent the channel's messages.
func (g *Guard) MayServe(key wire.Key) bool {
	return g == nil || g.aclLog.Admits(g.Principal(key)) && !g.BarsFleet()
}

// WithholdsReceipts reports whether a neighbour may have yet to hear of a record that makes its messages void. It asks again.
func (g *Guard) WithholdsReceipts(p *mesh.Peer) bool {
	return g != nil && !g.exchange.Told(p) && slices.ContainsFunc(g.aclLog.Credentials(p.Key), func(r *record.Record) bool { return r.Kind == record.Lower })
}

// DoubtsReceipts reports whether a neighbour may have records by which this member's messages are void, and the app would not be told so.
func (g *Guard) DoubtsReceipts(p *mesh.Peer) bool {
	return g != nil && (!g.exchange.Heard(p) || g.aclLog.Changing() && g.Fault() == nil)
}

// AwaitsPass reports whether a key that may not be served is only unknown so far.
func (g *Guard) AwaitsPass(key wire.Key) bool { return g != nil && !g.aclLog.Knows(key) }

// Principal implements aclsync.Member.
func (g *Guard) Principal(node wire.Key) wire.Key {
	// An operator may list any key, so one with a pass of its own is judged by that.
	if list := g.member.Fleet(); list != nil && !g.aclLog.Knows(node) && list.Index(node) >= 0 {
		return list.Fleet
	}
	return node
}

// Links implements aclsync.Member. Keepers copy from each other whatever the records say of their fleet, or one channel's
// ban of it would leave a seat unfilled for good.
func (g *Guard) Links(node wire.Key, roles bool) bool {
	return roles && !g.withholding || g.config.Settings.Ticket != nil && g.Principal(node) != node
}

// Withhold says whether a keeper may lack a ban, and so may give messages only to other keepers.
func (g *Guard) Withhold(withholding bool) {
	if g != nil {
		g.withholding = withholding
		g.exchange.Review(g.now())
	}
}

// FleetChanged judges the links again.
func (g *Guard) FleetChanged() {
	if g != nil {
		g.exchange.Review(g.now())
	}
}

// HidesUp reports whether a new link is kept from the other parts until it is admitted.
func (g *Guard) HidesUp(p *mesh.Peer) bool {
	if g == nil || g.exchange.Admits(p) {
		return false
	}
	g.member.Touch()
	g.exchange.Up(g.now(), p)
	return true
}

// HidesDown reports whether a link that has ended was never theirs.
func (g *Guard) HidesDown(p *mesh.Peer) bool {
	return g != nil && p != g.expelling && !g.exchange.Down(g.now(), p)
}

// HidesPacket takes the packets of a link that is not admitted, and drops the letters from its address.
func (g *Guard) HidesPacket(route election.Route, frames []byte) bool {
	from := route.Peer
	if g == nil || from == nil || g.exchange.Admits(from) {
		return g != nil && g.shunned[route.Addr]
	}
	for r := wire.NewReader(frames); r.Len() > 0; frames = frames[len(frames)-r.Len():] {
		if kind, body := frame.Kind(r.Byte()), r.Sized(); kind == frame.KindFleet {
			g.member.ReceiveFleet(route, body)
		} else if !g.exchange.Receive(g.now(), from, kind, body) {
			g.exchange.Hold(from, frames)
			break
		}
	}
	return true
}

// Receive takes a sized frame that HidesPacket has let through.
func (g *Guard) Receive(from election.Route, kind frame.Kind, body []byte) {
	if g != nil && from.Peer != nil && !from.Along {
		g.exchange.Receive(g.now(), from.Peer, kind, body)
	}
}

// Admit implements aclsync.Member.
func (g *Guard) Admit(p *mesh.Peer, packets [][]byte) {
	delete(g.shunned, p.Addr)
	g.member.Admit(p, packets)
}

// Expel implements aclsync.Member.
func (g *Guard) Expel(p *mesh.Peer) {
	g.expelling = p
	g.member.Expel(p)
	g.expelling = nil
}

// Shun implements aclsync.Member.
func (g *Guard) Shun(p *mesh.Peer) {
	if len(g.shunned) == maxShunned {
		clear(g.shunned)
	}
	g.shunned[p.Addr] = !p.Relayed
	g.member.Shun(p)
}

// Trusted returns the ways to the crew, without those that are known to lead to a key with no role.
func (g *Guard) Trusted(e *election.Election) *[frame.CrewSize]election.Route {
	if g == nil {
		return e.Routes()
	}
	kept := *e.Routes()
	for rank, route := range kept {
		if g.shunned[route.Addr] || rank == 0 && g.aclLog.Bars(e.Roster().Carrier) {
			kept[rank] = election.Route{}
		}
	}
	return &kept
}

// RefusesRoster reports whether its issuer lacks a role. It is lenient on a link, since a newcomer has yet to hear of most members.
func (g *Guard) RefusesRoster(from *mesh.Peer, roster *frame.Roster) bool {
	return g != nil && roster != nil && (g.aclLog.Bars(roster.Issuer) || from == nil && !g.aclLog.Admits(roster.Issuer))
}
