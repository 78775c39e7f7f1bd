package mesh

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/introducer"
	"kestrel.example/skein/internal/net/link"
)

const (
	// echoTries is how many keep-alives in a row, echoWait apart, go without an echo before the introducer is in
	// doubt. It is then asked to register the node at the next round, so that a short outage changes nothing.
	echoTries, echoWait = 3, time.Second
	// spareRounds is how many rounds pass between keep-alives to an introducer that need not reach this node.
	spareRounds = 4
	// scoutAfter is the unanswered tries after which one channel asks for all.
	scoutAfter = 2
)

// Reachability is what a node knows of an introducer.
type Reachability uint8

const (
	// Untried means that it has not answered yet, or is held in reserve.
	Untried Reachability = iota
	// Reachable means that it answers.
	Reachable
	// Unreachable means that it has left several requests in a row unanswered.
	Unreachable
)

func (r Reachability) String() string { return [...]string{"untried", "reachable", "unreachable"}[r] }

// station is an introducer as a node sees it. Its channels share what they learn of it, so that an
// outage costs the same however many they are.
type station struct {
	addr   netip.AddrPort
	users  int
	cookie uint64
	state  Reachability
	// silent counts the tries since it last answered. Requests that leave together are one try.
	silent int
	// nextAt is when the next try may begin, and held is true if a request waits for that.
	triedAt, nextAt mono.Time
	held            bool
	// missed counts the keep-alives since the last echo, and doubted is true once echoTries of them have failed.
	missed  int
	doubted bool
	// scoutedAt is when one channel last asked for all.
	scoutedAt mono.Time
	// lostAt is when it last stopped answering, or 0, and backAt when it last began again.
	lostAt, backAt mono.Time
}

// LostIntroducersAt returns when the last of the group's introducers stopped answering, if all that ever answered have done so. Otherwise it returns 0.
func (g *Group) LostIntroducersAt() (at mono.Time) {
	for _, v := range g.rendezvous.visits {
		if v.lostAt == 0 && v.state == Reachable {
			return 0
		}
		at = max(at, v.lostAt)
	}
	return at
}

// IntroducedSince returns since when one of the group's introducers has answered, or mono.Never if none does.
func (g *Group) IntroducedSince() mono.Time {
	since := mono.Never
	for _, v := range g.rendezvous.visits {
		if v.state == Reachable {
			since = min(since, v.backAt)
		}
	}
	return since
}

// Reachability returns what the node knows of the introducer at addr.
func (n *Node) Reachability(addr netip.AddrPort) Reachability {
	if s := n.stations[addr]; s != nil {
		return s.state
	}
	return Untried
}

// Doubts reports whether the introducer at addr has stopped sending echoes, which shows long before it is
// Unreachable. Its name may have moved.
func (n *Node) Doubts(addr netip.AddrPort) bool {
	s := n.stations[addr]
	return s != nil && s.doubted
}

func (n *Node) setDoubted(s *station, doubted bool) {
	changed := s.doubted != doubted
	if s.doubted = doubted; changed && n.OnIntroducers != nil {
		n.OnIntroducers()
	}
}

func (n *Node) useStation(addr netip.AddrPort) *station {
	if n.stations[addr] == nil {
		n.stations[addr] = &station{addr: addr, scoutedAt: mono.LongAgo}
	}
	n.stations[addr].users++
	return n.stations[addr]
}

func (n *Node) releaseStation(s *station) {
	if s.users--; s.users == 0 {
		delete(n.stations, s.addr)
	}
}

// eachVisit calls do for each channel's registration with s.
func (n *Node) eachVisit(s *station, do func(*Group, *visit)) {
	for _, g := range n.groups {
		for i := range g.rendezvous.visits {
			if v := &g.rendezvous.visits[i]; v.station == s {
				do(g, v)
			}
		}
	}
}

// mayAsk reports whether a request may go to s now, and counts it. Limit bounds the pause before the next try.
func (n *Node) mayAsk(now mono.Time, s *station, limit time.Duration) bool {
	if now < s.nextAt {
		open := s.cookie != 0 && s.silent < scoutAfter
		s.held = s.held || !open
		return open
	}
	s.silent, s.triedAt = s.silent+1, now
	s.nextAt = n.withKeepAlive(now, n.about(backoff.Doubled(n.atPace(registerEvery), (s.silent-failingAfter)/retriesPerDoubling, limit)))
	if s.silent > failingAfter {
		if s.state == Reachable {
			s.lostAt = now
		}
		n.setReachability(now, s, Unreachable)
	}
	return true
}

// hearStation notes an answer to a request, and lets go those that were held back.
func (n *Node) hearStation(now mono.Time, s *station) {
	if s.held {
		n.eachVisit(s, func(g *Group, v *visit) {
			if v.held {
				v.dueAt = now
				g.wake(now)
			}
		})
	}
	s.silent, s.missed, s.nextAt, s.held = 0, 0, now, false
	n.setDoubted(s, false)
	n.setReachability(now, s, Reachable)
}

