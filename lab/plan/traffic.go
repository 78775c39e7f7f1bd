package plan

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/scenario"
)

// Seq numbers the messages of a channel from zero: first its backlog, then its slots.
type Seq uint32

// Slot is a message that is planned. It may never be sent: a reply needs something to arrive first.
type Slot struct {
	Channel int32
	Seq     Seq
	// At is when the message is due. For a reply it is when the message that began the thread was.
	At   mono.Time
	Size int32
	// Reply says that it is due when its author gets message Seq-1, or a later one, from someone else.
	Reply bool
}

// drawSlots draws the threads of a channel as a Poisson process. Each message is answered with
// probability ReplyShare, which makes replies that share of the rate.
func (p *Plan) drawSlots(channel int, c *Channel) []Slot {
	var slots []Slot
	spec, rng := &p.Scenario.Channels[c.Table], p.rand(forSlots, channel)
	for from := time.Duration(0); from < p.Scenario.Duration; {
		factor, until := burstFactor(spec.Bursts, from, p.Scenario.Duration)
		meanGap := float64(time.Second) / (c.Rate * factor * (1 - spec.ReplyShare))
		for t := float64(from) + meanGap*rng.ExpFloat64(); t < float64(until); t += meanGap * rng.ExpFloat64() {
			slot := Slot{Channel: int32(channel), At: p.Scenario.Start().Add(time.Duration(t))}
			for more := true; more; more = rng.Float64() < spec.ReplyShare {
				slot.Seq, slot.Size = Seq(c.Backlog+len(slots)), int32(drawSize(rng, spec))
				slots = append(slots, slot)
				slot.Reply = true
			}
		}
		from = until
	}
	return slots
}

// burstFactor returns the product of the bursts under way at a time, and when it next changes.
func burstFactor(bursts []scenario.Burst, at, end time.Duration) (factor float64, until time.Duration) {
	factor, until = 1, end
	for _, b := range bursts {
		if at < b.At {
			until = min(until, b.At)
		} else if at < b.At+b.For {
			factor, until = factor*b.Factor, min(until, b.At+b.For)
		}
	}
	return factor, until
}

func drawSize(rng *rand.Rand, spec *scenario.Channels) int {
	const z99 = 2.3263478740408408 // the standard normal distribution's 99th percentile
	sigma := math.Log(float64(spec.SizeP99)/float64(spec.SizeMedian)) / z99
	size := math.Round(float64(spec.SizeMedian) * math.Exp(sigma*rng.NormFloat64()))
	return max(MinPayload, int(min(size, float64(spec.SizeMax))))
}

// zipf returns the running sum of n weights that fall with the given exponent.
func zipf(n int, exponent float64) []float64 {
	sums := make([]float64, n)
	total := 0.0
	for i := range sums {
		total += math.Pow(float64(i+1), -exponent)
		sums[i] = total
	}
	return sums
}

func (c *Channel) drawAuthor(rng *rand.Rand) int {
	rank, _ := slices.BinarySearch(c.weights, rng.Float64()*c.weights[len(c.weights)-1])
	return int(c.Members[rank])
}

// drawAbleAuthor draws among the members that are able, in proportion to their shares. It returns
// nobody if none is.
func (c *Channel) drawAbleAuthor(rng *rand.Rand, able func(phone int) bool) int {
	const quickTries = 16 // after these, so many are down that a pass over all members is cheaper
	for range quickTries {
		if phone := c.drawAuthor(rng); able(phone) {
			return phone
		}
	}
	chosen, total := nobody, 0.0
	for rank, phone := range c.writers() {
		if able(int(phone)) {
			total += c.share(rank)
			if rng.Float64()*total <= c.share(rank) {
				chosen = int(phone)
			}
		}
	}
	return chosen
}

const nobody = -1

// share returns the share of the channel's traffic that falls to the member of the given rank.
func (c *Channel) share(rank int) float64 {
	weight := c.weights[rank]
	if rank > 0 {
		weight -= c.weights[rank-1]
	}
	return weight / c.weights[len(c.weights)-1]
}
