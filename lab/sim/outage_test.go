package sim

import (
	"testing"

	"kestrel.example/skein/internal/unmet"
	"kestrel.example/skein/lab/scenario"
)

// This is scenarios/peak-asleep-outage.toml in small, with every phone awake.
func TestFollowersWaitLittleWhenTheirFleetDies(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`
		seed = 1
		warmup = "25s"
		duration = "10s"
		settle = "60s"
		participants = 150
		keepers = 7
		keeper_uplink_mbit = 100
		network = { loss_in = [0.10, 0.20], delay = ["10ms", "30ms"], jitter = "10ms", nat = 0.8, symmetric_nat = 0.25 }
		channels = [{ members = [150, 150], rate = [30.0, 30.0], size_median = 2250, size_p99 = 2400, keepers = 3 }]
		faults = [{ kind = "kill", at = "5s", for = ["4s", "4s"], count = 7, who = "keepers" }]`))
	if err != nil {
		t.Fatal(err)
	}
	s.Seed += *seedOffset
	rep, err := Run(budgeted(t), s, Options{Workers: 1, MockCiphers: true})
	if err != nil {
		t.Fatal(err)
	}
	if rep.Broken() {
		t.Errorf("%+v", rep.Promises)
	}
	worst := 0.0
	for _, step := range rep.Timeline {
		worst = max(worst, float64(step.SparedP99MS))
	}
	unmet.Bound(t, worst <= 2000, "the worst second has a p99 of %.0f ms, want at most 2000", worst)
}
