package mesh

import (
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/introducer"
	"kestrel.example/skein/internal/net/link"
)

const (
	// rosterPause is the first pause before asking again, when a roster has not led to an anchor.
	rosterPause = time.Second
	// A member that rushes takes up to rushRosters, rushPause apart.
	rushRosters, rushPause = 4, 2 * helloEvery
	// relayAfter is the rosters that must fail before a link is opened through the introducer.
	relayAfter = 2
	// firstLinks is how many members of a roster are dialled. Two make the channel an expander even
	// if all join at once; walks find the rest.
	firstLinks = 2
	// firstAsks is how many rosters a newcomer takes for better links. A small channel has no more to give, and
	// the next newcomer will come by itself. After the loss of a link it is half as many.
	firstAsks = 4
	// pursuitAsks is how many rosters take about half a minute.
	pursuitAsks = 3 * retriesPerDoubling
	// doubtEvery is how many rosters pass before the silent members in one are dialled all the same, since they
	// may be cut off from the introducer only.
	doubtEvery = 16
	// starvedAfter is how long a group lacks links that it needs before it takes relayed ones. A message in a small
	// channel is confirmed sooner.
	starvedAfter = 15 * time.Second
	// triedLife outlasts the time that an introducer takes to notice that a member has fallen asleep.
	triedLife = keepAliveEvery + 5*time.Second
)

// attempt is one way to one member.
type attempt struct {
	id      link.MemberID
	relayed bool
	at      mono.Time
}

// try reports whether a way has not been tried lately, and notes that it now has.
func (r *rendezvous) try(now mono.Time, id link.MemberID, relayed bool) bool {
	r.tried = slices.DeleteFunc(r.tried, func(a attempt) bool { return now.Sub(a.at) > triedLife })
	if slices.ContainsFunc(r.tried, func(a attempt) bool { return a.id == id && a.relayed == relayed }) {
		return false
	}
	r.tried = append(r.tried, attempt{id, relayed, now})
	return true
}

// settled reports whether the group has finished joining and lives on rosters. Its members then know their
// reach, and one that does not answer is asleep.
func (g *Group) settled(now mono.Time) bool { return g.introduced() && now >= g.search.until }

// wantsRoster reports whether the group should ask for contacts, now or after a pause.
func (g *Group) wantsRoster() bool {
	r := &g.rendezvous
	if g.passive {
		return false
	}
	// The eldest needs no anchor. But among many that have left, the others may take minutes to find it.
	if !g.anchored() || g.links() == 0 && r.othersAwake || g.stranded() {
		return true
	}
	anchor := g.linkTo(r.anchor)
	costly := anchor != nil && (anchor.Relayed || !anchor.Public && g.demand == Idle)
	return r.asks > 0 && (r.spared == nil || !r.lonely) && (costly || r.lonely || g.linksLeft() < g.fewest())
}

// linksLeft returns how many links are up, or 0 if none answers its probes. A member that may be cut off so dials
// others while it waits for the verdict on those.
func (g *Group) linksLeft() int {
	if g.find(func(p *Peer) bool { return p.probes < doubtAfter && !p.shunned }) == nil {
		return 0
	}
	return g.links()
}

// stranded reports whether the group is missing a conversation, because none of its precarious links answers. It then dials
// a roster's members through the relay at once: those that it could reach directly may be the ones that have crashed.
func (g *Group) stranded() bool { return g.linksLeft() == 0 && g.find(g.precarious) != nil }

// rushes reports whether the group has yet to find its first link for a stream that keepers have brought until now. It then dials
// all of a roster, whose best members may be those very keepers.
func (g *Group) rushes() bool {
	return g.wishes.Kept && g.demand >= Leaf && g.links() == 0 && g.rendezvous.rosters < rushRosters
}

// fewest returns how many links the group gets from rosters.
func (g *Group) fewest() int { return max(firstLinks, g.needed) }

