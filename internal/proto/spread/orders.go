package spread

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
)

const (
	// reorderEvery is how often a member reconsiders whom it gets stripes from.
	reorderEvery = 200 * time.Millisecond
	// A neighbour is passed over after this much silence: one that supplies a stripe, and any other.
	orderedSilence, unorderedSilence = 400 * time.Millisecond, 1600 * time.Millisecond
	// hopTime is about what one hop takes, to weigh a supplier's depth against its distance.
	hopTime = 40 * time.Millisecond
	// loyalty is how much better another supplier must be to replace the present one.
	loyalty = 20 * time.Millisecond
	// absence is the share of stripes that their supplier is taken not to have in time.
	absence = 0.02
	// shortfall is the share of bundles for which a member accepts to be short of stripes, and to ask. It
	// must stay under 1%, or the round trip shows in the p99 wait.
	shortfall = 0.008
	// Over heavyStream bytes a second, each stripe costs so much upload that a member accepts heavyShortfall.
	heavyStream, heavyShortfall = 120_000, 0.04
)

// supply is what this member has ordered from one neighbour.
type supply struct {
	stripes piece.Set
	since   mono.Time
	placed  bool
	// declined is true while this member takes no orders from the neighbour.
	declined bool
}

// Down forgets a neighbour.
func (s *Spreader) Down(link *neighbour.Link) { s.supplies.Reset(link) }

// Order returns what this member wants from link.
func (s *Spreader) Order(link *neighbour.Link) frame.Order {
	order := frame.Order{WholeReach: frame.Reach(s.whole.reach), StripeReach: frame.Reach(s.stripe.reach), Depth: frame.Reach(s.stripe.depth)}
	if s.links.Members < SmallChannel {
		order.WholeReach = s.parentReach(link)
	}
	if supply := s.supplies.At(link); supply.placed && s.Streaming() {
		order.Flags, order.Stripes = s.flags|frame.OrderStripes, supply.stripes
	}
	if s.Reserved || s.links.Metered || s.declines(link) {
		order.Flags |= frame.OrderSpent
	}
	order.Flags |= frame.UplinkFlags(s.links.Offer())
	return order
}

// reorder chooses a supplier for as many stripes as this member's loss calls for.
func (s *Spreader) reorder() {
	now := s.links.Now
	idle := now.Sub(s.orderedAt) > streamLinger
	if now.Sub(s.orderedAt) < reorderEvery {
		return
	}
	s.orderedAt = now
	var best [mesh.Colours]*neighbour.Link
	for _, link := range s.links.All {
		if idle {
			*s.supplies.At(link) = supply{since: now}
		}
		if other := best[link.Colour]; s.supplies.At(link).usable(now, link) && (other == nil || s.delay(link) < s.delay(other)) {
			best[link.Colour] = link
		}
	}
	orders, count := s.choose(&best)
	if s.flags = 0; count < piece.Needed+2 || s.pulled > 0.6 {
		s.flags = frame.OrderHungry
	}
	if idle {
		return // silence meant nothing until now, and neighbours send their own colours unasked
	}
	s.fitOrders()
	for _, link := range s.links.All {
		supply := s.supplies.At(link)
		if stripes := orders[link.Slot]; stripes != supply.stripes || !supply.placed {
			supply.stripes, supply.placed = stripes, true
			if stripes != 0 {
				supply.since = now
			}
			link.Put(s.Order(link).Append(s.links.Scratch()))
		}
	}
}

func (p *supply) usable(now mono.Time, link *neighbour.Link) bool {
	silence := unorderedSilence
	if p.stripes != 0 {
		silence = orderedSilence + link.RTT()
	}
	return !link.Spent() && (now.Sub(max(link.Heard, p.since)) < silence)
}

// delay estimates how late link's stripes come.
func (s *Spreader) delay(link *neighbour.Link) time.Duration {
	delay := link.RTT()/2 + time.Duration(link.Order.Depth)*hopTime/perHop
	if s.supplies.At(link).stripes != 0 {
		delay -= loyalty
	}
	if link.Relayed {
		delay += time.Second
	}
	return delay
}

// choose returns the stripes to order, by slot, and how many this member can then count on.
func (s *Spreader) choose(best *[mesh.Colours]*neighbour.Link) (orders [mesh.MaxPeers]piece.Set, count int) {
	accepted := shortfall
	if s.streamed.Rate(s.links.Now, streamMemory) > heavyStream {
		accepted = heavyShortfall
	}
	mine, wanted := s.links.Colour, stripesFor(s.links.Group().LossIn()+absence, accepted)
	suppliers := make([]*neighbour.Link, 0, mesh.Colours)
	for colour, link := range best {
		if link != nil && colour != mine {
			suppliers = append(suppliers, link)
		}
	}
	slices.SortStableFunc(suppliers, func(a, b *neighbour.Link) int { return cmp.Compare(s.delay(a), s.delay(b)) })
	suppliers = suppliers[:min(len(suppliers), wanted-1)]
	for _, link := range suppliers {
		orders[link.Slot] = 1 << link.Colour
	}
	count = 1 + len(suppliers)
	// In a larger channel a stand-in has the stripe only once it has the whole bundle.
	small, extra := s.links.Members < 2*mesh.Colours, 0
	for colour := range mesh.Colours {
		other := standIn(colour, func(c int) bool { return c == mine || best[c] != nil })
		if other == colour || count+extra >= wanted || other == mine && !small {
			continue
		}
		if extra++; other != mine {
			orders[best[other].Slot] = orders[best[other].Slot].With(colour)
		}
	}
	if small {
		count += extra
	}
	return orders, count
}

// stripesFor returns how many stripes to order so that, at this loss, too few arrive only rarely.
func stripesFor(loss, accepted float64) int {
	loss = min(loss, 0.9)
	for n := piece.Needed + 2; n < piece.Stripes; n++ {
		// The binomial odds of each count of arrivals under piece.Needed, built up term by term.
		short, term := 0.0, math.Pow(loss, float64(n))
		for arrivals := range piece.Needed {
			short += term
			term *= float64(n-arrivals) / float64(arrivals+1) * (1 - loss) / loss
		}
		if short <= accepted {
			return n
		}
	}
	return piece.Stripes
}
