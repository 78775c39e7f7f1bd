package batch

import (
	"slices"
	"sort"
	"time"

	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/throttle"
)

type publication struct {
	height uint64
	at     mono.Time
}

// brake holds the stream to the rate at which members deliver it. Each hand-over says how far its author has
// come, so the samples are from the whole channel. A minority that is slow or catching up brakes nobody.
type brake struct {
	rate   float64
	spent  flow.Bucket
	stream flow.Meter
	// limited is true if the rate has held messages back since movedAt.
	limited bool
	movedAt mono.Time

	history []publication
	samples []time.Duration
	// lag is how late the stream was at the last move, and least the round trip without queues.
	lag, least time.Duration
}

// sample takes the greatest height that an author has delivered.
func (b *brake) sample(now mono.Time, top uint64) {
	if len(b.samples) == maxSamples {
		return
	}
	var lag time.Duration
	if at := sort.Search(len(b.history), func(i int) bool { return b.history[i].height > top }); at < len(b.history) {
		lag = now.Sub(b.history[at].at)
	}
	b.samples = append(b.samples, lag)
}

func (b *brake) limit() flow.Limit {
	return flow.Limit{Rate: b.rate, Burst: b.rate * brakeEvery.Seconds()}
}

// room returns how many bytes of messages a bundle may hold now.
func (b *brake) room(now mono.Time) int {
	return min(int(b.spent.Left(now, b.limit()))-overhead, maxBytes)
}

// gap returns the least time between bundles at which overhead takes only a third of the rate.
func (b *brake) gap() time.Duration {
	return time.Duration(3 * overhead / b.rate * float64(time.Second))
}

// published charges a bundle. Full says that messages were left behind.
func (b *brake) published(now mono.Time, height uint64, size int, full bool, trip time.Duration) {
	b.spent.Spend(now, b.limit(), size+overhead)
	b.stream.Add(now, time.Second, float64(size+overhead))
	b.history = append(b.history[max(0, len(b.history)+1-maxHistory):], publication{height, now})
	b.limited = b.limited || full
	if now.Sub(b.movedAt) >= max(brakeEvery, 2*trip) && len(b.samples) > 0 {
		b.move(now, trip)
	}
}

func (b *brake) move(now mono.Time, trip time.Duration) {
	slices.Sort(b.samples)
	lag, used := b.samples[len(b.samples)/3], b.stream.Rate(now, time.Second)
	if b.least += b.least / 64; b.least == 0 || trip < b.least { // it creeps up, to follow a change of network
		b.least = trip
	}
	switch late := lateBase + lateTrips*b.least; {
	case lag > late && lag >= b.lag:
		b.rate = backOff * min(b.rate, used/backOff)
	case lag > late:
	case b.limited || b.rate < startRate:
		b.rate *= probe
	default:
		b.rate = max(startRate, min(b.rate, 2*used)) // a rate that is not used has proved nothing
	}
	b.rate = max(leastRate, min(b.rate, throttle.Limit.Rate))
	b.lag, b.limited, b.movedAt, b.samples = lag, false, now, b.samples[:0]
}
