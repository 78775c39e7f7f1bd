package engine

import (
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/carrier"
	"kestrel.example/skein/internal/proto/census"
	"kestrel.example/skein/internal/proto/handover"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
	"kestrel.example/skein/internal/proto/throttle"
)

// carrying is the parts that get messages into bundles: the author's side, and the carrier's.
type carrying struct {
	handover *handover.Queue
	carrier  *carrier.Carrier
	census   census.Count
	authors  throttle.Authors

	// expectsUntil is how long after its start the member waits to hear of neighbours before it publishes.
	expectsUntil mono.Time
	// adriftUntil is how long it keeps its messages after losing the network.
	adriftUntil mono.Time
}

func (c *Channel) openCarrying() {
	c.handover = handover.New(&c.links, (*member)(c), c.node.Key())
	c.carrier = carrier.New(&c.links, (*crewman)(c), c.node.Key())
	c.census = census.NewCount(c.now(), census.Of(c.ID(), c.node.Key()))
}

func (c *Channel) carryingDeadline() mono.Time {
	return min(c.handover.Deadline(), c.carrier.Deadline())
}

func (c *Channel) tickCarrying() {
	c.handover.Tick()
	c.carrier.Tick()
}

// saved takes a message of this member's that has reached the disk.
func (c *Channel) saved(b *wire.Bundle) { c.handover.Add(b) }

// committedCarrying notes that more of the log is on disk, with the first count of the unpublished bundles.
func (c *Channel) committedCarrying(count int) {
	for _, b := range c.unpublished[:count] {
		c.announce(b)
		c.carrier.Published(b)
	}
	c.unpublished = slices.Delete(c.unpublished, 0, count)
	c.handover.Committed()
}

// receiveCarrying handles a frame, and reports whether its kind is one of this part's.
func (c *Channel) receiveCarrying(kind frame.Kind, from *neighbour.Link, r *wire.Reader) bool {
	switch kind {
	case frame.KindNotice:
		if f := frame.ReadNotice(r); r.Err() == nil {
			c.receiveNotice(&f)
		}
	default:
		return false
	}
	return true
}

func (c *Channel) receiveLetter(from netip.AddrPort, payload []byte) {
	r := wire.NewReader(payload)
	for r.Len() > 0 {
		switch frame.Kind(r.Byte()) {
		case frame.KindHand:
			if f := frame.ReadHand(&r); r.Err() == nil {
				c.carrier.Handed(from, f)
			}
		case frame.KindWant:
			if f := frame.ReadWant(&r); r.Err() == nil {
				c.supplyCarrier(f.ID)
			}
		case frame.KindBeat:
			var marks [frame.MaxBeatMarks]frame.Mark
			if f := frame.ReadBeat(&r, marks[:0]); r.Err() == nil {
				c.carrier.Beat(from, f)
			}
		default:
			r.Fail()
		}
	}
	if r.Err() != nil {
		c.links.Counters.Rejected++
	}
}
