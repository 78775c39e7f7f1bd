package sim

import (
	"fmt"
	"testing"
)

// One author's load takes about half of its uplink, on a clean network. Whatever the size of its messages and of the
// channel, all of it must flow, so that no backlog has built up by the end.
func TestLoadThatFitsFlows(t *testing.T) {
	for _, c := range []struct {
		members, size int
		rate, waitMS  float64
	}{{2, 100, 700, 300}, {2, 20_000, 7, 1000}, {5, 500, 150, 1000}, {12, 20_000, 4, 1000}} {
		t.Run(fmt.Sprint(c.members, " members, ", c.size, " bytes"), func(t *testing.T) {
			t.Parallel()
			wait := medianOf(func(seed int64) float64 {
				rep := simulate(t, Options{Workers: 1}, fmt.Sprintf(`
					seed = %d
					warmup = "15s"
					duration = "15s"
					participants = %[2]d
					network = { loss_in = [0.0, 0.0], uplink_mbit = [2, 2] }
					channels = [{ members = [%[2]d, %[2]d], rate = [%[3]f, %[3]f], author_skew = 8.0, reply_share = 0.0, size_median = %[4]d, size_p99 = %[4]d, size_max = %[4]d }]`,
					1+seed, c.members, c.rate, c.size))
				if rep.Broken() || rep.Refused > 0 {
					t.Fatalf("%d sends were refused, and the promises are %+v", rep.Refused, rep.Promises)
				}
				return float64(rep.Timeline[len(rep.Timeline)-2].WaitP99MS)
			})
			if t.Log(wait); wait > c.waitMS {
				t.Errorf("the p99 at the end is %v ms", wait)
			}
		})
	}
}
