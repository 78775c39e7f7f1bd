package neighbour

import (
	"math"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
)

// The channels of a node share its allowance. Each has a small part of its own, which is all that a quiet
// one needs. Busy ones share the rest by the rates of their streams, and take no more orders than fit.

const (
	// ownPart is the part of the allowance that one channel may spend whatever the others do, and
	// ownParts the most that all may spend in that way.
	ownPart, ownParts = 1.0 / 8, 1.0 / 3
	// streamFor is how long a stream's rate counts.
	streamFor = 2 * time.Second
	// stripeOverhead is the bytes a second of headers on one stripe of a stream: twenty packets.
	stripeOverhead = 20 * (PacketOverhead + 20)
	// chores is what a member of a busy channel sends besides its orders, in stripes: its part in flooding
	// its colour, and repair, summaries and receipts.
	chores = 6
	// carrierShare is how many times the rate of its streams a carrier needs to seed each stripe twice, and
	// to beat and repair as well.
	carrierShare = 6.5
	// chokedOffer is the least offer that can be told, in bytes a second.
	chokedOffer = 20_000
	// planned is the part of the allowance that orders may fill. The rest is for swings and quiet channels.
	planned = 0.85
)

// stream is the rate of one channel's striped bundles.
type stream struct {
	channel wire.ChannelID
	rate    float64 // bytes a second
	at      mono.Time
}

// Need notes that the channel streams so many bytes a second.
func (s *Set) Need(rate float64) {
	s.streams = slices.DeleteFunc(s.streams, func(old stream) bool { return old.channel == s.Channel || s.Now.Sub(old.at) >= streamFor })
	s.streams = append(s.streams, stream{s.Channel, rate, s.Now})
}

// streaming returns the bytes a second of all the node's streams, and how many they are.
func (p *Port) streaming() (rate float64, count int) {
	for i := range p.streams {
		if s := &p.streams[i]; p.Now.Sub(s.at) < streamFor {
			rate, count = rate+s.rate, count+1
		}
	}
	return rate, count
}

// Room returns how many orders for a stripe the uplink has room for, in each busy channel. It is negative
// if there is not even room for the chores.
func (p *Port) Room() int {
	rate, count := p.streaming()
	if count == 0 || p.capacity.rate == 0 {
		return math.MaxInt
	}
	return int(math.Floor(planned*usable*p.capacity.rate/(rate/piece.Needed+float64(count)*stripeOverhead))) - chores
}

// WeakCarrier reports whether the uplink has proved too slow to publish a stream.
func (p *Port) WeakCarrier() bool { return p.capacity.bound(p.CarrierNeed()) < p.CarrierNeed() }

// CarrierNeed returns the bytes a second that this node would need to publish its streams.
func (p *Port) CarrierNeed() float64 {
	rate, _ := p.streaming()
	return rate * carrierShare
}

// Choked reports whether packets have lately queued on their way to this node. A carrier takes in several
// copies of every message, so it needs its downlink as much as its uplink.
func (s *Set) Choked() bool {
	if s.Choking() {
		s.chokedUntil = s.Now.Add(forgetAfter)
	}
	return s.Now < s.chokedUntil
}

// Choking reports whether they do now.
func (s *Set) Choking() bool {
	return s.Lazy && s.jammedNow() && !s.jam.outward && s.Now.Sub(s.capacity.cutAt) > jamHold
}

// Offer returns the bytes a second that the node could carry with: what its uplink has been seen to carry,
// if only in bursts, or next to nothing if it is choked. It is 0 if unknown.
func (s *Set) Offer() float64 {
	if s.Choked() {
		return chokedOffer
	}
	return s.capacity.proven
}

func part(limit flow.Limit, share float64) flow.Limit {
	return flow.Limit{Rate: limit.Rate * share, Burst: minBurst}
}

func (s *Set) spend(frames int) {
	bytes, limit := frames+PacketOverhead, s.limit()
	if s.own.Take(s.Now, part(limit, ownPart), bytes) && s.bucket.Left(s.Now, limit) <= 0 {
		s.owned.Take(s.Now, part(limit, ownParts), bytes)
	}
	s.charge(bytes)
}

func (s *Set) withinOwn(limit flow.Limit) bool {
	return s.own.Left(s.Now, part(limit, ownPart)) > minBurst/2 && s.owned.Left(s.Now, part(limit, ownParts)) > 0
}

// CanSpare reports whether the channel may send something that it does not have to.
func (s *Set) CanSpare() bool {
	limit := s.limit()
	return s.bucket.Left(s.Now, limit) > 0 || s.withinOwn(limit)
}

// Spared returns when CanSpare is sure to be true again.
func (s *Set) Spared() mono.Time {
	limit := s.limit()
	if s.withinOwn(limit) {
		return s.Now.Add(time.Millisecond)
	}
	return s.bucket.Refilled(s.Now, limit)
}
