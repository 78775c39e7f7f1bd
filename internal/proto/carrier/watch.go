package carrier

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/mono"
)

const (
	// A member that publishes beats every quickBeat, until markAge after its last message. Each beat marks
	// all that it published in that time, so a few may be lost. Otherwise the crew beats every slowBeat.
	quickBeat, slowBeat = 15 * time.Millisecond, 500 * time.Millisecond
	markAge             = 80 * time.Millisecond
	// heardAge is how long marks are kept, for copies of a message that come after its mark.
	heardAge = 300 * time.Millisecond
	// usualCover is how long a silence of the carrier's each rank of standby lets pass: five lost beats.
	usualCover = 90 * time.Millisecond
	// usualLag is the round trip that usualCover allows for.
	usualLag = 100 * time.Millisecond
)

type dated struct {
	mark frame.Mark
	at   mono.Time
}

// mate is what is known of another member of the crew.
type mate struct {
	addr    netip.AddrPort
	heardAt mono.Time
	lag     time.Duration // its distance, or 0 if it is not ready to take over
}

// watch is how the members of a crew keep an eye on each other.
type watch struct {
	beatAt   mono.Time
	handedAt mono.Time
	activeAt mono.Time // when this member last had something to tell in a quick beat
	told     []dated   // what this member has published
	heard    []dated   // what the others have
	mates    [frame.CrewSize]mate
	// unanswered is when the first message came since the last beat from a lower rank, or Never.
	unanswered mono.Time
	// covered counts the messages that this standby published, less those that the others did, since coveredSince.
	covered      int
	coveredSince mono.Time
	// slowness is how much longer than usualLag round trips take here.
	slowness time.Duration
	// ease is added to the gap between bundles.
	ease time.Duration
	// since is when this member's duty began, and changedAt when the roster last changed.
	since, changedAt mono.Time
}

// cover returns how long a silence of the carrier's is let pass. Its beats queue behind full bundles.
func (d *duty) cover() time.Duration {
	if d.saturated() {
		return 2*usualCover + d.slowness
	}
	return usualCover + d.slowness
}

func (d *duty) heardOf(ref wire.ID) bool {
	mark := frame.MarkOf(ref)
	return slices.ContainsFunc(d.heard, func(h dated) bool { return h.mark == mark })
}

func (d *duty) noteHanded() {
	if d.handedAt = d.links.Now; d.rank() == 0 {
		d.quicken()
	} else if d.unanswered == mono.Never {
		d.unanswered = d.links.Now
	}
}

func (d *duty) quicken() {
	if now := d.links.Now; now.Sub(d.activeAt) > markAge {
		d.beatAt = now
	}
	d.activeAt = d.links.Now
}

// Published tells the crew that a bundle of this member's has gone out.
func (c *Carrier) Published(b *wire.Bundle) {
	if c.duty == nil {
		return
	}
	d, now := c.duty, c.links.Now
	for i := range b.Messages {
		d.told = append(d.told, dated{frame.MarkOf(b.Messages[i].ID), now})
	}
	if d.activeAt, d.beatAt = now, now; d.overflows {
		d.overflow()
	}
}

// Beat takes a beat from another member.
func (c *Carrier) Beat(from netip.AddrPort, beat frame.Beat) {
	d, now := c.duty, c.links.Now
	if d == nil {
		return
	}
	if rank := c.rankOf(from); rank >= 0 {
		d.mates[rank] = mate{from, now, time.Duration(beat.Lag) * time.Millisecond}
		// A standby's slow beats say nothing of whether it covers for the carrier.
		if rank == 0 || rank < c.rank() && len(beat.Marks) > 0 {
			d.unanswered = mono.Never
		}
	}
	d.heard = slices.DeleteFunc(d.heard, func(h dated) bool { return now.Sub(h.at) > heardAge })
	for _, mark := range beat.Marks {
		if len(d.heard) < maxPooled && !slices.ContainsFunc(d.heard, func(h dated) bool { return h.mark == mark }) {
			d.heard, d.covered = append(d.heard, dated{mark, now}), max(0, d.covered-1)
		}
	}
	d.pool = slices.DeleteFunc(d.pool, func(p pooled) bool {
		return slices.Contains(beat.Marks, frame.MarkOf(p.message.ID))
	})
}

func (d *duty) beat() {
	now, self := d.links.Now, d.rank()
	d.told = slices.DeleteFunc(d.told, func(t dated) bool { return now.Sub(t.at) > markAge })
	d.slowness, d.ease = max(0, d.lag()-usualLag), easeFor(d.links.Members, d.distance())
	quick := now.Sub(d.activeAt) <= markAge
	if d.beatAt = now.Add(slowBeat); quick {
		d.beatAt = now.Add(quickBeat)
	}
	if self < 0 && !quick && now.Sub(d.handedAt) > poolAge {
		d.duty = nil
		return
	}
	// A member that cannot publish falls silent, and so is replaced.
	if d.host.Able() && (self >= 0 || quick) {
		var beat frame.Beat
		if d.ready() {
			beat.Lag = int(d.distance()/time.Millisecond) + 1
		}
		for _, t := range d.told[max(0, len(d.told)-frame.MaxBeatMarks):] {
			beat.Marks = append(beat.Marks, t.mark)
		}
		for rank, addr := range d.roster.Crew[:d.roster.Len()] {
			if rank != self {
				d.links.Post(addr, beat.Append(d.links.Scratch()))
			}
		}
	}
	d.review()
}
