package broadcast

import (
	"iter"
	"math"
	"slices"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// Whole bundles flood over a few ties, which are links that either end has chosen for it. A tie works both
// ways, so one of a member's ties brings the bundle and costs it no copy. In a quiet channel all links are ties.
// So sparse a graph is deep, but copies are cheap while few members have the bundle: in its first hops it
// goes over other links too.

// traffic measures a channel's live bundles.
type traffic struct {
	messages, bytes flow.Meter
	// solos counts the bytes on the wire of one copy of each bundle that came whole.
	solos flow.Meter
	// busyAt is when the channel last needed stripes.
	busyAt mono.Time
	// lastAt holds when the last two bundles came, the latest first.
	lastAt [2]mono.Time
}

func (s *Spreader) noteTraffic(now mono.Time, b *wire.Bundle) {
	t := &s.traffic
	t.messages.Add(now, trafficMemory, float64(len(b.Messages)))
	t.bytes.Add(now, trafficMemory, float64(len(b.Raw)))
	if t.lastAt = [...]mono.Time{now, t.lastAt[0]}; !s.role.ready && !s.wishes.Talking && s.talking(now) {
		s.replan(now)
	}
	if t.bytes.Count(now, trafficMemory) > busyBytes {
		s.noteBusy(now)
	}
}

// talking reports whether there is a conversation, for which the mesh should watch links more closely. Only a member
// that few can reach has such links, so the others are spared its timer.
func (s *Spreader) talking(now mono.Time) bool {
	secluded := s.group.Symmetric() || slices.ContainsFunc(s.group.Peers(), func(peer *mesh.Peer) bool { return peer.Relayed })
	return secluded && !s.due(now, s.traffic.lastAt[1].Add(talkMemory))
}

// noteBusy has the member keep the links and orders that stripes need, for busyHold from now.
func (s *Spreader) noteBusy(now mono.Time) {
	s.traffic.busyAt = now
	if !s.role.ready {
		s.replan(now)
	}
}

// lively reports whether the channel has so many messages that choosing ties saves more than it costs. It stays so
// through a silence of about 20 s.
func (s *Spreader) lively(now mono.Time) bool {
	count := s.traffic.messages.Count(now, trafficMemory)
	return count > livelyCount || s.role.lively && count > livelyCount/100
}

// soloRate returns the bytes a second of one copy of the bundles that travel whole.
func (s *Spreader) soloRate(now mono.Time) float64 { return s.traffic.solos.Rate(now, trafficMemory) }

// lean reports whether the channel is so large and steady that offers take the place of some pushes.
func (s *Spreader) lean(now mono.Time) bool {
	return s.setting.Members >= leanChannel && s.soloRate(now) > leanRate
}

// tie returns how whole bundles go over a link.
func (l *link) tie() frame.Tie {
	if l.quiet && l.heard.Tie == frame.TieUnsaid {
		return frame.TiePush
	}
	return max(l.chosen, l.heard.Tie)
}

// allTied reports whether a link is a tie merely because the channel is quiet.
func (s *Spreader) allTied(peer *mesh.Peer) bool {
	return !s.role.ready && !s.role.lively && peer.Demand() < mesh.Leaf
}

// chooseTies adds and drops this member's choices until it has just enough ties.
func (s *Spreader) chooseTies(now mono.Time) {
	pushes, total := ties, ties
	if s.role.lively && !s.role.ready {
		pushes = s.enoughTies()
		total = pushes
	}
	if s.lean(now) {
		pushes, total = leanTies, leanTies+1
	}
	isSource := s.sources()
	// have counts the sources with at least each tie.
	var have [frame.TiePush + 1]int
	count := func(peer *mesh.Peer, l *link, step int) {
		for tie := frame.TieOffer; tie <= max(l.chosen, l.heard.Tie) && isSource(peer); tie++ {
			have[tie] += step
		}
	}
	choose := func(peer *mesh.Peer, l *link, tie frame.Tie) {
		count(peer, l, -1)
		l.chosen = tie
		count(peer, l, 1)
	}
	for _, peer := range s.group.Peers() {
		l := s.links.At(peer)
		switch {
		case s.allTied(peer):
			l.chosen, l.quiet = frame.TiePush, true
		case l.chosen == frame.TieUnsaid || !isSource(peer):
			l.chosen = frame.TieNone
		}
		count(peer, l, 1)
	}
	for _, want := range [...]struct {
		tie   frame.Tie
		count int
	}{{frame.TiePush, pushes}, {frame.TieOffer, total}} {
		if have[want.tie] == want.count {
			continue
		}
		for peer := range s.shuffled() {
			switch l := s.links.At(peer); {
			case !isSource(peer) || l.heard.Tie >= want.tie || s.allTied(peer):
			case have[want.tie] > want.count && l.chosen == want.tie:
				choose(peer, l, want.tie-1)
			case have[want.tie] < want.count && l.chosen < want.tie:
				choose(peer, l, want.tie)
			}
		}
	}
}

// enoughTies returns how many ties make it rare that all lose a message, and bring it to everybody within floodTime.
// The colour rounds a fraction up for some members and down for others.
func (s *Spreader) enoughTies() int {
	loss := min(max(s.group.LossIn(), 0.01), 0.5)
	reliable := math.Log(floodMisses) / math.Log(loss)
	quick := 1 + math.Pow(float64(s.setting.Members), min(1, s.hop().Seconds()/floodTime.Seconds()))/(1-loss)
	return int(min(max(reliable, quick, 3), 16) + float64(s.group.Colour())/mesh.Colours)
}

// sources returns a test for the neighbours worth a tie. One that is spent only offers, so it counts only
// if there are too few others. One behind an introducer counts only if there is no other.
func (s *Spreader) sources() func(*mesh.Peer) bool {
	direct, willing := 0, 0
	for _, peer := range s.group.Peers() {
		if !peer.Doubted && !peer.Relayed {
			if direct++; !s.Spent(peer) {
				willing++
			}
		}
	}
	return func(peer *mesh.Peer) bool {
		return !peer.Doubted && (!peer.Relayed || direct == 0) && (!s.Spent(peer) || willing < ties)
	}
}

// pass passes on a whole bundle, which has come so many hops, to neighbours not known to hold it.
func (s *Spreader) pass(now mono.Time, b *wire.Bundle, hop frame.Hop, holders []*mesh.Peer) {
	shape := piece.Shape{Size: len(b.Raw)}
	s.traffic.solos.Add(now, trafficMemory, float64(len(b.Raw)+stripeHeader))
	if s.role.ready || s.lively(now) != s.role.lively {
		s.wake(max(now, s.plannedAt.Add(news)))
	}
	// The neighbours have mostly had what no flood brought here, so it is only offered. Whoever takes that offer pushes again.
	pushes := hop < frame.FarHop && (len(b.Raw) <= maxPushed || s.paired()) && (hop == 0 || !s.role.spent)
	// In a silent channel a hub has so many links that one has brought it the bundle before the last hops.
	late := !s.role.ready && !s.role.lively && hop > 1 && math.Pow(ties, float64(hop)) >= float64(s.setting.Members)
	takesTurns := b.Solo() && shape.K() == 1 && s.takesTurns(now, hop)
	others := 0
	if pushes && shape.K() == 1 {
		others = s.headStart(int(hop), flood{float64(s.setting.Members), 1, headFanOut, headShare})
	}
	for peer := range s.shuffled() {
		tie, wait := s.links.At(peer).tie(), s.out.Wait(now, pace.Relay)
		if slices.Contains(holders, peer) || peer.Doubted && s.role.ready {
			continue
		}
		if tie < frame.TiePush && others > 0 && !peer.Relayed && wait < peer.RTT()/4 {
			tie, others = frame.TiePush, others-1
		}
		if late && peer.Hub() {
			tie = min(tie, frame.TieOffer)
		}
		pushed := tie == frame.TiePush && pushes && (hop == 0 || wait < peer.RTT())
		if pushed && takesTurns && s.yields(peer, b.ID) {
			s.pushLater(now, peer, b, hop)
		} else if pushed {
			s.push(now, peer, b, shape, hop)
		} else if tie >= frame.TieOffer {
			s.offer(now, peer, frame.Have{Hop: min(hop, frame.FarHop-1), ID: b.ID})
		}
	}
}

// flood describes the first hops of a bundle among some members.
type flood struct {
	members, seeds, fanOut float64
	// copies is how many may be sent in all, for each member.
	copies float64
}

// headStart returns to how many neighbours, besides those that expect it, a member sends what has come so many
// hops from the seeds. Each sends to the full fan-out until the copies are used up.
func (s *Spreader) headStart(hops int, f flood) int {
	arrives := 1 - s.group.LossIn()
	senders := max(1, f.seeds*arrives)
	left, unreached := f.copies*f.members-f.seeds, f.members-senders
	for range hops {
		if left -= senders * f.fanOut; left <= 0 || unreached < 1 {
			return 0
		}
		senders = unreached * -math.Expm1(-senders*f.fanOut*arrives/f.members)
		unreached -= senders
	}
	return int(min(f.fanOut, max(0, left/max(senders, 1))+s.node.Rand.Float64()))
}

// push sends a neighbour pieces enough to rebuild b, through the usual loss if they are several.
func (s *Spreader) push(now mono.Time, to *mesh.Peer, b *wire.Bundle, shape piece.Shape, hop frame.Hop) {
	count, start := shape.K(), 0
	switch {
	case count == 1:
	case s.paired(): // no other neighbour makes up for what is lost
		count = shape.Enough(piece.LossOf(s.group.LossIn()))
	default: // from a random start, so that the pieces of two neighbours add up
		count = min(shape.N(), int(math.Ceil(float64(count)/(1-1.5*min(s.group.LossIn(), 0.4)))))
		start = s.node.Rand.IntN(shape.N())
	}
	for i := range count {
		p := frame.Cut(&s.node.cutter, b, shape.Striped, (start+i)%shape.N())
		s.sendPiece(now, to, classOf(hop), s.encodePush(b, frame.Push{Hop: hop, Piece: p}), p)
	}
}

// encodePush returns the shortest frame that pushes a piece of b.
func (s *Spreader) encodePush(b *wire.Bundle, push frame.Push) []byte {
	if b.Solo() && push.Piece.Shape.K() == 1 {
		return frame.Lone(push).Append(s.node.buffer())
	}
	return push.Append(s.node.buffer())
}

func classOf(hop frame.Hop) pace.Class {
	if hop == 0 {
		return pace.Publish
	}
	return pace.Relay
}

// Offer has a neighbour fetch a bundle at once.
func (s *Spreader) Offer(now mono.Time, to *mesh.Peer, id wire.ID) {
	s.offer(now, to, frame.Have{Hop: frame.FarHop, ID: id})
}

// RelievePublisher offers a packed bundle to all neighbours, if this member has just fetched it from a publisher whose uplink is
// too thin for the stream. That publisher's seeds were probably dropped by its own modem, so it is the only holder that the
// others know of. Without the offers they would all go on asking it, and delay its other bundles.
func (s *Spreader) RelievePublisher(now mono.Time, publisher *mesh.Peer, id wire.ID, holders []*mesh.Peer) {
	uplink := s.Neighbour(publisher).Uplink
	if uplink == 0 || uplink >= piece.Stripes*peakSlot { // 0 means that the publisher has not stated its uplink
		return
	}
	for _, peer := range s.group.Peers() {
		if peer != publisher && !slices.Contains(holders, peer) {
			s.Offer(now, peer, id)
		}
	}
}

func (s *Spreader) offer(now mono.Time, to *mesh.Peer, have frame.Have) {
	s.out.Send(now, to, pace.Terms{Class: pace.Relay, Life: fresh}, have.Append(s.node.buffer()))
}

// shuffled yields each neighbour once, from a random start and with a random stride.
func (s *Spreader) shuffled() iter.Seq[*mesh.Peer] {
	return func(yield func(*mesh.Peer) bool) {
		peers := s.group.Peers()
		if len(peers) == 0 {
			return
		}
		// A prime over any number of links has no factor in common with it.
		strides := [...]int{65537, 65539, 65543, 65551, 65557, 65563, 65579, 65581}
		at, stride := s.node.Rand.IntN(len(peers)), strides[s.node.Rand.IntN(len(strides))]
		for range peers {
			if at = (at + stride) % len(peers); !yield(peers[at]) {
				return
			}
		}
	}
}
