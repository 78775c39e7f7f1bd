package spread

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/neighbour"
)

// A striped bundle is cut into one stripe for each colour of member. Its publisher signs each stripe and
// sends it to a few neighbours of that colour. It floods among the members of that colour, and each of
// them passes it to its neighbours of the other colours. So everybody uploads about what it downloads,
// and a lost packet or a dead neighbour costs no round trip.

const (
	// recentBundles is how many bundles' stripes are known again: three seconds' worth.
	recentBundles = 64
	// fresh is how long after its first piece a bundle is still worth passing on unasked.
	fresh = 600 * time.Millisecond
	// streamMemory is the time over which the stream's rate is measured.
	streamMemory = time.Second
	// stripeCopies is how many copies of its own stripe a member aims to get. Each costs 0.1 Mbit/s at 300
	// messages a second. At 2, so many members get none that the p99 wait rises by a tenth.
	stripeCopies = 2.4
)

// relayed is the stripes of one bundle that this member has passed on.
type relayed struct {
	ref     wire.ID
	stripes piece.Set
}

// record returns what has been passed on of a bundle, or nil.
func (s *Spreader) record(ref wire.ID) *relayed {
	for i := range s.recent {
		if r := &s.recent[(s.newest-i)&(recentBundles-1)]; r.ref == ref {
			return r
		}
	}
	return nil
}

func (s *Spreader) newRecord(ref wire.ID, size int) *relayed {
	if s.recent == nil {
		s.recent = make([]relayed, recentBundles)
	}
	now := s.links.Now
	s.streamedAt, s.newest = now, (s.newest+1)%recentBundles
	s.streamed.Add(now, streamMemory, float64(size))
	s.links.Need(s.streamed.Rate(now, streamMemory))
	s.stripe.bundle(now, stripeCopies, s.guessStripeReach)
	s.recent[s.newest] = relayed{ref: ref}
	s.reorder()
	return &s.recent[s.newest]
}

func (s *Spreader) guessStripeReach() frame.Reach {
	siblings := 0
	for _, link := range s.links.All {
		if link.Colour == s.links.Colour {
			siblings++
		}
	}
	return flood{s.links.Members / mesh.Colours, siblings, maxSeeds - 1}.reach(stripeCopies)
}

// standIn returns the colour that does the work of a colour: itself if it is present, or else the nearest
// one below. Only small channels lack colours, and there all members see the same ones.
func standIn(colour int, present func(int) bool) int {
	for range mesh.Colours {
		if present(colour) {
			break
		}
		colour = (colour + mesh.Colours - 1) % mesh.Colours
	}
	return colour
}

// Stripe relays a signed stripe if it is new. Held says that this member has the bundle already.
func (s *Spreader) Stripe(from *neighbour.Link, stripe *frame.Stripe, held bool) {
	p, mine := stripe.Piece, s.links.Colour
	if p.Index == mine {
		s.stripe.copies++
	}
	r := s.record(p.ID)
	if held || r != nil && r.stripes.Has(p.Index) {
		return
	}
	if !s.links.Codec.VerifySignature(stripe.Publisher, stripe.AppendSigned(s.links.Scratch(), s.links.Channel), stripe.Signature) {
		s.links.Counters.Rejected++
		return
	}
	if r == nil {
		if !s.credit.take(s.links.Now, stripe.Publisher) {
			s.links.Counters.OverQuota++
			return
		}
		r = s.newRecord(p.ID, p.Shape.Size)
	}
	r.stripes = r.stripes.With(p.Index)
	if p.Index == mine {
		s.stripe.first(stripe.Hop)
	}
	stripe.Hop = stripe.Hop.Next()
	sent := from.Mask()
	if stripe.Hop < frame.FarHop && !s.links.Metered {
		sent |= s.flood(stripe, from)
	}
	s.supply(p, sent)
}

// flood passes a signed stripe to the neighbours of its colour, or if there are none, of this member's.
func (s *Spreader) flood(stripe *frame.Stripe, from *neighbour.Link) (sent neighbour.Mask) {
	colour, guess := stripe.Piece.Index, frame.Reach(0)
	if !slices.ContainsFunc(s.links.All, func(link *neighbour.Link) bool { return link.Colour == colour && !link.Spent() }) {
		colour = s.links.Colour
	}
	for _, link := range s.links.All {
		if link.Colour != colour || link == from {
			continue
		}
		reach := link.Order.StripeReach
		if reach == 0 {
			if guess == 0 {
				guess = s.guessStripeReach()
			}
			reach = guess
		}
		if (colour != s.links.Colour || within(s.links.Rand, stripe.Hop, reach)) && s.links.CanSpare() {
			s.send(link, stripe.Append(s.links.Scratch()), stripe.Piece)
			s.rider(link)
			sent |= link.Mask()
		}
	}
	return sent
}

// supply sends one stripe to the neighbours that have ordered it.
func (s *Spreader) supply(p frame.Piece, except neighbour.Mask) {
	for _, link := range s.links.All {
		if s.ordered(link).Has(p.Index) && !except.Has(link) && s.links.CanSpare() {
			s.send(link, p.Append(s.links.Scratch()), p)
			s.rider(link)
		}
	}
}

// ordered returns the stripes that link is to be sent.
func (s *Spreader) ordered(link *neighbour.Link) piece.Set {
	switch {
	case s.Reserved || s.supplies.At(link).declined:
		return 0
	case link.Order.Flags&frame.OrderStripes != 0:
		return link.Order.Stripes
	case link.Colour == s.links.Colour || s.links.Metered:
		return 0
	}
	return 1 << s.links.Colour
}

// Rebuilt takes a bundle of the stream that this member now holds, age after it first heard of it.
// Stripes that were ordered and have not come this way are cut from it.
func (s *Spreader) Rebuilt(b *wire.Bundle, age time.Duration, asked bool, holders neighbour.Mask) {
	if age > fresh {
		return
	}
	if s.pulled -= s.pulled / 8; asked {
		s.pulled += 1.0 / 8
	}
	r := s.record(b.ID)
	if r == nil {
		r = s.newRecord(b.ID, len(b.Raw))
	}
	var owed piece.Set
	for _, link := range s.links.All {
		owed |= s.ordered(link)
	}
	owed, r.stripes = owed&^r.stripes, 1<<piece.Stripes-1
	for index := range piece.Stripes {
		if owed.Has(index) {
			s.supply(frame.Cut(&s.links.Cutter, b, true, index), holders)
		}
	}
	s.feedHungry(b, holders)
}

// feedHungry announces b to the neighbours that stripes do not reach. A neighbour that has not said is
// taken to be as well placed as this member.
func (s *Spreader) feedHungry(b *wire.Bundle, holders neighbour.Mask) {
	var hungry neighbour.Mask
	for _, link := range s.links.All {
		flags := link.Order.Flags
		if flags&frame.OrderStripes == 0 {
			flags = s.flags
		}
		if flags&frame.OrderHungry != 0 || link.Demand() < mesh.Ready {
			hungry |= link.Mask()
		}
	}
	if hungry &^= holders; hungry != 0 && s.links.CanSpare() {
		s.announce(b, frame.FarHop, hungry, calmLinks)
	}
}
