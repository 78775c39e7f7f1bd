// Package carrier gathers a busy channel's messages into bundles.
//
// Authors hand their messages to the crew that the roster names (hand.go). The crew pools them (pool.go).
// The carrier publishes a bundle every few tens of milliseconds, and its standbys publish what it has not
// (publish.go, gather.go), as fast as the uplink and the members allow (pace.go, brake.go). Members appoint
// themselves, and a crew watches and replaces its own members (watch.go, crew.go, strength.go). The last
// carrier covers for a false one (caretaker.go). Solo messages are rationed, the more so when the channel is
// overloaded (ration.go, congestion.go). None of this bears on order or exactly-once: two carriers, none
// or a lying one cost only time and bytes.
package carrier

import (
	"net/netip"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
)

// Host is the member that may carry.
type Host interface {
	// Has reports whether id is delivered, and Delivered the same for a ID.
	Has(id wire.ID) bool
	Delivered(ref wire.ID) bool
	Heads() []wire.ID
	Top() uint64
	// Reachable returns the member's address, and whether strangers can reach it there.
	Reachable() (netip.AddrPort, bool)
	// Able reports whether the member has caught up since it started, and its disk works.
	Able() bool
	// Behind reports whether it is catching up now.
	Behind() bool
	// AtDeadEnd reports whether it waits for something that no neighbour has.
	AtDeadEnd() bool

	// Pack signs a bundle.
	Pack(heads []wire.ID, messages []*wire.Message) *wire.Bundle
	// Carry delivers a bundle of this member's, and spreads it as stripes once it is on disk.
	Carry(b *wire.Bundle) error
	// RosterChanged says that the neighbours should hear the new roster at once.
	RosterChanged()
}

const (
	// A channel of at least largeChannel members keeps a crew while anything happens in it, since a flood
	// of solo messages at the start of a burst would swamp it. Smaller ones, down to leastChannel, get a
	// crew from busyRate messages a second, until they fall under calmRate.
	leastChannel, largeChannel = 3, 24
	busyRate, calmRate         = 40, 25
	rateMemory                 = time.Second

	// A channel is also busy from burstCount messages within burstMemory. It stays so for at least busyHold.
	burstCount, burstMemory = 10, 100 * time.Millisecond
	busyHold                = time.Second
	// onset is how long the solo messages that began a burst take to die down. Later ones are what the crew has missed.
	onset = 600 * time.Millisecond

	// Interest in a channel is a count of messages that fades with a memory of lingerEach for each member,
	// since a cold start costs more in a larger channel. Joining counts as joinInterest messages.
	lingerEach              = 400 * time.Millisecond
	leastLinger, mostLinger = 20 * time.Second, 10 * time.Minute
	joinInterest            = 6
	maxInterest             = 20
	// A large channel gets a crew at callInterest, and the crew retires under keepInterest. Other members
	// stop heeding a crew that has not retired by forgetInterest, since it may be dead.
	callInterest, keepInterest, forgetInterest = 3, 2, 0.5

	// A crew has failed once authors have published so many messages themselves, with none carried for voidAfter.
	voidSolos = 2
	voidAfter = time.Second
)

// Carrier is one member's part in carrying one channel: as author, and perhaps as one of the crew.
type Carrier struct {
	links *neighbour.Set
	host  Host
	self  wire.Key

	roster       frame.Roster
	tenure       tenure
	interest     flow.Meter
	rate         flow.Meter
	burst, own   flow.Meter // by all authors, and by this one
	congestion   congestion
	soloed       flow.Meter  // by all authors
	soloing      flow.Bucket // by this one
	busyAt       mono.Time   // when the channel last became busy
	reseeding    flow.Bucket
	supplying    flow.Bucket
	busyUntil    mono.Time
	carriedAt    mono.Time // when a carried bundle or a new carrier last came, or the channel was not busy
	fedAt        mono.Time // the same without new carriers, which any member can name without end
	solos        int       // since carriedAt
	shunnedUntil mono.Time // this member publishes alone until then, since the crew left it out
	standAt      mono.Time // when this member appoints itself, unless another does first
	duty         *duty     // nil unless this member is in the crew, or is handed messages
}

// New returns the carrier of one channel, for the member whose key is self.
func New(links *neighbour.Set, host Host, self wire.Key) *Carrier {
	return &Carrier{links: links, host: host, self: self, standAt: mono.Never}
}

// Roster returns the greatest roster that this member has heard of.
func (c *Carrier) Roster() frame.Roster { return c.roster }

// Crewed reports whether the channel has a crew, or is about to get one.
func (c *Carrier) Crewed() bool {
	return c.Staffed() || c.wanted(callInterest, busyRate)
}

// InCrew reports whether this member is the carrier or a standby.
func (c *Carrier) InCrew() bool { return c.rank() >= 0 }

