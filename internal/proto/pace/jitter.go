package pace

import (
	"time"

	"kestrel.example/skein/internal/net/link"
)

// jitter measures how much delays differ from one sample to the next. A queue delays all packets alike, and
// jitter does not. The node's own bursts make them differ too, but only on the way out.
type jitter struct {
	// out and in are the mean changes on the way out and on the echoes' way back.
	out, in time.Duration
	last    time.Duration
	count   int
}

// newJitter returns a guess that weighs as much as two samples.
func newJitter() jitter { return jitter{out: uplinkTarget / 4, in: uplinkTarget / 4, count: 2} }

func (j *jitter) add(s link.Sample) {
	change := (s.Queue - j.last).Abs()
	j.last, j.count = s.Queue, min(j.count+1, mostSamples)
	j.smooth(&j.out, change)
	j.smooth(&j.in, s.Jitter)
}

func (j *jitter) smooth(mean *time.Duration, change time.Duration) {
	if j.count > batch {
		change = min(change, 4**mean+uplinkTarget) // one slow or paused neighbour is not jitter
	}
	*mean += (change - *mean) / time.Duration(j.count)
}

// mean returns the jitter on the way out.
func (j *jitter) mean() time.Duration { return j.given(j.out) }

// given returns the jitter, for such a mean change on the way out. Jitter is much the same both ways, and a
// queue that comes and goes is not. So it takes the greater change, as far as the other way bears that out.
func (j *jitter) given(out time.Duration) time.Duration {
	return min(max(out, j.in), 2*min(out, j.in)+link.Tick)
}

// error returns by how much a sample may understate its wait, since a link's least delay is only the least seen.
func (j *jitter) error() time.Duration { return j.mean() + 4*link.Tick }

// luck returns the delay that all of n samples exceed by jitter alone, once in about ten thousand times. Delays
// that differ by jitter on average are spread over three times that, and (1 - 9/(n+4))^n is about that rare.
func luck(jitter time.Duration, n int) time.Duration {
	return min(3*jitter, 27*jitter/time.Duration(n+4))
}
