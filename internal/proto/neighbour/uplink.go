package neighbour

import (
	"math"
	"time"

	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/pace"
)

// These answer, from the scheduler, the parts that do not yet leave such decisions to it.

const (
	// PacketOverhead is about the bytes that IP, UDP and a link add to a packet's frames.
	PacketOverhead = mesh.PacketOverhead
	// jamDelay is the wait for the uplink that counts as a jam.
	jamDelay = 130 * time.Millisecond
	// stripeOverhead is the bytes a second of headers on one stripe of a stream: twenty packets.
	stripeOverhead = 20 * (PacketOverhead + 20)
	// chores is what a member of a busy channel sends besides its orders, in stripes.
	chores = 6
	// carrierShare is how many times the rate of its stream a carrier needs.
	carrierShare = 6.5
	// planned is the part of its share that a channel's orders may fill.
	planned = 0.8
)

// Jammed reports whether frames wait long for the uplink.
func (s *Set) Jammed() bool { return s.Out.Wait(s.Now, pace.Relay) > jamDelay }

// Jamming is Jammed.
func (s *Set) Jamming() bool { return s.Jammed() }

// Crowded is Jammed.
func (s *Set) Crowded() bool { return s.Jammed() }

// Recovering is Jammed.
func (s *Set) Recovering() bool { return s.Jammed() }

// Choked is never true: the senders' schedulers look after a slow downlink.
func (s *Set) Choked() bool { return false }

// Choking is Choked.
func (s *Set) Choking() bool { return false }

// CanSpare reports whether the channel may send something that it does not have to.
func (s *Set) CanSpare() bool { return s.Out.Wait(s.Now, pace.Spare) < jamDelay/2 }

// Spared returns when CanSpare is likely to be true again.
func (s *Set) Spared() mono.Time {
	return s.Now.Add(max(0, s.Out.Wait(s.Now, pace.Spare)-jamDelay/2) + time.Millisecond)
}

// AtEase reports whether nothing waits.
func (s *Set) AtEase() bool { return s.Out.Wait(s.Now, pace.Spare) == 0 }

// HistoryAt returns when more history may be queued.
func (s *Set) HistoryAt() mono.Time {
	wait := max(0, s.Out.Wait(s.Now, pace.History)-jamDelay/4)
	s.serving = wait == 0
	return s.Now.Add(wait)
}

// SentHistory ends the pieces that HistoryAt allowed.
func (s *Set) SentHistory(int, time.Duration) { s.serving = false }

// Need notes that the channel streams so many bytes a second.
func (s *Set) Need(rate float64) { s.stream = rate }

// Room returns how many orders for a stripe the uplink has room for.
func (s *Set) Room() int {
	up := s.Out.Uplink()
	if s.stream == 0 || !up.Limited {
		return math.MaxInt
	}
	return int(planned*up.Share/(s.stream/piece.Needed+stripeOverhead)) - chores
}

// WeakCarrier reports whether the uplink has proved too slow to publish the stream.
func (s *Set) WeakCarrier() bool {
	up := s.Out.Uplink()
	return up.Limited && up.Proven < s.CarrierNeed()
}

// CarrierNeed returns the bytes a second that this node would need to publish the stream.
func (s *Set) CarrierNeed() float64 { return s.stream * carrierShare }

// Offer returns the bytes a second that the uplink has been seen to carry.
func (s *Set) Offer() float64 { return s.Out.Uplink().Proven }
