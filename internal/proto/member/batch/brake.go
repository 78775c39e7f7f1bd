package batch

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/throttle"
)

type publication struct {
	id       wire.ID
	messages uint64
	at       mono.Time
	// before is the bytes that the stream had carried before it.
	before float64
}

// sample is how far one author had come.
type sample struct {
	lag       time.Duration
	delivered float64
}

// brake holds the stream to the rate at which members deliver it. Each hand-over says how far its author has
// come, so the samples are from the whole channel. A minority that is slow or catching up brakes nobody.
type brake struct {
	rate float64
	// safe is half the rate at which the stream became late. Once it is not, the rate doubles up to that, as in TCP.
	safe  float64
	spent flow.Bucket
	// limited is true if the rate has held messages back since movedAt.
	limited bool
	movedAt mono.Time

	history []publication
	total   float64
	samples []sample
	// stuck counts those of them whose authors have long had the stream parked, and stalled says that most of the last had.
	stuck   int
	stalled bool
	// last is the sample that the last move went by. The meters add up the bytes and seconds between moves.
	last           sample
	bytes, seconds flow.Meter
	// least is the round trip without queues.
	least time.Duration
}

// sample takes an author's progress. What it has parked counts as delivered: a slower stream would not fill
// one stubborn gap any sooner, whereas an overload leaves ever more of them.
func (b *brake) sample(now mono.Time, progress frame.Progress) {
	if len(b.samples) == maxSamples {
		return
	}
	s := sample{delivered: b.total}
	at := sort.Search(len(b.history), func(i int) bool { return b.history[i].id.Height > progress.Top })
	if progress.Stuck {
		b.stuck++
	}
	for parked := progress.Parked; at < len(b.history) && parked >= b.history[at].messages; at++ {
		parked -= b.history[at].messages
	}
	if at < len(b.history) {
		s = sample{now.Sub(b.history[at].at), b.history[at].before}
	}
	b.samples = append(b.samples, s)
}

// delivery returns the rate at which the quicker authors have lately delivered the stream.
func (b brake) delivery(now mono.Time) float64 {
	return b.bytes.Count(now, deliveryMemory) / max(b.seconds.Count(now, deliveryMemory), brakeEvery.Seconds())
}

// late returns the lag from which the stream is slowed down.
func (b *brake) late() time.Duration { return lateBase + lateTrips*b.least }

// queued reports whether the stream meets queues on its way, though it may not be late yet.
func (b *brake) queued() bool { return b.last.lag > b.late()/3 }

func (b *brake) limit() flow.Limit {
	return flow.Limit{Rate: b.rate, Burst: b.rate * 2 * longestGap.Seconds()}
}

// room returns how many bytes of messages a bundle may hold now. After a pause it is no more than two gaps' worth.
func (b *brake) room(now mono.Time, since time.Duration) int {
	return min(int(min(b.spent.Left(now, b.limit()), 2*b.rate*since.Seconds()))-charge(since), maxBytes)
}

// spare returns the bytes that a bundle may spend on what is late anyway. Half of the burst stays for live messages.
func (b *brake) spare(now mono.Time, gap time.Duration) int {
	spare := b.spent.Left(now, b.limit()) - b.limit().Burst/2
	if b.queued() {
		spare = min(spare, b.rate*gap.Seconds()/returningPart)
	}
	return int(min(spare, b.rate*gap.Seconds()))
}

// charge returns the overhead of a bundle that follows the last so soon. Only a fast network has short gaps, and
// there headers matter less.
func charge(since time.Duration) int {
	return int(overhead * min(1, since.Seconds()/usualGap.Seconds()))
}

// gap returns the least time between bundles at which overhead takes only a third of the rate.
func (b *brake) gap() time.Duration {
	return mono.Seconds(3 * overhead / b.rate)
}

// published charges a bundle. Full says that messages were left behind. If the rate is far over that of
// delivery, something else held them back.
func (b *brake) published(now mono.Time, bundle *wire.Bundle, full bool, gap, trip time.Duration) {
	if now.Sub(b.movedAt) > deliveryMemory && b.last.lag < deliveryMemory { // a pause says nothing of the rate
		b.movedAt, b.last = now, sample{delivered: b.total}
	}
	size := len(bundle.Raw) + charge(gap)
	b.spent.Spend(now, b.limit(), size)
	b.history = append(b.history[max(0, len(b.history)+1-maxHistory):], publication{bundle.ID, uint64(len(bundle.Messages)), now, b.total})
	b.total, b.limited = b.total+float64(size), b.limited || full && b.rate < 3*b.delivery(now)
	// The fewer the samples, the longer they are gathered.
	if since := now.Sub(b.movedAt); since >= max(brakeEvery, trip) && time.Duration(len(b.samples))*since >= 4*brakeEvery {
		b.move(now, trip)
	}
}

// move sets the rate a little under that of delivery while the stream is late, so that queues drain. Going by
// delivery and not by the last rate, it does not cut again and again for one queue.
func (b *brake) move(now mono.Time, trip time.Duration) {
	slices.SortFunc(b.samples, func(x, y sample) int { return cmp.Compare(x.lag, y.lag) })
	s := b.samples[len(b.samples)/3]
	s.delivered = max(s.delivered, b.last.delivered)
	b.bytes.Add(now, deliveryMemory, s.delivered-b.last.delivered)
	b.seconds.Add(now, deliveryMemory, now.Sub(b.movedAt).Seconds())
	if b.least += b.least / 64; b.least == 0 || trip < b.least { // it creeps up, to follow a change of network
		b.least = trip
	}
	if b.rate < 2*leastRate { // a round trip that outlasts so deep a cut is the network's own, and no queue of the stream's
		b.least += (trip - b.least) / 2
	}
	late, delivery := b.late(), b.delivery(now)
	switch {
	case s.lag > late && b.last.lag > late:
		// One gap stops delivery altogether for a moment, so the rate falls by half at most.
		b.safe = max(b.safe, b.rate/2)
		b.rate, b.spent = min(b.rate, max(backOff*delivery, b.rate/2)), flow.Bucket{}
	case s.lag > late/2:
		b.rate = max(b.rate, delivery)
	case b.rate < b.safe:
		b.rate = min(2*max(b.rate, delivery), b.safe)
	case b.limited && s.lag <= late/4:
		b.rate *= surge
	case b.limited || b.rate < startRate:
		b.rate = probe * max(b.rate, delivery)
	default:
		b.rate = max(startRate, min(b.rate, 2*delivery)) // a rate that is not used has proved nothing
	}
	if s.lag <= late/2 && b.rate >= b.safe {
		b.safe = 0
	}
	b.rate = max(leastRate, min(b.rate, throttle.Limit.Rate))
	b.stalled, b.stuck = 3*b.stuck > 2*len(b.samples), 0
	b.last, b.limited, b.movedAt, b.samples = s, false, now, b.samples[:0]
}
