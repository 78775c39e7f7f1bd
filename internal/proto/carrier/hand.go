package carrier

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/spread"
)

const (
	// maxHanded is the largest message that is carried, in bytes. It leaves a bundle room for its cites.
	maxHanded = piece.MaxStriped - 1024

	// A message is back in a bundle within returnBase and returnTrips round trips, unless something failed.
	returnBase  = 250 * time.Millisecond
	returnTrips = 6
	// queueTime is how much longer it may wait for its turn in a saturated stream.
	queueTime = 500 * time.Millisecond
	// rarestHand is the longest that an author lets pass before it hands a message over again.
	rarestHand = 6 * time.Second
	// handTries is how often a message is handed over before its author publishes it, unless it is shunned.
	handTries = 4
	// An author counts as left out only once the log has risen shunHeights over its message: half a second
	// of bundles. It publishes alone for shunMemory, which empties its outbox and costs little if it is wrong.
	shunHeights, shunMemory = 10, time.Second
	// ownBurst is how many solo messages within burstMemory tell an author that it makes the channel busy by itself.
	ownBurst = 1.7
	// scoutRate is about how many messages a second their authors publish at once when the crew is silent.
	scoutRate = 10
)

// handCopies is how many packets of a message go to each of the crew. There is no handshake and no
// acknowledgement, since either would cost a round trip. With four, 1 message in 600 misses the carrier
// at 20% loss, and a standby publishes it.
var handCopies = [frame.CrewSize]int{4, 2, 2}

// supplyLimit is the bytes a second of messages that a member sends at a carrier's request.
var supplyLimit = flow.Limit{Rate: 8000, Burst: 8000}

// Hand gives saved messages to the crew, as far as they are small enough to be carried. It returns how
// long they should take to come back. An author that has waited long in a congested channel sends fewer
// copies and more rarely, or thousands like it would fill the carrier's downlink.
func (c *Carrier) Hand(messages []*wire.Bundle, waited time.Duration) time.Duration {
	back, thrift := c.returnTime(), 1
	if c.saturated() {
		back += queueTime
	}
	if waited >= c.returnTime() && c.Congested() {
		back, thrift = max(back, min(waited, rarestHand)), 2
	}
	for rank, addr := range c.roster.Crew[:c.roster.Len()] {
		c.give(addr, handCopies[rank]/thrift, roleOf(rank), messages)
	}
	if addr, ok := c.caretaker(); ok && c.doubts() {
		c.give(addr, handCopies[0]/thrift, frame.RoleStandby, messages)
	}
	return back
}

// give is post, for a member that may be this one.
func (c *Carrier) give(to netip.AddrPort, copies int, role frame.Role, messages []*wire.Bundle) {
	if self, _ := c.host.Reachable(); to != self {
		c.post(to, copies, role, messages)
		return
	}
	for _, b := range messages {
		c.onDuty().take(netip.AddrPort{}, b, role)
	}
}

// Copy tells the carrier of a message that its author has published itself. So the carrier is the first to
// see a burst begin, and can carry its first messages too.
func (c *Carrier) Copy(b *wire.Bundle) {
	c.own.Add(c.links.Now, burstMemory, 1)
	if c.copied(b) && !c.Carrying() {
		c.post(c.roster.Crew[0], handCopies[0], frame.RoleOnlooker, []*wire.Bundle{b})
	}
}

// carriable reports whether b is a message that a crew is there to take.
func (c *Carrier) carriable(b *wire.Bundle) bool {
	return b.Solo() && c.Staffed() && len(b.Raw) <= maxHanded
}

func (c *Carrier) copied(b *wire.Bundle) bool {
	return c.carriable(b) && (c.links.Members >= spread.SmallChannel || c.links.Crowded())
}

// Overtakes reports whether b is one of the solo messages that began a burst, which a working carrier has in
// a bundle already. Relayed further, each would be one more head for authors to cite, and fill the next bundles.
// Where round trips are long, the carrier leaves them to the flood.
func (c *Carrier) Overtakes(b *wire.Bundle) bool {
	return c.copied(b) && c.Busy() && c.links.Now.Sub(c.busyAt) < onset && c.lag() < 2*usualLag
}

// Supply gives the carrier a message that it has asked for.
func (c *Carrier) Supply(b *wire.Bundle) {
	if c.carriable(b) && !c.Carrying() && c.supplying.Take(c.links.Now, supplyLimit, len(b.Raw)) {
		c.post(c.roster.Crew[0], 2, frame.RoleCarrier, []*wire.Bundle{b})
	}
}

