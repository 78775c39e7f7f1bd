package pace

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

// jitter measures how much delays differ by chance. Queues that come and go make them differ too, so it takes
// three measures. Wherever the queues are, at least one of the three is free of them.
type jitter struct {
	// out and in are the mean changes from one sample to the next, on the way out and on the echoes' way back.
	out, in time.Duration
	// overtaking is the mean time by which a stamp came after one that was sent later.
	// No queue does that, but it shows only jitter that is greater than the time between stamps.
	overtaking time.Duration
	recent     [batch]passage
	count      int
}

type passage struct {
	sent  mono.Time
	queue time.Duration
}

// newJitter returns a guess that weighs as much as two samples.
func newJitter() jitter { return jitter{out: slightJitter, in: slightJitter, count: 2} }

func (j *jitter) add(s link.Sample) {
	var overtaken time.Duration
	for _, other := range j.recent {
		if other.sent >= s.Sent {
			overtaken = max(overtaken, s.Queue-other.queue-other.sent.Sub(s.Sent))
		}
	}
	j.count = min(j.count+1, mostSamples)
	j.smooth(&j.out, (s.Queue - j.recent[0].queue).Abs())
	j.smooth(&j.in, s.Jitter)
	j.smooth(&j.overtaking, overtaken)
	copy(j.recent[1:], j.recent[:])
	j.recent[0] = passage{s.Sent, s.Queue}
}

func (j *jitter) smooth(mean *time.Duration, change time.Duration) {
	if j.count > batch {
		change = min(change, 4**mean+uplinkTarget) // one slow or paused neighbour is not jitter
	}
	*mean += (change - *mean) / time.Duration(j.count)
}

// mean returns the jitter on the way out.
func (j *jitter) mean() time.Duration { return j.given(j.out) }

// given returns the jitter, for such a mean change on the way out. Jitter is much the same both ways, so it is the
// greater of the two changes, as far as the lesser one and the overtaking bear that out.
func (j *jitter) given(out time.Duration) time.Duration {
	return min(max(out, j.in), 2*min(out, j.in)+link.Tick, slightJitter+4*j.overtaking)
}

// error returns by how much a sample may understate its wait, since a link's least delay is only the least seen.
func (j *jitter) error() time.Duration { return j.mean() + 4*link.Tick }

// spread returns the range over which jitter spreads delays, and so the longest wait that it can hide.
func (j *jitter) spread() time.Duration { return 3*j.mean() + 4*link.Tick }

// luck returns the delay that all of n samples exceed by jitter alone, once in about ten thousand times. Delays
// that differ by jitter on average are spread over three times that, and (1 - 9/(n+4))^n is about that rare.
func luck(jitter time.Duration, n int) time.Duration {
	return min(3*jitter, 27*jitter/time.Duration(n+4))
}
