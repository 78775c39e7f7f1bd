package carrier

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/throttle"
)

const (
	// copyAge is how long the carrier keeps a copy of a solo bundle, in case a burst is beginning.
	copyAge = 150 * time.Millisecond

	// maxPooled and poolAge bound the messages that wait for their deps or their turn. Their authors try
	// again, and then publish them themselves.
	maxPooled = 2048
	poolAge   = 1500 * time.Millisecond
	// maxPartial bounds the long messages of which only some pieces have come.
	maxPartial = 32
)

type pooled struct {
	message *wire.Bundle
	// at is when it first came, and seenAt when it last did.
	at, seenAt mono.Time
	// from is who handed it over, and askedAt when that member was last asked for its dep.
	from    netip.AddrPort
	askedAt mono.Time
	// role is what its author took this member for.
	role frame.Role
	// remindedAt is when it was passed on to the carrier, or Never.
	remindedAt mono.Time
	// round is how many of its author's messages were pooled before it, when the last bundle was gathered.
	round int
}

type partial struct {
	ref      wire.ID
	assembly *piece.Assembly
}

// duty is the state of a member that publishes for others.
type duty struct {
	*Carrier
	pool     []pooled
	partials []partial
	authors  throttle.Authors
	asking   flow.Bucket

	copies      flow.Meter
	offered     flow.Meter // bytes
	publishedAt mono.Time
	publishAt   mono.Time
	// overflowAt is when the messages that the last bundle had no room for may follow it.
	overflowAt mono.Time
	// overflows is true while that bundle waits for the disk. Only then is the uplink charged for it.
	overflows bool
	brake     brake
	watch
}

func (c *Carrier) onDuty() *duty {
	if c.duty == nil {
		now := c.links.Now
		c.duty = &duty{Carrier: c, publishedAt: mono.LongAgo, publishAt: mono.Never, overflowAt: mono.Never}
		c.duty.watch = watch{beatAt: now, handedAt: mono.LongAgo, activeAt: mono.LongAgo, unanswered: mono.Never, changedAt: now, since: now}
	}
	return c.duty
}

// Handed takes a piece of a message from its author.
func (c *Carrier) Handed(from netip.AddrPort, hand frame.Hand) {
	p := hand.Piece
	if p.Shape.Size > maxHanded || c.host.Delivered(p.ID) || hand.Role == frame.RoleOnlooker && !c.Carrying() {
		return
	}
	d := c.onDuty()
	if at := d.place(p.ID); at >= 0 {
		d.pool[at].seenAt = c.links.Now
		return
	}
	if d.heardOf(p.ID) {
		return
	}
	at := slices.IndexFunc(d.partials, func(other partial) bool { return other.ref == p.ID && other.assembly.Shape() == p.Shape })
	if at < 0 {
		if len(d.partials) == maxPartial {
			d.dropPartial(0)
		}
		at, d.partials = len(d.partials), append(d.partials, partial{p.ID, piece.NewAssembly(p.Shape)})
	}
	assembly := d.partials[at].assembly
	if assembly.Add(p.Index, p.Data); assembly.Short() > 0 {
		return
	}
	b, err := c.links.Codec.Parse(c.links.Channel, assembly.Bytes())
	d.dropPartial(at)
	if err != nil || !b.Solo() || b.ID != p.ID {
		c.links.Counters.Rejected++
		return
	}
	// The signature is not checked yet, so a forger can use up another's limit. That one then publishes alone.
	if d.authors.Over(c.links.Now, b) {
		c.links.Counters.Throttled++
		return
	}
	d.authors.Charge(c.links.Now, b)
	d.take(from, b, hand.Role)
}

func (d *duty) dropPartial(at int) {
	d.partials[at].assembly.Release()
	d.partials = slices.Delete(d.partials, at, at+1)
}

// place returns where a message is in the pool, or -1.
func (d *duty) place(ref wire.ID) int {
	return slices.IndexFunc(d.pool, func(p pooled) bool { return p.message.ID == ref })
}

// take pools a message. Its signature is checked only if this member comes to publish it.
func (d *duty) take(from netip.AddrPort, b *wire.Bundle, role frame.Role) {
	now := d.links.Now
	if role == frame.RoleOnlooker {
		d.pool = slices.DeleteFunc(d.pool, d.expired)
	}
	if len(d.pool) >= maxPooled || d.place(b.ID) >= 0 {
		return
	}
	d.pool = append(d.pool, pooled{message: b, from: from, askedAt: mono.LongAgo, at: now, seenAt: now, role: role, remindedAt: mono.Never})
	if role != frame.RoleOnlooker {
		d.noteHanded()
		d.noteOffered(b)
	} else if d.copies.Add(now, burstMemory, 1); d.copies.Count(now, burstMemory) >= burstCount {
		d.busyUntil = now.Add(busyHold)
	}
	d.plan(d.pool[0], now)
	d.plan(d.pool[len(d.pool)-1], now)
}

// expired reports whether p needs no publishing any more.
func (d *duty) expired(p pooled) bool {
	now := d.links.Now
	if p.role == frame.RoleOnlooker {
		return now.Sub(p.at) > copyAge+2*(d.slowness+d.brake.least)
	}
	return now.Sub(p.seenAt) > poolAge+returnTrips*d.slowness || d.host.Has(p.message.ID)
}
