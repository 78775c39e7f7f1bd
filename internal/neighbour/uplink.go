package neighbour

import (
	"time"

	"kestrel.example/skein/internal/flow"
	"kestrel.example/skein/internal/mono"
)

const (
	// PacketOverhead is about the bytes that IP, UDP and a link add to a packet's frames.
	PacketOverhead = 54
	// letterOverhead is what a letter adds on top of that.
	letterOverhead = 24

	// usualRate is the bytes a second that a node allows itself to send: 4.4 Mbit/s.
	usualRate = 550_000
	// streamShare is how many times the stream's own rate it allows itself in a channel too fast for that.
	// A carrier needs this much to send every stripe twice.
	streamShare = 4.8
	// relayShare is how many times the rate of its streams a member sends when it relays its part.
	relayShare = 2.6
	// burstTime is for how long the allowance may be saved up, in seconds.
	burstTime = 0.07
	// minBurst is the least allowance that may be saved up, in bytes: a message to each of a few neighbours.
	minBurst = 8 << 10
	// needFor is how long a stream's rate counts.
	needFor = 2 * time.Second

	// A node that has been strained for boostAfter reviews in a row, with no queue on its uplink, raises
	// its allowance by boostStep a review, up to maxBoost times. A short catch-up never gets that far.
	boostAfter = 6
	boostStep  = 1.15
	maxBoost   = 64
	// boostFall is the part of a raised allowance that a review without strain leaves.
	boostFall = 0.8
	// It is strained if strainShare of what it sends is history that has waited for strainWait.
	strainShare = 0.4
	strainWait  = 15 * time.Millisecond
)

// uplink is a node's allowance for sending. What must be sent is sent on credit. What merely helps, such
// as a second copy, is sent only while something is left, and history only while half is.
type uplink struct {
	// Queue returns the standing queue on the node's own uplink. It may be nil.
	Queue func() time.Duration

	bucket   flow.Bucket
	stream   float64 // bytes a second of the fastest stream
	streamAt mono.Time
	capacity capacity
	boost    float64 // how much is added to the allowance, as a multiple of it

	// Since reviewedAt: the bytes sent, and the history among them that had to wait.
	reviewedAt    mono.Time
	sent, delayed int
	strains       int // reviews in a row
}

func (p *Port) streaming() float64 {
	if p.Now.Sub(p.streamAt) >= needFor {
		return 0
	}
	return p.stream
}

func (p *Port) limit() flow.Limit {
	rate := p.capacity.bound(max(usualRate*(1+p.boost), p.streaming()*streamShare))
	return flow.Limit{Rate: rate, Burst: max(minBurst, rate*burstTime)}
}

func (p *Port) spend(frames int) {
	if elapsed := p.Now.Sub(p.reviewedAt); elapsed >= reviewEvery {
		p.review(elapsed)
	}
	p.sent += frames + PacketOverhead
	p.bucket.Spend(p.Now, p.limit(), frames+PacketOverhead)
}

// review fits the allowance to what the uplink has carried since the last one.
func (p *Port) review(elapsed time.Duration) {
	rate, queue := float64(p.sent)/elapsed.Seconds(), time.Duration(0)
	if p.Queue != nil && rate >= minCapacity {
		queue = p.Queue()
	}
	p.capacity.review(p.Now, elapsed, rate, queue)

	if p.strains++; float64(p.delayed) < strainShare*float64(p.sent) {
		p.strains = 0
	}
	switch {
	case p.strains >= boostAfter && queue < queueLimit/2:
		p.boost = min((1+p.boost)*boostStep, maxBoost, max(1, 2*rate/usualRate)) - 1
	case p.strains == 0:
		p.boost = max(1, min((1+p.boost)*boostFall, 2*rate/usualRate)) - 1
	}
	p.reviewedAt, p.sent, p.delayed = p.Now, 0, 0
}

// CanSpare reports whether the node may send something that it does not have to.
func (p *Port) CanSpare() bool { return p.bucket.Left(p.Now, p.limit()) > 0 }

// Spared returns when CanSpare is true again.
func (p *Port) Spared() mono.Time { return p.bucket.Refilled(p.Now, p.limit()) }

// HistoryAt returns when the node may next send history, which may be now.
func (p *Port) HistoryAt() mono.Time {
	limit := p.limit()
	if limit.Burst /= 2; p.bucket.Left(p.Now, limit) > 0 {
		return p.Now
	}
	return p.bucket.Refilled(p.Now, limit)
}

// SentHistory notes that so many of the bytes put on links were history, asked for so long ago.
func (p *Port) SentHistory(bytes int, waited time.Duration) {
	if waited >= strainWait {
		p.delayed += bytes
	}
}

// Need notes that one of the node's channels streams so many bytes a second.
func (p *Port) Need(stream float64) {
	if stream >= p.stream || p.Now.Sub(p.streamAt) >= needFor/2 {
		p.stream, p.streamAt = stream, p.Now
	}
}

// Weak reports whether the uplink has proved too slow to relay this member's part of a stream.
func (p *Port) Weak() bool { return p.slowerThan(relayShare) }

// WeakCarrier reports whether it has proved too slow to publish one.
func (p *Port) WeakCarrier() bool { return p.slowerThan(streamShare) }

func (p *Port) slowerThan(share float64) bool {
	needed := p.streaming() * share
	return p.capacity.bound(needed) < needed
}

// NetworkChanged forgets what the last uplink could carry.
func (p *Port) NetworkChanged() { p.capacity = capacity{} }
