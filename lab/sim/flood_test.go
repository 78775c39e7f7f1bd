package sim

import (
	"fmt"
	"slices"
	"testing"
)

// For 6 s the channel carries 700 KB a second. Its members are too few to follow the keepers as a rule, and could relay half of that.
func TestTheMembersOfAMeshFollowTheirKeepersThroughAFlood(t *testing.T) {
	t.Parallel()
	var waits []float64
	for seed := 1; seed <= 3; seed++ {
		rep := simulate(t, Options{MockCiphers: true}, fmt.Sprintf(`
			name = "flooded-mesh"
			seed = %d
			warmup = "10s"
			duration = "8s"
			settle = "60s"
			participants = 20
			keepers = 3
			network = { loss_in = [0.05, 0.10], uplink_mbit = [2, 5], downlink_mbit = [30, 30] }
			sleep = { share = 0.5, look_every = "60s", awake_for = ["10s", "15s"] }
			[[channels]]
			members = [20, 20]
			rate = [30.0, 30.0]
			author_skew = 0.0
			size_median = 2000
			size_p99 = 3000
			keepers = 3
			bursts = [{ at = "2s", for = "6s", factor = 11.0 }]`, seed))
		if rep.Broken() {
			t.Errorf("seed %d: %+v", seed, rep.Promises)
		}
		waits = append(waits, float64(rep.Channels[0].WaitMS.P50))
	}
	if slices.Sort(waits); waits[1] > 650 {
		t.Errorf("the median waits are %v ms", waits)
	}
}
