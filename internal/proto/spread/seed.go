package spread

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/neighbour"
)

const (
	// maxSeeds is the most copies of a stripe that its publisher sends.
	maxSeeds = 3
	// seedCredit is how far ahead of its allowance it may send for the second.
	seedCredit = 100 * time.Millisecond
)

// fewTakers is the neighbours under which each takes so many stripes that second copies gain nothing.
const fewTakers = 5

// Seed publishes b as stripes. Every colour gets one copy, and more as far as the uplink allows.
func (s *Spreader) Seed(b *wire.Bundle, key ed25519.PrivateKey) {
	s.newRecord(b.ID, len(b.Raw)).stripes = 1<<piece.Stripes - 1
	seeds := s.seeds()
	var stripes [piece.Stripes]frame.Stripe
	start := s.links.Rand.IntN(piece.Stripes) // so that the same colours do not always go short
	for round := range maxSeeds {
		for i := range stripes {
			colour := (start + i) % piece.Stripes
			stripe, takers := &stripes[colour], seeds[standIn(colour, func(c int) bool { return len(seeds[c]) > 0 })]
			// A sole taker gets a second copy against loss, unless the channel is so small that it takes many stripes.
			if round >= len(takers) && (round > 1 || len(takers) == 0 || len(s.links.All) < fewTakers) || round > 0 && !s.affordsSeed(round) {
				continue
			}
			if round == 0 {
				*stripe = frame.Stripe{Publisher: wire.KeyOf(key), Piece: frame.Cut(&s.links.Cutter, b, true, colour)}
				stripe.Signature = wire.Signature(ed25519.Sign(key, stripe.AppendSigned(s.links.Scratch(), s.links.Channel)))
			}
			link := takers[round%len(takers)]
			s.send(link, stripe.Append(s.links.Scratch()), stripe.Piece)
			s.rider(link)
			s.links.Flush()
		}
	}
	s.feedHungry(b, 0)
}

// affordsSeed reports whether a further copy of a stripe may be sent. The second goes on credit, as far as
// an uplink's queue holds it: a stripe that is lost on its first hop is lost to everybody. On a slow
// uplink that credit would hold back the next bundle.
func (s *Spreader) affordsSeed(round int) bool {
	return s.links.CanSpare() || round == 1 && !s.links.WeakCarrier() && s.links.Spared() < s.links.Now.Add(seedCredit)
}

// seeds returns the neighbours of each colour, best first.
func (s *Spreader) seeds() (seeds [mesh.Colours][]*neighbour.Link) {
	ranked := slices.Clone(s.links.All)
	slices.SortStableFunc(ranked, func(a, b *neighbour.Link) int { return cmp.Compare(s.seedCost(a), s.seedCost(b)) })
	allSpent := !slices.ContainsFunc(ranked, func(link *neighbour.Link) bool { return !link.Spent() })
	for _, link := range ranked {
		if !link.Spent() || allSpent {
			seeds[link.Colour] = append(seeds[link.Colour], link)
		}
	}
	return seeds
}

func (s *Spreader) seedCost(link *neighbour.Link) time.Duration {
	if s.links.Now.Sub(link.Heard) > unorderedSilence {
		return link.RTT() + time.Second
	}
	return link.RTT()
}
