package spread

import (
	"encoding/binary"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
)

const (
	// maxPushed is the most pieces that a bundle may have and still be pushed. A larger one is announced.
	maxPushed = 5

	// SmallChannel is the size under which a flood is over in three hops, so that a pull costs as much
	// time as the flood itself.
	SmallChannel = 128
	// gossipBudget and smallBudget are the bytes a second that a member would like to be pushed, in a
	// large channel and in a small one. They set the copies of each bundle, within these bounds.
	gossipBudget, smallBudget = 3000, 30_000
	leastCopies, mostCopies   = 1.1, 3.5
	leastParents, mostParents = 2, 4
	gossipMemory              = 5 * time.Second
	// cleanLoss is the loss under which one parent fewer than the most will do: three then fail together less
	// often than four do at 10%. Fewer would lengthen the paths.
	cleanLoss = 0.04
	// heard is how many neighbours get a copy or an announcement. With fewer, over 2% of members get neither.
	heard = 4.5
	// mentionFor is how long a bundle is announced in packets that go out anyway.
	mentionFor = 200 * time.Millisecond
)

// Pushed counts a copy that a neighbour has pushed.
func (s *Spreader) Pushed(push frame.Push) {
	if push.Piece.Index == 0 {
		s.whole.copies++
	}
}

// Gossip passes on a whole bundle, which has come so many hops, to neighbours not known to hold it.
func (s *Spreader) Gossip(b *wire.Bundle, hop frame.Hop, holders neighbour.Mask) {
	now, shape := s.links.Now, piece.Shape{Size: len(b.Raw)}
	if hop == frame.FarHop || shape.K() > maxPushed {
		// No flood brought it here, so none may have reached the neighbours.
		s.announce(b, hop, ^holders, calmLinks)
		return
	}
	s.gossiped.Add(now, gossipMemory, float64(len(b.Raw)+neighbour.PacketOverhead))
	budget := float64(gossipBudget)
	if s.links.Members < SmallChannel {
		budget = smallBudget
	}
	copies := max(leastCopies, min(mostCopies, budget/s.gossiped.Rate(now, gossipMemory)))
	guess := flood{s.links.Members, len(s.links.All), len(s.links.All)}.reach(copies)
	if hop > 0 {
		s.whole.first(hop - 1)
		s.whole.bundle(now, copies, func() frame.Reach { return guess })
	}
	unsent := 0
	for _, link := range s.links.All {
		reach := link.Order.WholeReach
		if reach == 0 {
			reach = guess
		}
		switch {
		case holders.Has(link) || hop > 0 && !within(s.links.Rand, hop, reach):
		case !s.links.CanSpare() || hop > 0 && s.links.Metered:
			unsent++
		default:
			s.push(link, b, hop, shape)
			s.mention(link)
			holders |= link.Mask()
		}
	}
	holders |= s.announce(b, hop, ^holders, min(max(1, int(heard-copies+0.5))+unsent, calmLinks))
	copy(s.latest[1:], s.latest[:])
	s.latest[0] = gossiped{frame.Have{Hop: hop, ID: b.ID}, holders, now}
}

// gossiped is a bundle that was passed on lately, and the neighbours that know of it.
type gossiped struct {
	have frame.Have
	told neighbour.Mask
	at   mono.Time
}

// mention adds announcements of the latest bundles to a packet that goes to link anyway. They cost a
// fifth of a packet of their own, and reach the members that a flood passed by.
func (s *Spreader) mention(link *neighbour.Link) {
	for i := range s.latest {
		if g := &s.latest[i]; !g.told.Has(link) && s.links.Now.Sub(g.at) < mentionFor && g.have.ID.Height > 0 {
			g.told |= link.Mask()
			link.Put(g.have.Append(s.links.Scratch()))
		}
	}
	s.rider(link)
}

// parentReach returns the reach to order from link in a small channel. A flood there is over in three hops,
// so a few fixed neighbours that send everything leave fewer members out than as many copies drawn by lot.
func (s *Spreader) parentReach(link *neighbour.Link) frame.Reach {
	most := float64(mostParents)
	if s.links.Group().LossIn() < cleanLoss {
		most--
	}
	parents := max(leastParents, min(most, smallBudget/s.gossiped.Rate(s.links.Now, gossipMemory)))
	lot := func(l *neighbour.Link) uint64 { return binary.BigEndian.Uint64(l.Key[:]) * (2*s.salt + 1) }
	for _, other := range s.links.All {
		if lot(other) < lot(link) && !other.Spent() {
			parents--
		}
	}
	if parents < 1 || link.Spent() && len(s.links.All) > mostParents {
		return perHop
	}
	return frame.Reach(maxReach)
}

func (s *Spreader) push(link *neighbour.Link, b *wire.Bundle, hop frame.Hop, shape piece.Shape) {
	for index := range shape.K() {
		p := frame.Cut(&s.links.Cutter, b, false, index)
		s.send(link, frame.Push{Hop: hop, Piece: p}.Append(s.links.Scratch()), p)
	}
}

// announce tells up to count neighbours from among that this member holds b.
func (s *Spreader) announce(b *wire.Bundle, hop frame.Hop, among neighbour.Mask, count int) (told neighbour.Mask) {
	if s.links.Jammed() {
		count = min(count, 1)
	}
	for range count {
		link := s.links.Any(among &^ told)
		if link == nil {
			break
		}
		told |= link.Mask()
		link.Put(frame.Have{Hop: hop, ID: b.ID}.Append(s.links.Scratch()))
		s.mention(link)
	}
	return told
}
