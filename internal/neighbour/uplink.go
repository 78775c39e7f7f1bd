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
	// burstTime is for how long the allowance may be saved up.
	burstTime = 0.07
	// needFor is how long a stream's rate counts.
	needFor = 2 * time.Second
)

// uplink is a node's allowance for sending. What must be sent is sent on credit. What merely helps, such
// as a second copy or history, is sent only while something is left.
type uplink struct {
	bucket   flow.Bucket
	needed   float64
	neededAt mono.Time
}

func (p *Port) limit() flow.Limit {
	rate := float64(usualRate)
	if p.Now.Sub(p.neededAt) < needFor {
		rate = max(rate, p.needed)
	}
	return flow.Limit{Rate: rate, Burst: rate * burstTime}
}

func (p *Port) spend(frames int) { p.bucket.Spend(p.Now, p.limit(), frames+PacketOverhead) }

// CanSpare reports whether the node may send something that it does not have to.
func (p *Port) CanSpare() bool { return p.bucket.Left(p.Now, p.limit()) > 0 }

// Spared returns when CanSpare is true again.
func (p *Port) Spared() mono.Time { return p.bucket.Refilled(p.Now, p.limit()) }

// Need notes that one of the node's channels streams so many bytes a second.
func (p *Port) Need(stream float64) {
	if rate := stream * streamShare; rate >= p.needed || p.Now.Sub(p.neededAt) >= needFor/2 {
		p.needed, p.neededAt = rate, p.Now
	}
}
