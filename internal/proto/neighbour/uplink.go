package neighbour

import (
	"time"

	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
)

const (
	// PacketOverhead is about the bytes that IP, UDP and a link add to a packet's frames.
	PacketOverhead = mesh.PacketOverhead

	// usualRate is the bytes a second that a node allows itself to send: 4.4 Mbit/s.
	usualRate = 550_000
	// streamShare is how many times the rate of its streams it allows itself if they are too fast for that.
	// A carrier needs this much to send every stripe twice.
	streamShare = 4.8
	// burstTime is for how long the allowance may be saved up, in seconds.
	burstTime = 0.07
	// slowBurstTime is the same on a slow uplink, which must still take one bundle's stripes at once.
	slowBurstTime = 0.13
	// minBurst is the least allowance that may be saved up, in bytes: a message to each of a few neighbours.
	minBurst = 8 << 10
	// History goes at up to daring times the proven rate, or at unprovenRate bytes a second: 0.5 Mbit/s.
	daring, unprovenRate = 1.25, 62_500
	// maxDebt is the most credit that is paid back, in seconds: about what an uplink queues before it drops.
	maxDebt = 0.2

	// A node that has been strained for boostAfter reviews in a row, with no queue on its uplink, raises
	// its allowance by boostStep a review, up to maxBoost times. A short catch-up never gets that far.
	boostAfter = 12
	boostStep  = 1.07
	maxBoost   = 64
	// boostFall is the part of a raised allowance that a review without strain leaves.
	boostFall = 0.9
	// It is strained if strainShare of what it sends is history that has waited for strainWait.
	strainShare = 0.4
	strainWait  = 15 * time.Millisecond
)

// uplink is a node's allowance for sending. What must be sent is sent on credit. What merely helps, such
// as a second copy, is sent only while something is left, and history only while half is.
type uplink struct {
	// Gauge returns what the packets sent after since show of the uplink. It may be nil.
	Gauge func(now, since mono.Time, known float64) mesh.Uplink

	bucket      flow.Bucket
	wary        flow.Bucket // the same bytes, against waryLimit
	owned       flow.Bucket // what channels spend of their own parts while nothing else is left
	streams     []stream
	capacity    capacity
	chokedUntil mono.Time
	boost       float64 // how much is added to the allowance, as a multiple of it

	// Since reviewedAt: the bytes sent, and the history among them that had to wait.
	reviewedAt    mono.Time
	sent, delayed int
	strains       int // reviews in a row
}

func (p *Port) limit() flow.Limit {
	streams, _ := p.streaming()
	rate := p.capacity.bound(max(usualRate*(1+p.boost), streams*streamShare))
	return flow.Limit{Rate: rate, Burst: max(minBurst, rate*burstTime, min(rate*slowBurstTime, usualRate*burstTime))}
}

func (p *Port) charge(bytes int) {
	if elapsed := p.Now.Sub(p.reviewedAt); elapsed >= reviewEvery {
		p.review(elapsed)
	}
	p.sent += bytes
	limit := p.limit()
	p.borrow(&p.bucket, limit, bytes)
	p.borrow(&p.wary, p.waryLimit(limit), bytes)
}

func (p *Port) borrow(bucket *flow.Bucket, limit flow.Limit, bytes int) {
	if bucket.Left(p.Now, limit) > -limit.Rate*maxDebt {
		bucket.Spend(p.Now, limit, bytes)
	}
}

// review fits the allowance to what the uplink has carried since the last one.
func (p *Port) review(elapsed time.Duration) {
	rate, seen := float64(p.sent)/elapsed.Seconds(), mesh.Uplink{}
	if p.Gauge != nil && rate >= minCapacity {
		seen = p.Gauge(p.Now, p.capacity.cutAt, p.capacity.proven)
	}
	queue := seen.Queue
	p.capacity.review(p.Now, elapsed, seen)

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

// AtEase reports whether half of the allowance is left.
func (p *Port) AtEase() bool { return p.bucket.Left(p.Now, halfBurst(p.limit().Rate)) > 0 }

// HistoryAt returns when the node may next send history, which may be now.
func (p *Port) HistoryAt() mono.Time {
	limit := p.limit()
	return max(p.leftAt(&p.bucket, halfBurst(limit.Rate)), p.leftAt(&p.wary, p.waryLimit(limit)))
}

func (p *Port) leftAt(bucket *flow.Bucket, limit flow.Limit) mono.Time {
	if bucket.Left(p.Now, limit) > 0 {
		return p.Now
	}
	return bucket.Refilled(p.Now, limit)
}

func halfBurst(rate float64) flow.Limit {
	return flow.Limit{Rate: rate, Burst: max(minBurst, rate*burstTime) / 2}
}

// waryLimit is what the node may send in all, and still serve history. History can wait, so it goes hardly
// faster than the uplink has proved to carry. On a fast one its own bursts soon prove more.
func (p *Port) waryLimit(limit flow.Limit) flow.Limit {
	factor := daring
	if p.capacity.taut {
		factor = usable
	}
	return halfBurst(min(limit.Rate, max(unprovenRate, factor*p.capacity.proven)))
}

// SentHistory notes that so many of the bytes put on links were history, asked for so long ago. It is no
// reason to try a higher rate for the crew of a busy channel, whose queue would delay every member.
func (s *Set) SentHistory(bytes int, waited time.Duration) {
	if waited >= strainWait && (!s.Lazy || s.group.Demand() != mesh.Carrier) {
		s.delayed += bytes
	}
}

// NetworkChanged forgets what the last uplink could carry.
func (p *Port) NetworkChanged() { p.capacity, p.chokedUntil = capacity{}, 0 }
