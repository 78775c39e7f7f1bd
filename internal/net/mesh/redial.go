package mesh

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

// This file decides when the members that were lost are dialled again.

// relaxed reports whether the group is quiet and has an introducer that the others use too. It then
// leaves a lost neighbour alone: that one is probably asleep and will dial when it wakes, and the introducer
// knows who is awake.
func (g *Group) relaxed() bool {
	v := g.rendezvous.guide()
	return g.demand <= Calm && v != nil && v.shared && !g.rendezvous.lonely
}

// retryPause returns the time between tries of a neighbour that was lost so long ago, or of a member of the invite.
func (g *Group) retryPause(age time.Duration, e *lostEntry) time.Duration {
	if g.relaxed() && e.ID != 0 {
		if e.pursued && age < pursuit {
			return g.node.about(max(age*3/4, time.Second))
		}
		return g.node.about(rarestRetry)
	}
	limit := usualRetry
	if g.anchored() && g.links() > 0 {
		limit = rarestRetry
	}
	return g.node.about(min(max(age/8, time.Second), limit))
}

// hasten brings the tries forward once the group is no longer relaxed.
func (g *Group) hasten(now mono.Time) {
	l := &g.lost
	was := l.relaxed
	if l.relaxed = g.relaxed(); !was || l.relaxed {
		return
	}
	l.all = l.all || g.links() < firstLinks
	g.search.dropped(now, anyColour)
	for i := range l.entries {
		e := &l.entries[i]
		e.dueAt = min(e.dueAt, now.Add(g.retryPause(now.Sub(e.since), e)))
		l.nextAt = min(l.nextAt, e.dueAt)
	}
}

// retryAll dials the members of the invite, and the lost neighbours. A relaxed group takes only as many of
// the latest as it has use for, public ones first.
func (g *Group) retryAll(now mono.Time) {
	l := &g.lost
	count := len(l.entries)
	if demand := max(g.demand, l.recalled); g.relaxed() && demand <= Calm {
		if count = g.shapeFor(Calm).links; demand == Idle {
			count = firstLinks
		}
		if slices.ContainsFunc(l.entries, func(e lostEntry) bool { return e.ID != 0 }) { // it has been here before
			g.search.until = now
		}
		merit := func(e lostEntry) mono.Time {
			if e.Reach == link.Public {
				return e.since.Add(together)
			}
			return e.since
		}
		slices.SortStableFunc(l.entries, func(a, b lostEntry) int { return cmp.Compare(merit(a), merit(b)) })
	}
	l.all, l.recalled, l.nextAt = false, Idle, now.Add(helloRounds*helloEvery)
	for i := range slices.Backward(l.entries) {
		if e := &l.entries[i]; e.ID == 0 {
			g.retry(now, e, helloRounds)
		} else if count--; count >= 0 {
			g.retry(now, e, helloRounds)
		} else if now.Sub(e.since) < together && g.dormantWith(e.ID, false) != nil { // it may not have noticed
			g.dial(now, e.Contact, intent{purpose: link.Connect, rounds: 1, reviveOnly: true})
		}
	}
}

// mayBeCutOff reports whether the neighbours that are gone may have been the only way to the other members. Links that
// remain prove nothing, since their ends may be cut off too, and no walk leaves such an island. An anchor does.
func (g *Group) mayBeCutOff() bool {
	return !g.relaxed() && g.lost.losses >= min(2, g.links()) && (g.links() == 0 || !g.anchored())
}

// fallBack lists all the members and addresses that the group has heard of.
func (g *Group) fallBack(now mono.Time) {
	l := &g.lost
	for c := range g.strangers {
		g.lose(now, c, together)
	}
	l.known, l.losses, l.cutOff = nil, 0, l.cutOff || l.losses > 0
	for _, addr := range l.invited {
		linked := g.find(func(p *Peer) bool { return p.Addr == addr }) != nil
		if len(l.entries) < maxLost && !linked && !slices.ContainsFunc(l.entries, func(e lostEntry) bool { return e.Addr == addr }) {
			g.lose(now, link.Contact{Addr: addr, Reach: link.Public}, together)
		}
	}
}

