package mesh

import (
	"bytes"
	"crypto/sha256"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/introducer"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/proto/mono"
)

const (
	// registrations is how many introducers list a channel. Newcomers find its members at once
	// while any of them runs.
	registrations = 3
	// maxIntroducers is how far down its order of introducers a channel goes when they fail.
	maxIntroducers = 6
	// registerEvery is the first pause before an unanswered request is repeated. It grows after
	// failingAfter tries, at which the next introducer takes over.
	registerEvery = 250 * time.Millisecond
	failingAfter  = 4
	// rosterPause is the first pause before asking again, when a roster has not led to an anchor.
	rosterPause = time.Second
	// retriesPerDoubling keeps both pauses to about a quarter of the time waited so far.
	retriesPerDoubling = 4
	// maxPause bounds both, and so the time that a split of any length takes to heal.
	maxPause = 40 * time.Second
	// relayAfter is the rosters that must fail before a link is opened through the introducer.
	relayAfter = 2
	// firstLinks is how many members of a roster are dialled. Two make the channel an expander even
	// if all join at once; walks find the rest.
	firstLinks = 2
)

// rendezvous is a group's dealings with introducers.
//
// Each member holds a link, its anchor, to one that registered before it. Those links form a tree
// over all who can reach the introducer, so no island outlasts the anchors' repair.
type rendezvous struct {
	visits []visit // best first, in the same order for every member

	anchor link.MemberID
	// rank is the member's own when it got seniors. If that changes, the anchor proves nothing.
	rank    uint64
	seniors []link.MemberID
	// eldest says that the last roster named no senior.
	eldest bool
	// rosters counts those received since the group was last content.
	rosters int
	askAt   mono.Time
}

// visit is the registration with one introducer.
type visit struct {
	addr          netip.AddrPort
	seenAs        netip.AddrPort
	nonce, cookie uint64
	rank          uint64 // zero until registered
	dueAt, sentAt mono.Time
	unanswered    int
	wantRoster    bool
}

func (v *visit) failing() bool { return v.unanswered > failingAfter }

// guide returns the best introducer that answers, or nil.
func (r *rendezvous) guide() *visit {
	if i := slices.IndexFunc(r.visits, func(v visit) bool { return !v.failing() }); i >= 0 {
		return &r.visits[i]
	}
	return nil
}

// useIntroducers orders introducers by a hash of each with the topic, which spreads channels over
// them with no coordination.
func (g *Group) useIntroducers(now mono.Time, addrs []netip.AddrPort) {
	if len(addrs) == 0 {
		return
	}
	weights := make(map[netip.AddrPort][sha256.Size]byte, len(addrs))
	order := make([]netip.AddrPort, len(addrs))
	for i, addr := range addrs {
		order[i] = wire.Unmap(addr)
		weights[order[i]] = sha256.Sum256(wire.AppendAddr(g.keys.Topic[:], addr))
	}
	slices.SortFunc(order, func(a, b netip.AddrPort) int {
		weightA, weightB := weights[a], weights[b]
		return bytes.Compare(weightA[:], weightB[:])
	})
	order = slices.Compact(order)
	g.rendezvous.visits = make([]visit, min(len(order), maxIntroducers))
	for i := range g.rendezvous.visits {
		g.rendezvous.visits[i] = visit{addr: order[i], dueAt: now.Add(time.Duration(i) * registerEvery), sentAt: mono.LongAgo}
	}
}

// anchored reports whether the group is joined to all who registered before it.
func (g *Group) anchored() bool {
	r := &g.rendezvous
	v := r.guide()
	return v != nil && v.rank != 0 && v.rank == r.rank && (r.eldest || g.linkTo(r.anchor) != nil)
}

// considerAnchor makes p the anchor if it is a senior, and better than the present one.
func (g *Group) considerAnchor(p *Peer) {
	r := &g.rendezvous
	if !slices.Contains(r.seniors, p.id) {
		return
	}
	if old := g.linkTo(r.anchor); old == nil || old.Relayed && !p.Relayed || !old.Public && p.Public && !p.Relayed {
		r.anchor = p.id
	}
}

// registerAgain makes the registrations due, but no more than once a second.
func (g *Group) registerAgain(now mono.Time) {
	for i := range g.rendezvous.visits {
		v := &g.rendezvous.visits[i]
		v.dueAt = min(v.dueAt, max(now, v.sentAt.Add(time.Second)))
		g.wake(v.dueAt)
	}
}

// wantsRoster reports whether the group should ask for contacts, now or after a pause.
func (g *Group) wantsRoster() bool {
	const tries = 4 // a small channel has no more to give, and a newcomer will come by itself
	r := &g.rendezvous
	if !g.anchored() {
		return true
	}
	anchor := g.linkTo(r.anchor)
	costly := anchor != nil && (anchor.Relayed || !anchor.Public && g.demand == Idle)
	return r.rosters < tries && (costly || len(g.peers) < firstLinks)
}

func (g *Group) tickRendezvous(now mono.Time) {
	r := &g.rendezvous
	guide, wants := r.guide(), g.wantsRoster()
	working := 0
	for i := range r.visits {
		v := &r.visits[i]
		if working >= registrations || i >= registrations && working > 1 {
			break
		}
		if v == guide && wants && v.unanswered == 0 {
			v.dueAt = min(v.dueAt, r.askAt)
		}
		if g.due(now, v.dueAt) {
			g.register(now, v, v == guide && wants || guide == nil)
		}
		if !v.failing() {
			working++
		}
	}
	if r.guide() != guide {
		g.wake(now)
	}
}

