// Package impair models a phone's access to the network: loss, outages, delay, jitter, duplicates,
// rate limits and NAT. It has no clock and no sockets, so the simulator and real runs share it.
package impair

import (
	"cmp"
	"math/rand/v2"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

const (
	// HeaderBytes is what IP and UDP add to each packet.
	HeaderBytes = 28
	// MaxPacket is the most bytes that a packet may have. A link drops a larger one.
	MaxPacket = 1280
	// MaxQueue is the longest that a packet waits for a busy link before it is dropped instead.
	MaxQueue = 200 * time.Millisecond
)

// Profile is what was drawn for one node.
type Profile struct {
	// LossIn and LossOut are shares of packets.
	LossIn, LossOut float64
	// LossBurst is the mean length of an outage, or zero for independent drops.
	LossBurst     time.Duration
	Delay, Jitter time.Duration
	// Duplicate is the share of packets that arrive twice.
	Duplicate float64
	// Uplink and Downlink are in bits a second.
	Uplink, Downlink float64
	// Queue is the longest wait for the uplink or the downlink before a packet is dropped. Zero means MaxQueue.
	Queue time.Duration
	NAT   NATKind
	// NATTimeout is how long after a packet to an address the NAT lets that address answer.
	NATTimeout time.Duration
}

// Link is the state of one node's access. Its two directions share nothing, so one goroutine may
// send while another receives.
type Link struct {
	Profile
	up, down direction
}

// NewLink returns an idle link whose luck follows from seed.
func NewLink(p Profile, seed uint64) *Link {
	return &Link{
		Profile: p,
		up:      newDirection(p.Uplink, p.LossOut, p.LossBurst, seed, 0),
		down:    newDirection(p.Downlink, p.LossIn, p.LossBurst, seed, 2),
	}
}

// Send takes a UDP payload of size bytes. It returns how many copies survive the sender's side, and
// when each has passed it. The receiver's Delay comes on top.
func (l *Link) Send(now mono.Time, size int) (at [2]mono.Time, copies int) {
	left, ok := l.up.queue(now, size, l.Queue)
	if !ok || l.up.drops(left) {
		return at, 0
	}
	copies = 1
	if l.Duplicate > 0 && uniform(&l.up.luck) < l.Duplicate {
		copies = 2
	}
	for i := range copies {
		at[i] = left.Add(l.Delay + time.Duration(uniform(&l.up.luck)*float64(l.Jitter)))
	}
	return at, copies
}

// Receive takes a UDP payload of size bytes that is addressed to this node, and returns when it is
// through the downlink, if ever. The caller adds Delay, before or after.
func (l *Link) Receive(now mono.Time, size int) (at mono.Time, ok bool) {
	// The queue comes first: a packet that is lost on the air has used the link all the same.
	at, ok = l.down.queue(now, size, l.Queue)
	return at, ok && !l.down.drops(at)
}

type direction struct {
	nanosPerByte float64
	loss         float64
	idleAt       mono.Time
	luck         rand.PCG

	// Outages have their own generator, so that they do not depend on the traffic.
	weather    rand.PCG
	meanOutage float64 // nanoseconds
	out        bool
	changeAt   mono.Time
}

func newDirection(bitsPerSecond, loss float64, burst time.Duration, seed, stream uint64) direction {
	d := direction{nanosPerByte: 8e9 / bitsPerSecond, loss: loss, meanOutage: float64(burst)}
	seeds := rand.NewPCG(seed, stream)
	d.luck.Seed(seeds.Uint64(), seeds.Uint64())
	d.weather.Seed(seeds.Uint64(), seeds.Uint64())
	d.out = uniform(&d.weather) >= loss // the first change, at time zero, turns it round
	return d
}

func (d *direction) queue(now mono.Time, size int, longest time.Duration) (mono.Time, bool) {
	if size > MaxPacket || d.idleAt.Sub(now) > cmp.Or(longest, MaxQueue) {
		return 0, false
	}
	d.idleAt = max(d.idleAt, now).Add(time.Duration(float64(size+HeaderBytes) * d.nanosPerByte))
	return d.idleAt, true
}

func (d *direction) drops(now mono.Time) bool {
	if d.loss == 0 || d.loss == 1 {
		return d.loss == 1
	}
	if d.meanOutage == 0 {
		return uniform(&d.luck) < d.loss
	}
	for d.changeAt <= now {
		d.out = !d.out
		mean := d.meanOutage
		if !d.out {
			mean *= (1 - d.loss) / d.loss
		}
		const longest = 1e18 // nanoseconds; keeps a tiny loss share from overflowing the clock
		d.changeAt += 1 + mono.Time(min(longest, mean*rand.New(&d.weather).ExpFloat64()))
	}
	return d.out
}

// uniform draws from [0, 1) without the indirect call of a rand.Rand.
func uniform(g *rand.PCG) float64 { return float64(g.Uint64()>>11) / (1 << 53) }
