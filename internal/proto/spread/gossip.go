package spread

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/pace"
)

const (
	offerFanOut               = 8
	smallBudget               = 30_000
	leastCopies, mostCopies   = 1.1, 3.5
	leastParents, mostParents = 2, 4
	cleanLoss                 = 0.04
	mentionFor                = 200 * time.Millisecond
)

// gossip is the state of a channel's whole bundles.
type gossip struct {
	reach reachControl
	salt  uint64
	// traffic counts the bytes of all live bundles, and busyAt is when their rate was last over busyRate.
	traffic flow.Meter
	busyAt  mono.Time
	active  bool
	latest  [2]mention
}

// mention is a bundle that was passed on lately, and the neighbours that know of it.
type mention struct {
	have frame.Have
	told []*mesh.Peer
	at   mono.Time
}

func (g *gossip) busy(now mono.Time) bool { return now.Sub(g.busyAt) < 16*streamLinger }

func (s *Spreader) noteTraffic(now mono.Time, b *wire.Bundle) {
	g := &s.gossip
	if g.traffic.Add(now, gossipMemory, float64(len(b.Raw))); g.traffic.Rate(now, gossipMemory) > busyRate {
		if g.busyAt = now; !s.role.ready {
			s.replan(now)
		}
	}
}

// Pushed counts a copy that a neighbour has pushed.
func (s *Spreader) Pushed(push frame.Push) {
	if push.Piece.Index == 0 {
		s.gossip.reach.copies++
	}
}

// pass passes on a whole bundle, which has come so many hops, to neighbours not known to hold it.
func (s *Spreader) pass(now mono.Time, b *wire.Bundle, hop frame.Hop, holders []*mesh.Peer) {
	g, peers := &s.gossip, s.group.Peers()
	have, shape := frame.Have{Hop: hop, ID: b.ID}, piece.Shape{Size: len(b.Raw)}
	told := append(g.latest[len(g.latest)-1].told[:0], holders...)
	untold := func(peer *mesh.Peer) bool { return !slices.Contains(told, peer) }
	if hop == frame.FarHop || shape.K() > maxPushed {
		// No flood brought it here, so none may have reached the neighbours.
		g.latest[len(g.latest)-1] = mention{}
		s.offer(now, have, offerFanOut, untold)
		return
	}
	g.latest[len(g.latest)-1] = mention{}
	s.node.gossiped.Add(now, gossipMemory, float64(len(b.Raw)+mesh.PacketOverhead))
	budget := float64(gossipBudget)
	if s.setting.Members < SmallChannel {
		budget = smallBudget
	}
	copies := max(leastCopies, min(mostCopies, budget/s.node.gossiped.Rate(now, gossipMemory)))
	guess := flood{float64(s.setting.Members), len(peers), len(peers)}.reach(copies)
	if g.active = true; hop > 0 {
		g.reach.first(hop - 1)
		g.reach.bundle(now, copies, func() frame.Reach { return guess })
	}
	s.wake(max(now, s.plannedAt.Add(news)))
	unsent := 0
	for _, peer := range peers {
		switch {
		case hop > 0 && !within(s.node.Rand, hop, cmp.Or(s.links.At(peer).heard.WholeReach, guess)) || peer.Doubted || !untold(peer):
		case hop > 0 && s.role.metered || s.out.Wait(now, pace.Relay) > peer.RTT():
			unsent++
		default:
			s.push(now, peer, b, hop, shape)
			s.mention(now, peer)
			told = append(told, peer)
		}
	}
	s.offer(now, have, min(max(1, int(heard-copies+0.5))+unsent, offerFanOut), func(peer *mesh.Peer) bool {
		if !untold(peer) {
			return false
		}
		told = append(told, peer)
		return true
	})
	copy(g.latest[1:], g.latest[:])
	g.latest[0] = mention{have, told, now}
}

// mention adds offers of the latest bundles to a packet that goes to peer anyway. They cost a third of a
// packet of their own, and reach the members that a flood passed by.
func (s *Spreader) mention(now mono.Time, peer *mesh.Peer) {
	for i := range s.gossip.latest {
		if m := &s.gossip.latest[i]; now.Sub(m.at) < mentionFor && m.have.ID.Height > 0 && !slices.Contains(m.told, peer) {
			m.told = append(m.told, peer)
			s.out.Send(now, peer, pace.Terms{Class: pace.Relay, Life: fresh}, m.have.Append(s.node.buffer()))
		}
	}
}

// chooseParents sets the reach for whole bundles on each link of a small channel. A flood there is over in three
// hops, so a few fixed neighbours that send everything leave fewer members out than as many copies drawn by lot.
func (g *gossip) chooseParents(now mono.Time, s *Spreader) {
	peers := s.group.Peers()
	if !g.active || s.setting.Members >= SmallChannel {
		for _, peer := range peers {
			s.links.At(peer).wholeReach = 0
		}
		return
	}
	most := float64(mostParents)
	if s.group.LossIn() < cleanLoss {
		most--
	}
	parents := int(max(leastParents, min(most, smallBudget/s.node.gossiped.Rate(now, gossipMemory))))
	lot := func(peer *mesh.Peer) uint64 {
		lot := binary.BigEndian.Uint64(peer.Key[:]) * (2*g.salt + 1) >> 1
		if s.Spent(peer) || peer.Doubted {
			lot |= 1 << 63
		}
		return lot
	}
	ranked := append(make([]*mesh.Peer, 0, 64), peers...)
	slices.SortFunc(ranked, func(a, b *mesh.Peer) int { return cmp.Compare(lot(a), lot(b)) })
	for i, peer := range ranked {
		if s.links.At(peer).wholeReach = perHop; i < parents {
			s.links.At(peer).wholeReach = frame.Reach(maxReach)
		}
	}
}

func (s *Spreader) push(now mono.Time, to *mesh.Peer, b *wire.Bundle, hop frame.Hop, shape piece.Shape) {
	class := pace.Relay
	if hop == 0 {
		class = pace.Publish
	}
	for index := range shape.K() {
		p := frame.Cut(&s.node.cutter, b, false, index)
		s.sendPiece(now, to, class, frame.Push{Hop: hop, Piece: p}.Append(s.node.buffer()), p)
	}
}

// offer tells up to count neighbours, drawn from those that take, that this member holds a bundle.
func (s *Spreader) offer(now mono.Time, have frame.Have, count int, takes func(*mesh.Peer) bool) {
	for peer := range s.shuffled() {
		if count > 0 && takes(peer) {
			s.out.Send(now, peer, pace.Terms{Class: pace.Relay, Life: fresh}, have.Append(s.node.buffer()))
			s.mention(now, peer)
			count--
		}
	}
}

// shuffled yields each neighbour once, from a random start and with a random stride.
func (s *Spreader) shuffled() func(yield func(*mesh.Peer) bool) {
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