func (n *Node) setReachability(now mono.Time, s *station, state Reachability) {
	if state == s.state {
		return
	}
	back := s.state == Unreachable
	if back {
		s.backAt = now
	}
	if s.state = state; state == Unreachable {
		n.mapping.misses = 0
	}
	n.eachVisit(s, func(g *Group, v *visit) {
		if g.wake(now); back { // it may have restarted
			g.renew(now, v)
		}
	})
	if n.OnIntroducers != nil {
		n.OnIntroducers()
	}
}

// keepStations sends the introducers their keep-alives, each of which asks for an echo.
func (n *Node) keepStations(now mono.Time) {
	n.rounds++
	trial := n.mapping.conclude(now) && n.self.reach != link.Public
	var kept []*station
	for _, g := range n.groups {
		guide := g.rendezvous.guide()
		// A member with a public neighbour can be found through that, so only its guide must be able to reach it.
		// Behind a symmetric NAT a mapping that lapses comes back with another port, which costs more than keeping it.
		alone := n.self.reach != link.Public && g.find(func(p *Peer) bool { return p.Public && !p.shunned }) == nil
		for i := range g.rendezvous.visits {
			v := &g.rendezvous.visits[i]
			relays := g.find(func(p *Peer) bool { return p.Addr == v.addr }) != nil
			due := v == guide || alone || n.self.reach == link.Symmetric || v.missed > 0 || n.rounds%spareRounds == 0
			if (relays || due && v.rank != 0 && !v.failing() && g.registersWith(v)) && !slices.Contains(kept, v.station) {
				kept = append(kept, v.station)
			}
		}
	}
	n.echoing = n.echoing[:0]
	for _, s := range kept {
		if s.missed >= echoTries {
			n.eachVisit(s, func(g *Group, v *visit) { g.scoutAt(now, v) })
			continue
		}
		n.askEcho(now, s)
		if trial {
			n.emit(route{addr: s.addr}, introducer.AppendEchoRequest(n.begin(route{}, 0), n.mapping.period()-echoMargin))
			n.mapping.begin(now, s.addr)
			trial = false
		}
	}
}

func (n *Node) askEcho(now mono.Time, s *station) {
	s.missed++
	n.echoing, n.echoAt = append(n.echoing, s), now.Add(n.atPace(echoWait))
	n.emit(route{addr: s.addr}, introducer.AppendEchoRequest(n.begin(route{}, 0), 0))
}

// repeatEchoes asks again where no echo has come, while the radio is still on.
func (n *Node) repeatEchoes(now mono.Time) {
	asked := n.echoing
	n.echoing, n.echoAt = nil, mono.Never
	for _, s := range asked {
		if s.missed >= echoTries {
			n.setDoubted(s, true)
		} else if s.missed > 0 {
			n.askEcho(now, s)
		}
	}
	n.mapping.inRound = false
}

func (n *Node) receiveFromIntroducer(now mono.Time, from netip.AddrPort, packet []byte) {
	switch kind, s := link.Kind(packet[0]), n.stations[from]; {
	case kind == link.KindKeepAlive && s != nil:
		s.missed, n.reachedAt = 0, now
		n.setDoubted(s, false)
		n.mapping.echoed(now, from)
	case kind == link.KindUnknown && s != nil:
		if s.silent == 0 { // the cookie is probably stale, so one channel goes first
			s.cookie = 0
		}
		n.eachVisit(s, func(g *Group, v *visit) {
			g.renew(now, v)
			g.scout(now) // the others may have restarted too, and a spare would not say so for minutes
		})
	case kind == introducer.KindHail && s != nil:
		n.emit(route{addr: from}, append(n.begin(route{}, 0), byte(link.KindKeepAlive)))
	case kind == introducer.KindPeerList:
		n.receivePeerList(now, packet)
	case kind == link.KindWithdraw:
		n.receiveDeleted(packet)
	case kind == link.KindChallenge || kind == link.KindRoster:
		if answer, err := introducer.ParseAnswer(packet); err == nil {
			n.receiveAnswer(now, &answer)
		}
	}
}

// receiveAnswer goes by the nonce alone, since a host with several addresses may answer from another.
func (n *Node) receiveAnswer(now mono.Time, answer *introducer.Answer) {
	g := n.asking[answer.Nonce]
	if g == nil || g.asleep {
		return
	}
	waits := func(v visit) bool { return v.unanswered > 0 && v.nonce == answer.Nonce }
	if i := slices.IndexFunc(g.rendezvous.visits, waits); i >= 0 {
		g.receiveAnswer(now, &g.rendezvous.visits[i], answer)
	}
	if !slices.ContainsFunc(g.rendezvous.visits, waits) {
		delete(n.asking, answer.Nonce)
	}
	if len(n.asking) == 0 {
		n.asking = nil
	}
}
