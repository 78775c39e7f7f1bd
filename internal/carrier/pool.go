package carrier

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/flow"
	"kestrel.example/skein/internal/frame"
	"kestrel.example/skein/internal/mono"
	"kestrel.example/skein/internal/piece"
	"kestrel.example/skein/internal/throttle"
	"kestrel.example/skein/internal/wire"
)

const (
	// usualGap is the least time between bundles. A shorter one lowers the wait by as much, and costs more
	// packets and headers.
	usualGap = 50 * time.Millisecond
	// Half of a member's CPU is spent for each bundle, whatever its size. So up to wideEase is added to the gap,
	// which saves a quarter of the packets. A channel of up to snugMembers has fewer hops, and adds up to snugEase.
	snugEase, wideEase       = 40 * time.Millisecond, 20 * time.Millisecond
	snugMembers, wideMembers = 300, 800
	// usualCover is how long a silence of the carrier's each rank of standby lets pass: five lost beats.
	usualCover = 90 * time.Millisecond
	// copyAge is how long the carrier keeps a copy of a solo bundle, in case a burst is beginning.
	copyAge = 150 * time.Millisecond

	// maxPooled and poolAge bound the messages that wait for their deps or their turn. Their authors try
	// again, and then publish them themselves.
	maxPooled = 2048
	poolAge   = 1500 * time.Millisecond
	// leastOverflow is how many messages are worth a bundle of their own right after a full one.
	leastOverflow = 24
	// surgeStream is the most bytes a second that are published without first trying less: about 9 Mbit/s of stripes.
	surgeStream, surgeMemory = 240_000, 200 * time.Millisecond
	// surgeRoom is how much more than is offered a carrier may publish, to work off a backlog.
	surgeRoom = 1.25
	// leastReminded is how many messages are passed on at a time even if the uplink has nothing to spare.
	leastReminded = 2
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
	ref      wire.Ref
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
	if p.Shape.Size > maxHanded || c.host.Delivered(p.Ref) || hand.Role == frame.RoleOnlooker && !c.Carrying() {
		return
	}
	d := c.onDuty()
	if at := d.place(p.Ref); at >= 0 {
		d.pool[at].seenAt = c.links.Now
		return
	}
	if d.heardOf(p.Ref) {
		return
	}
	at := slices.IndexFunc(d.partials, func(other partial) bool { return other.ref == p.Ref && other.assembly.Shape() == p.Shape })
	if at < 0 {
		if len(d.partials) == maxPartial {
			d.dropPartial(0)
		}
		at, d.partials = len(d.partials), append(d.partials, partial{p.Ref, piece.NewAssembly(p.Shape)})
	}
	assembly := d.partials[at].assembly
	if assembly.Add(p.Index, p.Data); assembly.Short() > 0 {
		return
	}
	b, err := c.links.Codec.Parse(c.links.Channel, assembly.Bytes())
	d.dropPartial(at)
	if err != nil || !b.Solo() || b.ID.Ref() != p.Ref {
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
func (d *duty) place(ref wire.Ref) int {
	return slices.IndexFunc(d.pool, func(p pooled) bool { return p.message.Prefixes[0] == ref.Prefix })
}

// take pools a message. Its signature is checked only if this member comes to publish it.
func (d *duty) take(from netip.AddrPort, b *wire.Bundle, role frame.Role) {
	now := d.links.Now
	if role == frame.RoleOnlooker {
		d.pool = slices.DeleteFunc(d.pool, d.expired)
	}
	if len(d.pool) >= maxPooled || d.place(b.ID.Ref()) >= 0 {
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

// noteOffered has the carrier's allowance meet a surge at once. Left alone, it only follows what is published.
func (d *duty) noteOffered(b *wire.Bundle) {
	now := d.links.Now
	if d.offered.Add(now, surgeMemory, float64(len(b.Raw))); d.Carrying() {
		backlog := float64(len(d.pool) * 2 * bundleHeader) // about its bytes, to be worked off in a second
		d.links.Need(min(surgeRoom*d.offered.Rate(now, surgeMemory)+backlog, surgeStream))
	}
}

// gap returns the least time between bundles. An overloaded channel is helped by fewer packets.
func (d *duty) gap() time.Duration { return usualGap + max(d.ease, min(d.slowness/2, 3*usualGap)) }

// easeFor returns what a channel adds to the gap to save CPU. Where round trips are short, the gap is most
// of the wait, and is left short too.
func easeFor(members int, roundTrip time.Duration) time.Duration {
	room := time.Duration(wideMembers - max(snugMembers, min(members, wideMembers)))
	return min(wideEase+(snugEase-wideEase)*room/(wideMembers-snugMembers), roundTrip*2/3)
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

// expired reports whether p needs no publishing any more.
func (d *duty) expired(p pooled) bool {
	now := d.links.Now
	if p.role == frame.RoleOnlooker {
		return now.Sub(p.at) > copyAge+2*(d.slowness+d.brake.least)
	}
	return now.Sub(p.seenAt) > poolAge+returnTrips*d.slowness || d.host.Has(p.message.ID)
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

// overflow plans the bundle that follows a full one, which has just gone out.
func (d *duty) overflow() {
	wait := usualGap / 4
	if len(d.pool) < leastOverflow {
		wait = usualGap / 2
	}
	d.overflows, d.overflowAt = false, max(d.links.Now, d.publishedAt.Add(wait))
	d.publishAt = min(d.publishAt, d.nextAt())
}

// nextAt returns when the next bundle may be published. The uplink must have paid for the last.
func (d *duty) nextAt() mono.Time {
	at := max(min(d.publishedAt.Add(d.gap()), d.overflowAt), d.publishedAt.Add(d.brake.least))
	if !d.links.CanSpare() {
		at = max(at, d.links.Spared())
	}
	return at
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
