package pace

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

// A delay of leastDetour or more that has not moved for detourTime is a longer route. A cut for a shorter one leaves
// a rate that a stream can live on.
const detourTime, leastDetour = 1500 * time.Millisecond, pathTarget

// detour tells a longer route from a queue where loss cannot: a worse network often brings both at once. A queue builds
// up, and shrinks when the sender holds back. A route's delay comes in one step, and stays whatever is sent.
type detour struct {
	// since is when the first stamp was sent that has waited, of count in a row.
	since mono.Time
	count int
	// first is the least wait of the first few, and least that of all. Level counts those that were near it.
	first, least time.Duration
	level        int
	// before is the line's estimate from before them.
	before estimate
}

// add takes a sample of a line, and reports whether the line has been cut for a longer route.
func (d *detour) add(s link.Sample, l *line) bool {
	switch {
	case s.Sent < d.since:
		return false
	case s.Queue < leastDetour:
		*d = detour{since: s.Sent}
		return false
	case d.count == 0:
		*d = detour{since: s.Sent, least: s.Queue, before: l.estimate}
	}
	d.count, d.least = d.count+1, min(d.least, s.Queue)
	if d.count <= witnesses {
		d.first = d.least
	}
	near := d.least + d.least/8 + 2*l.jitter.mean()
	if s.Queue <= near {
		d.level++
	}
	unmoved := d.count > witnesses && d.first <= near && 2*d.level > d.count
	return unmoved && s.Sent.Sub(d.since) >= detourTime && d.since <= l.cut.at && l.cut.at < s.Sent
}
