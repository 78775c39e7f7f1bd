package sim

import (
	"testing"

	"kestrel.example/skein/internal/unmet"
	"kestrel.example/skein/lab/report"
)

func TestMembersStayLiveWhenNineInTenFallAsleepAtOnce(t *testing.T) {
	t.Parallel()
	rep := simulate(t, Options{MockCiphers: true}, `
		name = "bedtime"
		seed = 1
		warmup = "80s"
		duration = "8s"
		settle = "45s"
		participants = 900
		keepers = 3
		introducers = 1
		network = { nat = 0.8, symmetric_nat = 0.25 }
		sleep = { share = 0.9, look_every = "20m", cold_share = 0.5 }
		channels = [{ members = [900, 900], rate = [4.0, 4.0], author_skew = 0.5, keepers = 3 }]`)
	if rep.Promises != (report.Promises{}) {
		t.Errorf("%+v", rep.Promises)
	}
	wait := rep.Channels[0].WaitMS.P99
	unmet.Bound(t, wait <= 500, "those that stay awake have a p99 of %v ms, want at most 500", wait)
}
