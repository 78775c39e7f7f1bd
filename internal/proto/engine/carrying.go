package engine

import (
	"net/netip"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/batch"
	"kestrel.example/skein/internal/proto/elect"
	"kestrel.example/skein/internal/proto/handover"
	"kestrel.example/skein/internal/proto/throttle"
)

// carrying is the parts that get messages into bundles: the election, the author's side, and the crew's.
type carrying struct {
	election *elect.Election
	handover *handover.Queue
	pool     *batch.Pool // nil unless the member is in the crew
	authors  throttle.Authors

	// rosters is the election's count when it was last looked at, and carrier the key that it then named.
	rosters uint64
	carrier wire.Key
	// packed is the last bundle of messages that this member has signed since it started, at packedAt.
	packed   wire.ID
	packedAt mono.Time
	series   wire.Series
	// expectsUntil is how long after its start the member waits to hear of a crew before it publishes alone.
	expectsUntil mono.Time
	// foldAt is when it merges the heads, unless another does first. The log last grew at deliveredAt.
	foldAt, deliveredAt mono.Time
}

func (c *Channel) openCarrying() {
	n := c.node
	c.election = elect.New(c.now(), elect.Config{
		Channel: c.ID(), Key: n.key, Codec: n.config.Codec, Rand: c.node.rand, Out: c.out(), Member: (*crewman)(c), Abstains: n.config.NoCarriers,
	})
	c.handover = handover.New(c.out(), c.log(), c.node.rand)
	c.packedAt, c.foldAt = mono.LongAgo, mono.Never
}

func (c *Channel) carryingDeadline() mono.Time {
	return min(c.election.Deadline(), c.handover.Deadline(), c.poolDeadline(), c.foldAt)
}

func (c *Channel) tickCarrying() {
	now := c.now()
	if c.election.Deadline() <= now {
		c.election.Tick(now)
		c.followElection()
	}
	if c.handover.Deadline() <= now {
		c.tickHandover()
	}
	if c.poolDeadline() <= now {
		c.carry()
	}
	if c.foldAt <= now {
		c.fold()
	}
}

// followElection brings the other parts into line with the roster and the census.
func (c *Channel) followElection() {
	e := c.election
	if members := e.Members(c.now()); c.rosters == e.Rosters && e.InCrew() == (c.pool != nil) && members == c.members {
		return
	}
	c.rosters, c.members = e.Rosters, e.Members(c.now())
	switch {
	case !e.InCrew():
		c.pool = nil
	case c.pool == nil:
		c.pool = batch.New(batch.Config{Channel: c.ID(), Codec: c.node.config.Codec, Out: c.out(), Log: (*crewman)(c)})
	}
	if carrier := e.Roster().Carrier; carrier != c.carrier {
		c.carrier = carrier
		c.handover.CarrierChanged(c.now())
		c.emit(Event{Kind: StatusChanged})
	}
	c.setDemand()
}

// countCarrying adds this part's counts to the channel's.
func (c *Channel) countCarrying(total *Counters) {
	total.Handed, total.Fallbacks, total.Rosters = c.handover.Handed, c.handover.Fallbacks, c.election.Rosters
}

func (c *Channel) upCarrying(p *mesh.Peer) { c.election.Up(c.now(), p) }

func (c *Channel) downCarrying(p *mesh.Peer) { c.election.Down(c.now(), p) }

// observe takes a live bundle: one that is spreading, or that this member has just published.
func (c *Channel) observe(b *wire.Bundle) {
	c.election.Observe(c.now(), b)
	if b.Publisher != c.node.Key() && (b.Publisher != c.carrier || b.Solo()) {
		c.handover.Observe(c.now(), b)
	}
	c.followElection()
}

// arrivedCarrying takes each verified bundle that arrives, before it is delivered or parked.
func (c *Channel) arrivedCarrying(b *wire.Bundle) {
	c.handover.Returned(c.now(), b)
	// The carrier's bundles count once they are delivered, unless it is this member that has fallen behind.
	if !c.ofAnotherStream(b) && (!c.carried(b) || c.lacksMuch()) {
		c.election.Arrived(c.now(), b)
	}
	c.followElection()
}

// deliveredCarrying takes each bundle that enters the log.
func (c *Channel) deliveredCarrying(b *wire.Bundle) {
	c.authors.Delivered(c.now(), b)
	if c.pool != nil {
		c.pool.Delivered(b)
	}
	c.boundHeads(b)
	if c.carried(b) && b.Publisher != c.node.Key() {
		c.election.Arrived(c.now(), b)
	}
}

// committedCarrying notes that more of the log is on disk, with the first count of the unpublished bundles.
func (c *Channel) committedCarrying(count int) {
	for _, b := range c.unpublished[:count] {
		c.announce(b)
	}
	c.unpublished = append(c.unpublished[:0], c.unpublished[count:]...)
	c.handover.Committed(c.now())
}

// receiveCarrying handles a frame from a neighbour, and reports whether its kind is one of this part's.
func (c *Channel) receiveCarrying(kind frame.Kind, from *mesh.Peer, r *wire.Reader) bool {
	if kind != frame.KindAlong {
		return c.receiveRouted(kind, elect.Route{Peer: from}, r)
	}
	if f := frame.ReadAlong(r); r.Err() == nil {
		if back, arrived := c.election.Forward(c.now(), from, f); arrived {
			c.receiveAll(back, f.Frame)
		}
	}
	return true
}

func (c *Channel) receiveLetter(from netip.AddrPort, payload []byte) {
	c.receiveAll(elect.Route{Addr: from}, payload)
}

func (c *Channel) receiveAll(from elect.Route, frames []byte) {
	r := wire.NewReader(frames)
	for r.Len() > 0 {
		if !c.receiveRouted(frame.Kind(r.Byte()), from, &r) {
			r.Fail()
		}
	}
	if r.Err() != nil {
		c.counters.Rejected++
	}
}

// receiveRouted handles a frame that may come by any route, and reports whether its kind is such a one.
func (c *Channel) receiveRouted(kind frame.Kind, from elect.Route, r *wire.Reader) bool {
	switch kind {
	case frame.KindNotice:
		if f := frame.ReadNotice(r); r.Err() == nil && !from.Along {
			c.receiveNotice(from.Peer, &f)
		}
	case frame.KindHand:
		if f := frame.ReadHand(r); r.Err() == nil && c.pool != nil {
			c.receiveHand(from, f)
		}
	case frame.KindAck:
		if f := frame.ReadAck(r); r.Err() == nil {
			c.receiveAck(f)
		}
	case frame.KindBeat:
		if f := frame.ReadBeat(r); r.Err() == nil {
			c.election.Beat(c.now(), f)
		}
	default:
		return false
	}
	return true
}

func (c *Channel) receiveNotice(from *mesh.Peer, notice *frame.Notice) {
	held := c.holdsBack()
	c.election.Notice(c.now(), from, notice)
	c.followElection()
	if notice.Busy {
		c.setDemand()
	}
	if held && !c.holdsBack() {
		c.handover.Wake(c.now())
	}
}
