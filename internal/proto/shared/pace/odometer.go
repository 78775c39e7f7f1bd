package pace

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

const (
	// grain is how finely sending is recorded.
	grain = 4 * time.Millisecond
	// A record lasts tallyLife, which is longer than a line's queue, within these numbers of tallies.
	tallyLife, leastTallies, mostTallies = 2500 * time.Millisecond, 32, 1024
)

// tally is how many bytes had been sent before a packet. The count wraps.
type tally struct {
	at    mono.Time
	bytes uint32
	// For a stamped packet, link is one more than its link's slot, and size is its own bytes.
	link, size uint16
}

// odometer records the latest sending on a line, so that an echo can be set against what went before its stamp.
type odometer struct {
	tallies []tally // oldest first
	bytes   uint32
	marked  tally // the last of a stamped packet
}

// count records a packet.
func (o *odometer) count(now mono.Time, bytes int) {
	if len(o.tallies) == 0 || now.Sub(o.tallies[len(o.tallies)-1].at) >= grain {
		o.add(tally{at: now, bytes: o.bytes})
	}
	o.bytes += uint32(bytes)
}

// mark records a stamped packet, so that find finds it.
func (o *odometer) mark(now mono.Time, slot, bytes int) {
	o.marked = tally{now, o.bytes, uint16(slot + 1), uint16(bytes)}
	o.add(o.marked)
	o.bytes += uint32(bytes)
}

func (o *odometer) add(t tally) {
	if n := len(o.tallies); n == cap(o.tallies) || n > leastTallies && t.at.Sub(o.tallies[n-1].at) > tallyLife {
		keep := min(max(n-firstFrom(o.tallies, t.at.Add(-tallyLife)), min(n, leastTallies/2)), mostTallies)
		if room := max(keep+keep/2, batch); room > cap(o.tallies) || 2*room < cap(o.tallies) {
			o.tallies = append(make([]tally, 0, room), o.tallies[n-keep:]...)
		} else {
			o.tallies = slices.Delete(o.tallies, 0, n-keep)
		}
	}
	o.tallies = append(o.tallies, t)
}

func firstFrom(tallies []tally, at mono.Time) int {
	i, _ := slices.BinarySearchFunc(tallies, at, func(t tally, at mono.Time) int { return cmp.Compare(t.at, at) })
	return i
}

// find returns the record up to and including the stamp that was sent on a link in the tick from sent, or nil.
func (o *odometer) find(sent mono.Time, slot int) past {
	for i := firstFrom(o.tallies, sent); i < len(o.tallies) && o.tallies[i].at.Sub(sent) < link.Tick; i++ {
		if o.tallies[i].link == uint16(slot+1) {
			return o.tallies[:i+1]
		}
	}
	return nil
}

// past is a record of sending that ends in a stamped packet.
type past []tally

// sent returns the count of bytes once the stamped packet had gone.
func (p past) sent() uint32 { return p[len(p)-1].bytes + uint32(p[len(p)-1].size) }

// explain sets a stamp's wait against what was sent before it. A packet leaves only after all that went before,
// so the line carried the bytes of any time w before the stamp within w + waited. The greatest such rate is a
// lower bound on the line's, and is exact if the line was busy throughout. No w begins before since.
func (p past) explain(since mono.Time, waited time.Duration) (rate float64) {
	// The packet's own time on the line may be part of its link's least delay, so its bytes do not count.
	at, sent := p[len(p)-1].at, p[len(p)-1].bytes
	for i, t := range slices.Backward(p) {
		w := at.Sub(t.at)
		if w > max(time.Second, 4*waited) && len(p)-i > batch || t.at < since {
			break
		}
		rate = max(rate, float64(sent-t.bytes)/float64(w+waited))
	}
	return rate * float64(time.Second)
}

// average is explain for one w of about a second, in which a burst hardly counts.
func (p past) average(waited time.Duration) float64 {
	last := p[len(p)-1]
	first := p[firstFrom(p, last.at.Add(-time.Second))]
	return float64(last.bytes-first.bytes) / (time.Second + waited).Seconds()
}