func (g *Group) register(now mono.Time, v *visit, wantRoster bool) {
	n := g.node
	// An answer with no contacts must not pass for a roster that makes this member the eldest.
	if v.unanswered == 0 || wantRoster != v.wantRoster {
		v.nonce, v.wantRoster = n.rng.Uint64(), wantRoster
	}
	m := introducer.Register{
		Topic: g.keys.Topic, Member: g.id, Nonce: v.nonce, Cookie: v.cookie, Reach: n.self.reach, WantRoster: v.wantRoster,
	}
	n.out.Packet(v.addr, m.Append(n.begin(route{}, 0)))
	limit := maxPause
	switch {
	case g.deaf():
		limit = min(limit, 4*g.deafPause(now))
	case g.anchored() && v.failing():
		limit = introducer.Refresh / 4
	}
	v.unanswered++
	v.sentAt, v.dueAt = now, n.withKeepAlive(now, n.about(backoff(registerEvery, (v.unanswered-failingAfter)/retriesPerDoubling, limit)))
	g.wake(v.dueAt)
}

// appendKeptIntroducers appends the introducers that must be able to reach this node. A member
// with a public neighbour can be found through that, so it keeps only its guide.
func (g *Group) appendKeptIntroducers(addrs []netip.AddrPort) []netip.AddrPort {
	guide := g.rendezvous.guide()
	alone := g.node.self.reach != link.Public && g.find(func(p *Peer) bool { return p.Public }) == nil
	for i := range g.rendezvous.visits {
		if v := &g.rendezvous.visits[i]; v.rank != 0 && (v == guide || alone && !v.failing()) {
			addrs = append(addrs, v.addr)
		}
	}
	return addrs
}

func (n *Node) receiveFromIntroducer(now mono.Time, from netip.AddrPort, packet []byte) {
	unknown := link.Kind(packet[0]) == link.KindUnknown
	answer, err := introducer.ParseAnswer(packet)
	if err != nil && !unknown {
		return
	}
	for _, g := range n.groups {
		for i := range g.rendezvous.visits {
			switch v := &g.rendezvous.visits[i]; {
			case v.addr != from:
			case unknown:
				g.registerAgain(now)
			case v.unanswered > 0 && v.nonce == answer.Nonce:
				g.receiveAnswer(now, v, &answer)
				return
			}
		}
	}
}

func (g *Group) receiveAnswer(now mono.Time, v *visit, answer *introducer.Answer) {
	n := g.node
	n.hear(now)
	g.wake(now)
	if answer.Kind == link.KindChallenge {
		if answer.Cookie != v.cookie {
			v.cookie, v.dueAt, v.unanswered = answer.Cookie, now, 1
		}
		return
	}
	v.rank, v.unanswered, v.dueAt = answer.Rank, 0, n.withKeepAlive(now, introducer.Refresh-n.upTo(introducer.Refresh/8))
	n.observe(now, &v.seenAs, answer.Seen)
	if v.wantRoster && v == g.rendezvous.guide() {
		g.receiveRoster(now, v, answer)
	} else if anchor := g.linkTo(g.rendezvous.anchor); anchor != nil && anchor.Relayed && v == g.rendezvous.guide() {
		g.rendezvous.rosters = 0 // at each refresh, try again for a direct link
	}
}

func (g *Group) receiveRoster(now mono.Time, v *visit, answer *introducer.Answer) {
	r := &g.rendezvous
	if r.rank != answer.Rank {
		r.rank, r.anchor, r.rosters = answer.Rank, 0, 0
	} else if now.Sub(r.askAt) > maxPause {
		r.rosters = 0
	}
	r.eldest, r.seniors = len(answer.Seniors) == 0, r.seniors[:0]
	for _, c := range answer.Seniors {
		r.seniors = append(r.seniors, c.ID)
	}
	for _, p := range g.peers {
		g.considerAnchor(p)
	}
	anchor := g.linkTo(r.anchor)
	seniors := max(firstLinks-len(g.peers), 0)
	switch {
	case anchor == nil:
		seniors = max(seniors, 1) + r.rosters
	case anchor.Relayed || !anchor.Public && !r.eldest && answer.Seniors[0].Reach == link.Public:
		seniors = max(seniors, 1)
	}
	dialled := g.dialSome(now, v, answer.Seniors, seniors, anchor == nil)
	if short := firstLinks - len(g.peers); short > dialled || short > 0 && r.rosters > 0 {
		g.dialSome(now, v, answer.Others, short, g.find(func(p *Peer) bool { return !p.Relayed }) == nil)
	}
	r.askAt = now.Add(g.node.about(backoff(rosterPause, r.rosters/retriesPerDoubling, maxPause)))
	r.rosters++
}

// dialSome dials up to count of the contacts, and returns how many.
func (g *Group) dialSome(now mono.Time, v *visit, contacts []link.Contact, count int, mayRelay bool) (dialled int) {
	mayRelay = mayRelay && g.rendezvous.rosters >= relayAfter
	for _, c := range contacts {
		linked := g.linkTo(c.ID)
		if dialled >= count || c.Addr == g.node.self.addr || linked != nil && !linked.Relayed {
			continue
		}
		if c.Reach.Meets(g.node.self.reach) {
			g.dial(now, c, intent{purpose: link.Connect, rounds: helloRounds, cold: true, call: true})
			dialled++
		} else if !mayRelay {
			g.call(c.ID) // one of the two may be public without knowing it
		}
		if mayRelay && c.ID != g.id && linked == nil {
			g.dial(now, link.Contact{ID: c.ID, Addr: v.addr}, intent{purpose: link.Connect, rounds: helloRounds, relay: true})
			mayRelay = false
		}
	}
	return dialled
}