// Need has the group look for so many links, however quiet it is, until it is told another number.
func (g *Group) Need(now mono.Time, links int) {
	before := g.needed
	if g.needed = links; links > max(before, g.links()) {
		if g.seekReplacement(now); g.links() == 0 && g.relaxed() { // it has something to say, and nobody to hear it
			g.lost.all, g.rendezvous.tried = true, nil
		}
		g.wake(now)
	}
	if g.links() >= links {
		g.rendezvous.shortSince, g.rendezvous.starved = 0, false
	}
}

// tickNeed asks for further rosters, ever more rarely, while the group has fewer links than it needs. The members that
// it needs may be any, and within reach of the relay only.
func (g *Group) tickNeed(now mono.Time) {
	r := &g.rendezvous
	switch {
	case g.links() >= g.needed:
		r.shortSince, r.starved = 0, false
	case r.shortSince == 0:
		r.shortSince, r.starvedAt = now, now.Add(starvedAfter)
		g.wake(r.starvedAt)
	case g.due(now, r.starvedAt):
		r.starved, r.rosters, r.asks, r.askAt = true, max(r.rosters, relayAfter), max(r.asks, firstAsks/2), now
		r.starvedAt = g.node.withKeepAlive(now, min(max(now.Sub(r.shortSince)/4, starvedAfter), rarestRetry))
		g.wake(r.starvedAt)
	}
}

// seekReplacement asks the introducer, and not the neighbours, for a link in place of one that was lost.
func (g *Group) seekReplacement(now mono.Time) {
	r := &g.rendezvous
	r.rosters, r.asks, r.askAt = 0, firstAsks/2, min(r.askAt, now)
}

// noteSilence keeps rosters from leading straight back to a dead link, whose introducer has yet to notice. But to a
// relayed member that may have missed something they are the only way back.
func (g *Group) noteSilence(now mono.Time, p *Peer) {
	if r := &g.rendezvous; p.Relayed && p.waiting != mono.Never {
		g.search.until, r.asks = now.Add(firstSearch), pursuitAsks
	} else if g.settled(now) {
		r.try(now, p.id, false)
		r.try(now, p.id, true)
	}
}

// Spare has a roster that names only these addresses count as empty, until it is called with none.
func (g *Group) Spare(now mono.Time, addrs []netip.AddrPort) {
	r := &g.rendezvous
	if r.spared != nil && addrs == nil && r.lonely {
		r.eldest, r.rosters, r.asks, r.askAt = false, 0, firstAsks, now
		g.wake(now)
	}
	r.spared = addrs
}

