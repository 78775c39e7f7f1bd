package engine

import (
	"bytes"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/neighbour"
	"kestrel.example/skein/internal/proto/repair"
	"kestrel.example/skein/internal/proto/spread"
)

const (
	// activityMemory and calmActivity: a channel is idle under about one message a minute.
	activityMemory = 3 * time.Minute
	calmActivity   = 3
	// A demand that may have lapsed is looked at again after busyCheck while stripes flow, or else calmCheck.
	busyCheck, calmCheck = time.Second, 10 * time.Second
)

// spreading is the parts that pass new bundles on unasked.
type spreading struct {
	spreader   *spread.Spreader
	ephemerals spread.Ephemerals
	activity   flow.Meter
}

func (c *Channel) openSpreading() { c.spreader = spread.New(&c.links, c.summaries.Ride) }

func (c *Channel) downSpreading(link *neighbour.Link) { c.spreader.Down(link) }

// receiveSpreading handles a frame, and reports whether its kind is one of this part's.
func (c *Channel) receiveSpreading(kind frame.Kind, from *neighbour.Link, r *wire.Reader) bool {
	fetching := !c.choosingStart()
	switch kind {
	case frame.KindPush:
		if f := frame.ReadPush(r); r.Err() == nil && fetching {
			c.spreader.Pushed(f)
			c.fetcher.Push(from, f)
		}
	case frame.KindStripe:
		if f := frame.ReadStripe(r); r.Err() == nil && fetching {
			c.spreader.Stripe(from, &f, (*member)(c).HoldsRef(f.Piece.ID))
			c.fetcher.Piece(from, f.Piece)
		}
	case frame.KindOrder:
		if f := frame.ReadOrder(r); r.Err() == nil {
			from.Order = f
		}
	case frame.KindEphemeral:
		if f := frame.ReadEphemeral(r); r.Err() == nil && c.ephemerals.Receive(&c.links, from, &f) {
			c.emit(Event{Kind: Ephemeral, From: f.Author, Payload: bytes.Clone(f.Payload)})
		}
	default:
		return false
	}
	return true
}

// relay passes on a bundle that has arrived. Served are the neighbours that had asked for it.
func (c *Channel) relay(a repair.Arrival, served neighbour.Mask) {
	b := a.Bundle
	if !b.Solo() && len(b.Messages) > 0 {
		c.spreader.Whole(b)
	}
	holders := a.Holders | served
	// A neighbour that lacks what only a cite named will come upon the same cite, in an order that it can use.
	if cited := a.Hop == frame.FarHop && !a.Striped && c.graph.Awaits(b.ID); !a.History && !cited && (a.Striped || !c.fetcher.Doubts(b)) {
		if a.Striped || c.spreader.Streaming() && a.Hop == frame.FarHop && !b.Solo() && len(b.Raw) <= piece.MaxStriped {
			c.spreader.Rebuilt(b, a.Age, a.Asked, holders)
		} else if !c.carrier.Overtakes(b) {
			c.spreader.Gossip(b, a.Hop.Next(), holders)
		}
		c.noteActivity(b, a.Hop != frame.FarHop)
	}
}

// reseed spreads again a bundle that the carrier has had to fetch whole.
func (c *Channel) reseed(a repair.Arrival) {
	b := a.Bundle
	if a.Asked && !a.Striped && !a.History && c.carrier.Carrying() && c.store.Has(b.ID) && c.carrier.Reseeds(b) {
		c.spreader.Seed(b, c.node.key)
	}
}

// announce makes public a bundle of this member's own, which is on disk.
func (c *Channel) announce(b *wire.Bundle) {
	c.links.Counters.Published++
	c.emit(Event{Kind: Published, ID: b.ID, Bundle: b})
	switch {
	case b.Solo():
		c.spreader.Gossip(b, frame.Hop(0), 0)
	case len(b.Messages) > 0: // a fold is only fetched
		c.spreader.Seed(b, c.node.key)
	}
}

// noteActivity takes a bundle that is spreading. Pushed says that its publisher has only just sent it.
func (c *Channel) noteActivity(b *wire.Bundle, pushed bool) {
	c.activity.Add(c.links.Now, activityMemory, float64(len(b.Messages)))
	c.carrier.Observe(b, pushed)
	c.setDemand()
}

// setDemand tells the mesh how many neighbours the channel's traffic calls for.
func (c *Channel) setDemand() {
	demand, check := mesh.Idle, calmCheck
	c.links.Lazy = c.spreader.Streaming()
	switch {
	case c.carrier.InCrew():
		demand = mesh.Carrier
	case c.spreader.Streaming():
		demand, check = mesh.Busy, busyCheck
	case c.carrier.Crewed() && !c.node.config.NoCarriers:
		demand = mesh.Ready
	case c.activity.Count(c.links.Now, activityMemory) >= calmActivity:
		demand = mesh.Calm
	}
	if demand != mesh.Idle {
		c.planUpkeep(check)
	}
	if demand != c.upkeep.demand {
		c.upkeep.demand = demand
		c.carrier.Reconsider()
		c.spreader.Reserved = c.carrier.Reserved()
		c.links.Group().SetDemand(c.links.Now, demand)
	}
}
