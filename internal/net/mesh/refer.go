package mesh

import (
	"cmp"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// refer sends a newcomer on to a random neighbour, in fewer bytes than its hello had. A neighbour
// behind a NAT is asked to open the way.
func (g *Group) refer(now mono.Time, to route) {
	p := g.pick((*Peer).takesReferrals)
	if p == nil {
		return
	}
	if !p.Public {
		g.control(now, p, wire.AppendAddr([]byte{controlOpen}, to.addr)...)
	}
	g.post(to, 0, link.KindReferral, link.AppendContact(nil, p.contact()))
}

func (p *Peer) takesReferrals() bool { return p.reach != link.Symmetric && !p.Relayed }

func (g *Group) receiveOpen(r *wire.Reader) {
	if addr := r.Addr(); r.Err() == nil {
		g.node.self.sentTo(addr)
		g.node.emit(route{addr: addr}, []byte{byte(link.KindKeepAlive)})
	}
}

func (g *Group) receiveReferral(now mono.Time, from route, payload []byte) {
	r := wire.NewReader(payload)
	c := link.ReadContact(&r)
	i := slices.IndexFunc(g.pending, func(p *Peer) bool {
		return p.phase == dialling && p.route() == from && p.opening.purpose == link.Enter
	})
	if r.Err() != nil || i < 0 {
		return
	}
	g.abandon(g.pending[i])
	g.lost.referred(from.addr)
	if p := g.linkTo(c.ID); p != nil {
		g.sponsor = p.id
		g.regain(now, p)
	} else if c.ID != g.id {
		g.dial(now, c, intent{purpose: link.Enter, rounds: helloRounds, cold: true, invited: true})
	}
}

// call asks a member, through an introducer, to send to this node's address.
func (g *Group) call(id link.MemberID) {
	if v := cmp.Or(g.rendezvous.surveyedAt(id), g.rendezvous.guide()); v != nil && v.rank != 0 && id != 0 && g.node.self.addr.IsValid() {
		g.post(route{v.addr, true}, id, link.KindCall, link.AppendContact(nil, g.contact()))
	}
}

func (g *Group) receiveCall(now mono.Time, payload []byte) {
	r := wire.NewReader(payload)
	c := link.ReadContact(&r)
	if r.Err() != nil || !g.rateLimit(now) {
		return
	}
	if p := g.linkTo(c.ID); p != nil && !p.Relayed {
		// It has moved, or restarted. This opens the way for its packets or its hello.
		g.node.self.sentTo(c.Addr)
		g.seal(now, p, route{addr: c.Addr}, link.Frame{Control: true, Payload: []byte{controlPing}}, true)
	} else if !slices.ContainsFunc(g.pending, func(p *Peer) bool {
		return p.id == c.ID && (p.phase == answered || p.Addr == c.Addr && p.opening.sent < p.opening.rounds)
	}) {
		g.dial(now, c, intent{purpose: link.Connect, rounds: helloRounds, answersCall: true})
	}
}