func (g *Group) tickLost(now mono.Time) {
	l, n := &g.lost, g.node
	if g.mayBeCutOff() {
		g.fallBack(now)
	}
	if g.hasten(now); l.all {
		g.retryAll(now)
	}
	g.tellUntold(now)
	if len(l.entries) == 0 || !g.due(now, l.nextAt) {
		return
	}
	next := &l.entries[0]
	for i := range l.entries {
		if l.entries[i].dueAt < next.dueAt {
			next = &l.entries[i]
		}
	}
	switch age := now.Sub(l.newest); {
	case g.deaf() && !g.relaxed(): // if the fault is here, the introducer will soon be unreachable
		pause := g.deafPause(now)
		if g.demand == Idle && age > time.Minute && age <= deafHaste { // its only neighbour may simply be switched off
			pause *= 2
		}
		l.nextAt = n.deafTurn(now, pause)
	case !g.due(now, next.dueAt):
		return
	case g.demand == Idle && g.links() > 0:
		l.nextAt = g.retryAt(now, g.retryPause(age, next))
	default:
		l.nextAt = g.retryAt(now, g.retryPause(age/2, next)/2)
	}
	g.wake(l.nextAt)
	g.retryForAll(now, next)
	if now.Sub(next.since) > lostLife && g.links() > 0 {
		gone := *next
		l.entries = slices.DeleteFunc(l.entries, func(e lostEntry) bool { return e == gone })
		g.changed = true
	}
}

// deaf reports whether the group has no links and the node has heard nothing since it lost them.
func (g *Group) deaf() bool { return len(g.peers) == 0 && g.node.heard <= g.lost.newest }

// deafPause returns the time between a deaf node's tries, in all its channels together.
func (g *Group) deafPause(now mono.Time) time.Duration {
	if now.Sub(g.lost.newest) > deafHaste {
		return 25 * deafEvery
	}
	return deafEvery
}

// deafTurn returns when a channel of a deaf node tries next. All lose their links together, so each draws its turn.
// Turns are a pause apart, and channels that share one share its tries. None waits for over usualRetry.
func (n *Node) deafTurn(now mono.Time, pause time.Duration) mono.Time {
	if len(n.groups) == 1 {
		return now.Add(n.about(pause))
	}
	turns := min(2*len(n.groups)-1, int(usualRetry/pause))
	return mono.Time(time.Duration(now).Truncate(pause)).Add(pause * time.Duration(1+n.rng.IntN(turns)))
}

// retryAt returns when a pause between tries ends. Those of Idle channels end together, at a round of keep-alives or
// at an even fraction of one, so that the node wakes as often for many channels as for one.
func (g *Group) retryAt(now mono.Time, pause time.Duration) mono.Time {
	n := g.node
	if g.demand != Idle {
		return n.withKeepAlive(now, pause)
	}
	step := n.mapping.period()
	for step > pause {
		step /= 2
	}
	return n.keepAliveAt.Add(now.Add(pause).Sub(n.keepAliveAt).Round(step))
}

// retryForAll tries a lost member once, unless another Idle channel is trying its node at this moment. If the node
// answers, all channels dial it. It may have left that channel, so on average one more, drawn at random, tries too.
func (g *Group) retryForAll(now mono.Time, e *lostEntry) {
	n := g.node
	if g.demand == Idle && !g.relaxed() {
		if !n.retried.first(now, e.Addr, 0) && n.rng.IntN(len(n.groups)) > 0 {
			e.dueAt = g.retryAt(now, g.retryPause(now.Sub(e.since), e))
			return
		}
		e.pursued = true
	}
	g.retry(now, e, 1)
}

func (g *Group) retry(now mono.Time, e *lostEntry, rounds int) {
	e.dueAt = g.retryAt(now, g.retryPause(now.Sub(e.since), e))
	why := intent{purpose: link.Connect, rounds: rounds, call: true}
	// A phone that does not answer is asleep, and if it has restarted a roster will bring it up. A public member may
	// have forgotten the link, so it gets hellos too.
	if g.relaxed() && g.dormantWith(e.ID, false) != nil && e.Reach != link.Public {
		why.rounds, why.reviveOnly = min(rounds, reviveRounds), true
	}
	if e.ID == 0 {
		why = intent{purpose: link.Enter, rounds: rounds, cold: true, invited: true}
	}
	if e.referrals%3 == 2 { // two led nowhere: the member of the invite may be the only one within reach
		why.purpose = link.Connect
		e.referrals++
	}
	if g.find(func(p *Peer) bool { return p.Addr == e.Addr }) == nil {
		g.dial(now, e.Contact, why)
	}
}
