package carrier

import (
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/mono"
)

const (
	// usualGap is the least time between bundles. A shorter one lowers the wait by as much, and costs more
	// packets and headers.
	usualGap = 50 * time.Millisecond
	// Half of a member's CPU is spent for each bundle, whatever its size. So up to wideEase is added to the gap,
	// which saves a quarter of the packets. A channel of up to snugMembers has fewer hops, and adds up to snugEase.
	snugEase, wideEase       = 40 * time.Millisecond, 20 * time.Millisecond
	snugMembers, wideMembers = 300, 800
	// leastOverflow is how many messages are worth a bundle of their own right after a full one.
	leastOverflow = 24
	// surgeStream is the most bytes a second that are published without first trying less: about 9 Mbit/s of stripes.
	surgeStream, surgeMemory = 240_000, 200 * time.Millisecond
	// surgeRoom is how much more than is offered a carrier may publish, to work off a backlog.
	surgeRoom = 1.25
)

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
