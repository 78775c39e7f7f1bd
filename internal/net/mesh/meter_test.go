package mesh

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestLossMeterIsSteadyAndFollowsAChange(t *testing.T) {
	var m lossMeter
	rng, advance := rand.New(rand.NewPCG(1, 2)), uint32(0)
	// send returns the root of the meter's mean squared error over so many packets.
	send := func(packets int, loss float64) float64 {
		squares := 0.0
		for range packets {
			if advance++; rng.Float64() >= loss {
				m.count(advance)
				advance = 0
			}
			squares += (m.share() - loss) * (m.share() - loss)
		}
		return math.Sqrt(squares / float64(packets))
	}
	send(usualPackets, 0.15)
	if off := send(100_000, 0.15); off > 0.006 {
		t.Errorf("a steady loss is measured to %.3f", off)
	}
	for _, loss := range []float64{0.4, 0.15, 0} {
		send(3*recentPackets, loss)
		if off := send(recentPackets, loss); off > 0.06 {
			t.Errorf("soon after a change to %v, the loss is measured to %.3f", loss, off)
		}
	}
}
