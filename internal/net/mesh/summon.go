package mesh

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

const (
	// summonAfter leaves the links that are up, or being revived, the time to answer first.
	summonAfter = reviveRounds * helloEvery
	// The pause between turns is a quarter of the time so far, within these bounds.
	summonEvery, rarestSummons = time.Second, usualRetry
	// A turn dials up to summonsPerTurn addresses, with summonRounds hellos each.
	summonsPerTurn, summonRounds = 6, 3
)

// summons is the search for a member that stays online. Neighbours that have just woken know no more than this one, and
// a roster may name only such. The members of the invite and the public ones are the likeliest to have been there.
type summons struct {
	on           bool
	since, dueAt mono.Time
	// next is where in the list of addresses the next turn begins.
	next int
	// aliases holds the members that answered at an address while they were linked at another.
	aliases   map[netip.AddrPort]link.MemberID
	mustering mustering
}

// Summon starts or stops dialling the addresses of the invite, the public members that the group knows of, and the
// members that the introducer finds running.
func (g *Group) Summon(now mono.Time, on bool) {
	s := &g.summons
	if on && !s.on {
		s.since, s.dueAt, s.next, s.mustering = now, now.Add(g.node.atPace(summonAfter)), 0, mustering{}
		g.wake(s.dueAt)
	}
	s.on = on
}

// SummonAt dials those of some servers that the group has no link to.
func (g *Group) SummonAt(now mono.Time, addrs []netip.AddrPort) {
	for _, addr := range addrs {
		if addr = wire.Unmap(addr); g.find(func(p *Peer) bool { return p.Addr == addr }) == nil {
			g.summon(now, addr)
		}
	}
}

// Reserve adds addresses that are dialled only in a summons, or as a last resort.
func (g *Group) Reserve(addrs []netip.AddrPort) {
	for _, addr := range addrs {
		g.lost.invite(wire.Unmap(addr))
	}
}

// Unanswered reports whether any address that Summon dials has no link.
func (g *Group) Unanswered() bool { return len(g.summonable()) > 0 }

// Public reports whether anybody can reach the node.
func (g *Group) Public() bool { return g.node.self.reach == link.Public }

// summonable returns the addresses to dial: those of the invite, and then of public members, the latest first.
func (g *Group) summonable() (addrs []netip.AddrPort) {
	add := func(addr netip.AddrPort, id link.MemberID) {
		linked := g.find(func(p *Peer) bool { return p.Addr == addr || p.id == id }) != nil
		if !linked && addr != g.node.self.addr && !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	for _, addr := range g.lost.invited {
		add(addr, g.summons.aliases[addr])
	}
	for _, e := range slices.Backward(g.lost.entries) {
		if e.ID != 0 && e.Reach == link.Public {
			add(e.Addr, e.ID)
		}
	}
	for _, c := range slices.Backward(g.lost.known) {
		if c.Reach == link.Public {
			add(c.Addr, c.ID)
		}
	}
	return addrs
}

func (g *Group) tickSummons(now mono.Time) {
	s := &g.summons
	if !s.on {
		return
	}
	if g.tickPeerLists(now); !g.due(now, s.dueAt) {
		return
	}
	addrs := g.summonable()
	for range min(len(addrs), summonsPerTurn) {
		s.next %= len(addrs)
		g.summon(now, addrs[s.next])
		s.next++
	}
	s.dueAt = now.Add(g.node.about(min(max(now.Sub(s.since)/4, g.node.atPace(summonEvery)), rarestSummons)))
	g.wake(s.dueAt)
}

// summon dials by address alone, and so with whole handshakes: a server has forgotten most of its dormant links. It
// replaces a dial that a full member would ignore.
func (g *Group) summon(now mono.Time, addr netip.AddrPort) {
	why := intent{purpose: link.Fetch, rounds: summonRounds}
	for _, p := range g.pending {
		if o := p.opening; p.phase == dialling && p.route() == (route{addr: addr}) && o.purpose == link.Connect {
			why.invited = o.invited
			g.abandon(p)
		}
	}
	g.dial(now, link.Contact{Addr: addr, Reach: link.Public}, why)
}

// summonedNeighbour reports whether a summons has reached a neighbour at another of its addresses, and notes that.
// A new link would replace the one on which that neighbour is being asked.
func (g *Group) summonedNeighbour(p *Peer, theirs *link.Greeting) bool {
	linked := g.find(func(q *Peer) bool { return q.instance == theirs.Instance && q.Key == theirs.Key && !q.Relayed })
	if linked == nil || p.id != 0 || p.opening.purpose != link.Fetch {
		return false
	}
	if g.summons.aliases == nil {
		g.summons.aliases = map[netip.AddrPort]link.MemberID{}
	}
	if slices.Contains(g.lost.invited, p.Addr) {
		g.summons.aliases[p.Addr] = linked.id
	}
	g.lost.answered(p.Addr, linked.id)
	return true
}