// Carrying reports whether this member is the carrier.
func (c *Carrier) Carrying() bool { return c.rank() == 0 }

// Reserved reports whether this member should keep its upload for publishing. A small channel cannot
// do without its standbys as relays.
func (c *Carrier) Reserved() bool {
	return c.Carrying() || c.InCrew() && c.links.Members >= 2*largeChannel
}

// Working reports whether the channel has a crew that has not failed.
func (c *Carrier) Working() bool {
	return c.Staffed() && !c.failingFor(voidAfter)
}

// Staffed reports whether the channel has a crew, working or not.
func (c *Carrier) Staffed() bool { return c.roster.Len() > 0 && c.currentInterest() >= forgetInterest }

func (c *Carrier) failingFor(d time.Duration) bool {
	if c.links.Crowded() {
		d += jamPatience
	}
	return c.solos >= voidSolos && c.links.Now.Sub(c.carriedAt) >= d
}

// Busy reports whether the channel has so many messages that they should be carried. In a jam few
// get through, which does not mean that few are written.
func (c *Carrier) Busy() bool {
	now := c.links.Now
	return now < c.busyUntil || c.busyUntil != 0 && now.Sub(c.busyUntil) < congestedPatience && c.links.Jammed()
}

// Joined notes that this member is new to the channel. People who have just joined are about to talk.
func (c *Carrier) Joined() { c.arouse(joinInterest - c.currentInterest()) }

// Observe takes a bundle that is spreading. Pushed says that its publisher has only just sent it.
func (c *Carrier) Observe(b *wire.Bundle, pushed bool) {
	now, count := c.links.Now, float64(len(b.Messages))
	c.arouse(count)
	c.burst.Add(now, burstMemory, count)
	c.rate.Add(now, rateMemory, count)
	c.tenure.noteRate(now, c.rate.Rate(now, rateMemory))
	if b.Solo() {
		c.soloed.Add(now, rateMemory/4, 1)
	} else if count > 0 {
		c.gauge(b)
	}
	if c.looksBusy() {
		if !c.Busy() {
			c.busyAt = now
		}
		c.busyUntil = now.Add(busyHold)
	}
	if c.copied(b) && c.Busy() && c.Carrying() {
		c.onDuty().take(netip.AddrPort{}, b, frame.RoleOnlooker)
	}
	if !b.Solo() && count > 0 && b.Publisher != c.self {
		c.tenure.relievedAt = now
	}
	switch {
	case !b.Solo() && count > 0 || !c.Busy():
		c.carriedAt, c.fedAt, c.solos = now, now, 0
	case b.Solo() && len(b.Raw) <= maxHanded && pushed:
		c.solos++
	}
	c.Reconsider()
}

// looksBusy judges by the messages that have come. A flood that jams the network lets few of them through.
func (c *Carrier) looksBusy() bool {
	now := c.links.Now
	rate := c.rate.Rate(now, rateMemory)
	return rate >= busyRate || rate >= calmRate && c.Busy() || c.burst.Count(now, burstMemory) >= burstCount ||
		rate >= calmRate/2 && c.Staffed() && c.links.Crowded()
}

// Deadline returns when Tick is next due.
func (c *Carrier) Deadline() mono.Time {
	if c.duty == nil {
		return c.standAt
	}
	return min(c.standAt, c.duty.publishAt, c.duty.beatAt)
}

// Tick does what is due.
func (c *Carrier) Tick() {
	if c.standAt <= c.links.Now {
		c.stand()
	}
	if d := c.duty; d != nil && d.publishAt <= c.links.Now {
		d.publish()
	}
	if d := c.duty; d != nil && d.beatAt <= c.links.Now {
		d.beat()
	}
}

func (c *Carrier) linger() time.Duration {
	return max(leastLinger, min(time.Duration(c.links.Members)*lingerEach, mostLinger))
}

func (c *Carrier) currentInterest() float64 { return c.interest.Count(c.links.Now, c.linger()) }

func (c *Carrier) arouse(amount float64) {
	c.interest.Add(c.links.Now, c.linger(), max(0, min(amount, maxInterest-c.currentInterest())))
}

// wanted reports whether the channel calls for a crew, by these thresholds.
func (c *Carrier) wanted(interest, rate float64) bool {
	members := c.links.Members
	return members >= largeChannel && c.currentInterest() >= interest ||
		members >= leastChannel && c.rate.Rate(c.links.Now, rateMemory) >= rate ||
		c.duty != nil && c.links.Now.Sub(c.duty.handedAt) < poolAge
}

// rank returns this member's place in the roster, or -1.
func (c *Carrier) rank() int {
	addr, _ := c.host.Reachable()
	return c.rankOf(addr)
}

func (c *Carrier) rankOf(addr netip.AddrPort) int {
	for rank, member := range c.roster.Crew {
		if member == addr && addr.IsValid() {
			return rank
		}
	}
	return -1
}
