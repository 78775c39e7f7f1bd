package mesh

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

// The links that a stream needs take seconds to find, and too much upkeep to hold through a silence. So they lie
// dormant while the demand is Idle, and all are revived at once when it rises. Two members behind NAT need no
// introducer for that: both see the same traffic, so both send.

const (
	// planRounds is how often such a link is tried, a round trip apart but at least leastPause.
	planRounds, leastPause = 8, 30 * time.Millisecond
	// callFrom is the round from which the other end is called too, since it may not have seen any traffic.
	callFrom = 4
)

// noteStripes marks a link that either end holds for a stream.
func (g *Group) noteStripes(p *Peer) {
	p.planned = p.planned || !p.Relayed && max(g.demand, p.demand) >= Leaf
}

// parting returns how a surplus link is closed. One that is surplus only because the channel is quiet is kept dormant.
func (g *Group) parting(p *Peer) byte {
	if p.planned && max(g.demand, p.demand) == Idle {
		return byeRest
	}
	return byeForget
}

// revivePlan dials the dormant links of the last stream. Walks then look only for what that has not brought.
func (g *Group) revivePlan(now mono.Time) {
	planned := slices.DeleteFunc(slices.Clone(g.dormant), func(d *dormantLink) bool { return !d.planned })
	for _, d := range planned {
		if p := d.peer(g); p.reach != link.Symmetric && !g.knows(p.id) {
			g.dial(now, p.contact(), intent{purpose: link.Connect, rounds: planRounds, reviveOnly: true, every: max(p.RTT()*5/4, leastPause)})
		}
	}
	if len(planned) <= len(g.peers) {
		return
	}
	for colour := range g.search.dueAt {
		g.search.rounds[colour], g.search.dueAt[colour] = eagerRounds-1, now.Add(g.node.atPace(searchRound))
	}
}