func (g *Group) receiveRoster(now mono.Time, v *visit, answer *introducer.Answer) {
	r := &g.rendezvous
	if other := func(c link.Contact) bool { return !slices.Contains(r.spared, c.Addr) }; !slices.ContainsFunc(answer.Seniors, other) && !slices.ContainsFunc(answer.Others, other) {
		answer = &introducer.Answer{Rank: answer.Rank}
	}
	if r.rank != answer.Rank {
		r.rank, r.anchor, r.rosters, r.asks = answer.Rank, 0, 0, firstAsks
	} else if now.Sub(r.askAt) > maxPause {
		r.rosters = 0
	}
	r.eldest, r.seniors = len(answer.Seniors) == 0, r.seniors[:0]
	r.lonely = len(answer.Seniors)+len(answer.Others) == 0
	for _, c := range answer.Seniors {
		r.seniors = append(r.seniors, c.ID)
	}
	for _, p := range g.peers {
		g.considerAnchor(p)
	}
	none := bits.OnesCount8(answer.Silent) == len(answer.Seniors)+len(answer.Others)
	r.othersAwake = !none
	seniors, others := answer.Awake(func(c link.Contact) bool {
		if !g.settled(now) {
			return none || r.rosters > 0
		}
		return g.node.remotes[remoteKey{addr: c.Addr}] != nil || r.rosters%doubtEvery == doubtEvery-1 && g.node.doubted.first(now, c.Addr, triedLife)
	})
	for _, c := range others {
		g.hearOf(c)
	}
	anchor, short := g.linkTo(r.anchor), g.fewest()-g.linksLeft()
	r.adrift = anchor == nil && (r.adrift || r.rosters >= relayAfter)
	count := max(short, 0)
	switch {
	case anchor == nil && !g.settled(now):
		count = max(count, 1) + r.rosters
	case r.adrift: // the best seniors may answer only the introducer, as those of another version do
		count = max(count, len(seniors))
	case anchor == nil || anchor.Relayed || !anchor.Public && len(seniors) > 0 && seniors[0].Reach == link.Public:
		count = max(count, 1)
	}
	if g.rushes() {
		count, short = len(seniors), len(seniors)+len(others)
	}
	pending := len(g.pending)
	if r.rosters == 0 && g.settled(now) && pending > 0 { // it is dialling those that it remembers
		count, short = min(count, 1), short-pending
	}
	if dialled := g.dialSome(now, v, seniors, count, anchor == nil); short > dialled || short > 0 && r.rosters > 0 {
		g.dialSome(now, v, others, short, r.starved || g.find(func(p *Peer) bool { return !p.Relayed && !p.shunned }) == nil)
	}
	r.askAt = now.Add(g.node.about(backoff.Doubled(rosterPause, r.rosters/retriesPerDoubling, maxPause)))
	if g.rushes() {
		r.askAt = now.Add(g.node.atPace(rushPause))
	}
	r.rosters++
	if r.asks--; g.settled(now) && short <= 0 {
		r.asks = 0 // another roster would offer no better anchor
	}
	if g.settled(now) && len(g.pending) == pending && (r.rosters > relayAfter || len(seniors) == 0 && g.links() > 0) {
		r.askAt, r.asks = g.node.keepAliveAt, 0 // nobody is left to try until somebody wakes
	}
}

// dialSome dials up to count of the contacts, and returns how many.
func (g *Group) dialSome(now mono.Time, v *visit, contacts []link.Contact, count int, mayRelay bool) (dialled int) {
	r, self, settled := &g.rendezvous, &g.node.self, g.settled(now)
	meets := func(c link.Contact) bool { return c.Reach.Meets(self.reach) }
	stranded := g.stranded()
	mayRelay = mayRelay && (r.rosters >= relayAfter || settled && !slices.ContainsFunc(contacts, meets))
	for i, c := range contacts {
		linked := g.linkTo(c.ID)
		// A member that has joined again with a new ID stays listed under its old one, at the same address.
		direct := g.find(func(p *Peer) bool { return !p.Relayed && (p.id == c.ID || p.Addr == c.Addr) })
		if dialled >= count || c.Addr == self.addr || direct != nil {
			continue
		}
		switch {
		case !meets(c):
			if !mayRelay && self.reach == link.Hidden && !settled {
				g.call(c.ID) // this node may be public without knowing it
			}
		// An author that is short of links for its receipts tries a member again, since the last dial may just have been lost.
		case !settled || r.try(now, c.ID, false) || g.links() < g.needed:
			g.dial(now, c, intent{purpose: link.Connect, rounds: helloRounds, cold: true, call: true})
			dialled++
		}
		// Each roster gets one relayed dial. Contacts take turns at it, since the best may have left the channel.
		turn := settled && !r.adrift || i >= (r.rosters-relayAfter)%len(contacts)
		if c.ID != g.id && (stranded && (linked == nil || linked.Addr != v.addr) || mayRelay && turn && linked == nil && (!settled || r.try(now, c.ID, true))) {
			g.dial(now, link.Contact{ID: c.ID, Addr: v.addr}, intent{purpose: link.Connect, rounds: helloRounds, relay: true, every: relayedPause(now.Sub(v.askedAt))})
			mayRelay = false
		}
	}
	return dialled
}

// relayedPause returns the time between the hellos of a relayed dial, or 0 for the usual one, if the roster took so long
// to come. Only the next roster repeats the dial, so its hellos must keep the handshake alive for a whole round trip.
func relayedPause(took time.Duration) time.Duration {
	if took < openingLife/2 {
		return 0
	}
	return min(took/3, openingLife/2)
}
