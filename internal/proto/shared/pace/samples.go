package pace

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

type sample struct {
	link.Sample
	from netip.AddrPort
	// rate is the delivery rate that it shows, and after the odometer's count once it had been sent.
	rate  float64
	after uint32
	// dropping is true if the line was losing clearly more packets than usual when this sample came.
	dropping bool
}

// samples is a run of samples that all waited, in the order in which they were sent.
type samples []sample

// mostSamples is the longest run that is kept. It tells a queue of 70 ms from jitter of 300.
const mostSamples = 32

func (run *samples) add(s sample) {
	if len(*run) == mostSamples {
		*run = slices.Delete(*run, 1, 2) // the first says for how long the queue has stood
	}
	i, _ := slices.BinarySearchFunc(*run, s, func(a, b sample) int { return cmp.Compare(a.Sent, b.Sent) })
	*run = slices.Insert(*run, i, s)
}

// standing returns the greatest wait that the latest samples have in common beyond what jitter explains, and those samples.
func (run samples) standing(j *jitter) (latest samples, standing time.Duration) {
	least, changes := time.Duration(1<<62), time.Duration(0)
	for i, s := range slices.Backward(run) {
		n := len(run) - i
		if least = min(least, s.Queue); n > 1 {
			changes += (s.Queue - run[i+1].Queue).Abs()
		}
		// Jitter that has only just begun shows in the run itself.
		if sure := least - luck(j.given(max(j.out, changes/time.Duration(n))), n); n >= witnesses && sure > standing {
			latest, standing = run[i:], sure
		}
	}
	return latest, standing
}

// seenBy reports whether the run comes from so many neighbours.
func (run samples) seenBy(neighbours int) bool {
	from := make([]netip.AddrPort, 0, witnesses)
	for _, s := range run {
		if !slices.Contains(from, s.from) {
			if from = append(from, s.from); len(from) == neighbours {
				return true
			}
		}
	}
	return false
}

// readTogether reports whether the run's stamps reached their neighbour far closer together than they were sent. They have
// then waited for a process that was frozen, or in a queue that has gone. A bottleneck spaces them out.
func (run samples) readTogether() bool {
	first, last := run[0], run[len(run)-1]
	apart := last.Sent.Sub(first.Sent)
	return apart >= grain && !run.seenBy(2) && (apart+last.Queue-first.Queue).Abs() < apart/8
}

// lastWait returns the last stamp's wait, as far as a queue that drains at that rate can have grown since the stamp before.
// Beyond that it has waited for a neighbour that was frozen.
func (run samples) lastWait(rate float64) time.Duration {
	before, last := run[len(run)-2], run[len(run)-1]
	return min(last.Queue, 2*before.Queue+mono.Seconds(float64(max(0, int32(last.after-before.after)))/rate))
}

// dropped reports whether the queue has overflowed at any time during the run. A full queue drops only while the sender bursts,
// so the latest samples alone may not show it.
func (run samples) dropped() bool {
	return slices.ContainsFunc(run, func(s sample) bool { return s.dropping })
}

func (run samples) least() time.Duration {
	return slices.MinFunc(run, func(a, b sample) int { return cmp.Compare(a.Queue, b.Queue) }).Queue
}

// rate returns a quartile of the delivery rates: the lowest for 1, and the median for 2.
func (run samples) rate(quartile int) float64 {
	rates := make([]float64, 0, mostSamples)
	for _, s := range run {
		rates = append(rates, s.rate)
	}
	slices.Sort(rates)
	return rates[len(rates)*quartile/4]
}
