package spread

import (
	"time"

	"kestrel.example/skein/internal/frame"
	"kestrel.example/skein/internal/neighbour"
	"kestrel.example/skein/internal/piece"
	"kestrel.example/skein/internal/wire"
)

const (
	// maxPushed is the most pieces that a bundle may have and still be pushed. A larger one is announced.
	maxPushed = 5
	// MaxPushed is the size in bytes of such a bundle.
	MaxPushed = maxPushed * piece.MaxLen

	// gossipBudget is the bytes a second that a member would like to get as whole bundles. A channel so
	// quiet that it allows more copies gets more, up to mostCopies; a louder one never gets under leastCopies.
	gossipBudget = 6500
	gossipMemory = 5 * time.Second
)

var (
	leastCopies, mostCopies = tune("LEAST", 2), 4.5
	// announced is how many more neighbours hear of a bundle that was not pushed to them.
	announced = int(tune("ANN", 3))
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
	copies := max(leastCopies, min(mostCopies, gossipBudget/s.gossiped.Rate(now, gossipMemory)))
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
			holders |= link.Mask()
		}
	}
	s.announce(b, hop, ^holders, announced+min(unsent, announced))
}

func (s *Spreader) push(link *neighbour.Link, b *wire.Bundle, hop frame.Hop, shape piece.Shape) {
	for index := range shape.K() {
		p := frame.Cut(&s.links.Cutter, b, false, index)
		s.send(link, frame.Push{Hop: hop, Piece: p}.Append(s.links.Scratch()), p)
	}
}

// announce tells up to count neighbours from among that this member holds b.
func (s *Spreader) announce(b *wire.Bundle, hop frame.Hop, among neighbour.Mask, count int) {
	for range count {
		link := s.links.Any(among)
		if link == nil {
			return
		}
		among &^= link.Mask()
		link.Put(frame.Have{Hop: hop, Ref: b.ID.Ref()}.Append(s.links.Scratch()))
		s.rider(link)
	}
}
