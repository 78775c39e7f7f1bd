package spread

import (
	"slices"

	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/neighbour"
)

// A member that sent its neighbours only some of the stripes that they count on would make them all wait.
// So one with a slow uplink tells as many as it must that it is spent, and serves the others in full.

// declines reports whether link is to expect nothing of this member.
func (s *Spreader) declines(link *neighbour.Link) bool {
	return s.Streaming() && (s.supplies.At(link).declined || s.links.Room() < 0)
}

// fitOrders declines the newest neighbours whose orders the uplink has no room for, or takes one back.
func (s *Spreader) fitOrders() {
	room := s.links.Room()
	for _, link := range s.links.All {
		room -= s.ordered(link).Len()
	}
	for _, link := range slices.Backward(s.links.All) {
		// The crew would take it to mean that this member cannot start a flood.
		if count := s.ordered(link).Len(); room < 0 && count > 0 && link.Demand() != mesh.Carrier {
			room += count
			s.decline(link, true)
		}
	}
	for _, link := range s.links.All {
		if room > 1 && s.supplies.At(link).declined {
			room -= 2
			s.decline(link, false)
		}
	}
}

func (s *Spreader) decline(link *neighbour.Link, declined bool) {
	s.supplies.At(link).declined = declined
	link.Put(s.Order(link).Append(s.links.Scratch()))
}