func roleOf(rank int) frame.Role {
	if rank == 0 {
		return frame.RoleCarrier
	}
	return frame.RoleStandby
}

// post sends so many copies of messages to one member. Half of them go only if this uplink and the
// carrier's downlink can spare them.
func (c *Carrier) post(to netip.AddrPort, copies int, role frame.Role, messages []*wire.Bundle) {
	var letter []byte
	var pieces []frame.Piece
	send := func() {
		c.links.Post(to, letter, pieces...)
		letter, pieces = letter[:0], pieces[:0]
	}
	for round := 0; round < (copies+1)/2 || round < copies && !c.roster.Choked && c.links.CanSpare() && !c.links.Jamming(); round++ {
		for _, b := range messages {
			// Each round of a long message sends other pieces, so any K of them do.
			shape := piece.Shape{Size: len(b.Raw)}
			for i := range shape.K() {
				p := frame.Cut(&c.links.Cutter, b, false, (round*shape.K()+i)%shape.N())
				encoded := frame.Hand{Role: role, Piece: p}.Append(c.links.Scratch())
				if len(letter)+len(encoded) > mesh.MaxLetter {
					send()
				}
				letter, pieces = append(letter, encoded...), append(pieces, p)
			}
		}
		send()
	}
}

// Takes reports whether a message should be handed over. Since is when it first was, or Never.
//
// Solo messages cost several times what carried ones do, so authors that all gave up on a slow crew would
// turn a delay into a collapse. Only a few give up early, which is what has a dead crew replaced.
func (c *Carrier) Takes(b *wire.Bundle, since mono.Time) bool {
	now, patience := c.links.Now, handTries*c.returnTime()
	switch {
	case !c.carriable(b) || c.failingFor(patience) || c.Shunned():
		return false
	case since == mono.Never && !c.Busy():
		return c.own.Count(now, burstMemory) >= ownBurst
	case since == mono.Never:
		// Once rosters have long come and gone with nothing carried, about one message a second tries the latest.
		return now.Sub(c.fedAt) < patience || c.links.Jammed() || c.links.Rand.Float64()*c.rate.Rate(now, rateMemory) < 1
	case !c.saturated() && !c.links.Jammed() && (c.shuns(b, since) || c.shunsAgain(since)):
		c.shunnedUntil = now.Add(shunMemory)
		return false
	case c.Congested():
		return now.Sub(since) < congestedPatience
	case now.Sub(since) >= patience:
		return false
	}
	return c.carriedAt > since.Add(c.returnTime()/2) || c.links.Rand.Float64()*c.rate.Rate(now, rateMemory) > scoutRate
}

// Shunned reports whether the crew has lately left this member out.
func (c *Carrier) Shunned() bool { return c.links.Now < c.shunnedUntil }

// shunsAgain reports whether a message is overdue from a crew that left this member out a moment ago.
func (c *Carrier) shunsAgain(since mono.Time) bool {
	return c.shunnedUntil != 0 && since.Sub(c.shunnedUntil) < shunMemory && c.links.Now.Sub(since) >= c.returnTime()*3/4
}

// shuns reports whether the crew has twice passed over b while it carried much that is newer. A member that
// is behind cannot tell, since b may be in a bundle that it lacks.
func (c *Carrier) shuns(b *wire.Bundle, since mono.Time) bool {
	lacks := func(dep wire.ID) bool { return !c.host.Has(dep) }
	return c.fedAt.Sub(since) >= c.returnTime()*3/2 && c.host.Top() > b.ID.Height+shunHeights &&
		!slices.ContainsFunc(b.Messages[0].Deps, lacks) && !c.host.Behind()
}

func (c *Carrier) returnTime() time.Duration { return returnBase + returnTrips*c.lag() }

// lag returns the mean round trip to the neighbours as it is now, queues included.
func (c *Carrier) lag() time.Duration { return c.mean((*mesh.Peer).RTT) }

// distance returns the mean of the least round trips. It is lowest for members with a quick connection.
func (c *Carrier) distance() time.Duration { return c.mean((*mesh.Peer).MinRTT) }

func (c *Carrier) mean(trip func(*mesh.Peer) time.Duration) time.Duration {
	var sum time.Duration
	for _, link := range c.links.All {
		sum += trip(link.Peer)
	}
	return sum / time.Duration(max(1, len(c.links.All)))
}
