package carrier

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
)

// leastReminded is how many messages are passed on at a time even if the uplink has nothing to spare.
const leastReminded = 2

// reseedLimit is how many of others' bundles a second a carrier spreads again.
var reseedLimit = flow.Limit{Rate: 1, Burst: 2}

// Reseeds reports whether the carrier should spread b, which it has had to fetch whole. A carrier that was
// killed may come back with a bundle that it never sent. Once that is cited, all would have to fetch it.
func (c *Carrier) Reseeds(b *wire.Bundle) bool {
	return !b.Solo() && len(b.Messages) > 0 && len(b.Raw) <= piece.MaxStriped && c.Busy() && c.links.CanSpare() &&
		c.reseeding.Take(c.links.Now, reseedLimit, 1)
}

// Two members that publish at once each wait for the other's bundles, since authors cite both. So a
// member that is not the carrier passes messages on to it. A standby publishes only if the carrier has
// fallen silent, or has passed over a message that it was reminded of.

// remindAt returns when p is passed on to the carrier, or Never.
func (d *duty) remindAt(p pooled) mono.Time {
	switch self := d.rank(); {
	case p.remindedAt != mono.Never || p.role == frame.RoleOnlooker || self == 0 || d.roster.Len() == 0:
		return mono.Never
	case self < 0 && p.role == frame.RoleCarrier:
		return p.at // its author has an old roster
	default:
		return p.at.Add(d.gap() + time.Duration(max(self, 1))*d.cover())
	}
}

// turn returns when this member may publish p.
func (d *duty) turn(p pooled) mono.Time {
	self, turn := d.rank(), mono.Never
	switch {
	case p.role == frame.RoleOnlooker:
		// In a busy channel, stripes outrun a solo bundle. Later bundles would wait for it if they only cited it.
		if self == 0 && d.Busy() {
			return p.at
		}
		return mono.Never
	case self == 0 || d.roster.Len() == 0:
		return p.at
	case self < 0:
		return d.caretakerTurn(p)
	case p.remindedAt != mono.Never && !d.Congested():
		turn = p.remindedAt.Add(time.Duration(self) * (d.gap() + 3*d.cover()))
	}
	if d.unanswered != mono.Never {
		turn = min(turn, max(p.at, d.unanswered.Add(time.Duration(self)*d.cover())))
	}
	return turn
}

// plan brings the next call of publish forward for p, but to no sooner than earliest.
func (d *duty) plan(p pooled, earliest mono.Time) {
	d.publishAt = min(d.publishAt, d.remindAt(p), max(d.turn(p), d.nextAt(), earliest))
}

// publish makes a bundle of the pooled messages whose turn has come, and passes on others.
func (d *duty) publish() {
	now := d.links.Now
	d.pool = slices.DeleteFunc(d.pool, d.expired)
	if d.host.Able() && now >= d.nextAt() {
		d.overflowAt = mono.Never
		d.overflows = d.publishOne()
	}
	d.remind()
	d.publishAt = mono.Never
	for _, p := range d.pool {
		// A message that is overdue waits for a dep, which may come at any moment.
		d.plan(p, now.Add(d.gap()/4))
	}
}

func (d *duty) remind() {
	var messages []*wire.Bundle
	for i, p := range d.pool {
		if d.remindAt(p) <= d.links.Now {
			d.pool[i].remindedAt, messages = d.links.Now, append(messages, p.message)
		}
	}
	if !d.links.CanSpare() {
		messages = messages[:min(len(messages), leastReminded)]
	}
	// A standby before this one may be covering for a carrier that has died.
	for rank := 0; rank < max(1, d.rank()) && len(messages) > 0; rank++ {
		d.post(d.roster.Crew[rank], handCopies[rank], roleOf(rank), messages)
	}
}

// publishOne reports whether more messages were due than one bundle holds.
func (d *duty) publishOne() (full bool) {
	heads, messages, full := d.gather()
	if len(messages) == 0 {
		return false
	}
	b := d.host.Pack(heads, messages)
	if !d.links.Codec.Verify(b) {
		d.pool = slices.DeleteFunc(d.pool, func(p pooled) bool {
			return b.Find(p.message.ID) != nil && !d.links.Codec.Verify(p.message)
		})
		d.links.Counters.Rejected++
		return false
	}
	if d.host.Carry(b) != nil {
		return false
	}
	d.pool = slices.DeleteFunc(d.pool, func(p pooled) bool { return b.Find(p.message.ID) != nil })
	d.applyBrake(b.ID.Height)
	d.publishedAt = d.links.Now
	d.noteCovered(len(messages))
	return full
}
