package carrier

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
)

// A carrier that publishes more than members can take only fills their queues, and what they drop they must
// ask for. So it watches how long its neighbours take to deliver, and publishes more rarely if even the
// quickest are slow. The bundles fill up, and what does not fit waits in its authors' outboxes.

const (
	// slowDelivery is how far behind the quickest quarter of the neighbours may be, besides four round trips.
	slowDelivery = 300 * time.Millisecond
	// brakeEvery is how often the brake moves, by these factors, from leastBrake to mostBrake.
	brakeEvery            = 250 * time.Millisecond
	tighten, ease, loosen = 1.25, 0.9, 0.6
	leastBrake, mostBrake = 15 * time.Millisecond, 400 * time.Millisecond
	// jamBrake is the least that it starts from when the network is jammed.
	jamBrake = 150 * time.Millisecond
	// brakeMemory is how long publications are remembered. A neighbour that is further behind is catching up.
	brakeMemory = 8 * time.Second
	// recentSummary is how old a neighbour's summary may be to count.
	recentSummary = 1500 * time.Millisecond
)

type publication struct {
	height uint64
	at     mono.Time
}

type brake struct {
	published []publication
	// least is the least time between bundles, full or not.
	least   time.Duration
	movedAt mono.Time
}

// applyBrake takes the height of a bundle that this member has just published.
func (d *duty) applyBrake(height uint64) {
	now, b := d.links.Now, &d.brake
	b.published = append(b.published, publication{height, now})
	if now.Sub(b.movedAt) < brakeEvery {
		return
	}
	b.movedAt = now
	b.published = slices.DeleteFunc(b.published, func(p publication) bool { return now.Sub(p.at) > brakeMemory })
	switch behind, slow := d.quickDelivery(), slowDelivery+4*d.lag(); {
	case d.links.Jamming():
		b.least = min(mostBrake, max(jamBrake, time.Duration(tighten*float64(b.least))))
	case behind > slow:
		b.least = min(mostBrake, time.Duration(tighten*float64(max(b.least, leastBrake, min(now.Sub(d.publishedAt), d.gap())))))
	case b.least < leastBrake:
		b.least = 0
	case behind > slow/2:
		b.least = time.Duration(ease * float64(b.least))
	default:
		b.least = time.Duration(loosen * float64(b.least))
	}
}

// quickDelivery returns how far behind the quickest quarter of the neighbours were at their last summaries.
func (d *duty) quickDelivery() time.Duration {
	now, published := d.links.Now, d.brake.published
	lags := make([]time.Duration, 0, mesh.MaxPeers)
	for _, link := range d.links.All {
		lacked := slices.IndexFunc(published, func(p publication) bool { return p.height > link.Top })
		if lacked > 0 && link.Known && now.Sub(link.KnownAt) < recentSummary {
			lags = append(lags, link.KnownAt.Sub(published[lacked].at))
		}
	}
	if len(lags) == 0 {
		return 0
	}
	slices.Sort(lags)
	return lags[len(lags)/4]
}
