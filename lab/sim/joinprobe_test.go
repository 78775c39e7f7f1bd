package sim

import (
	"testing"

	"kestrel.example/skein/lab/report"
)

// Most of these members have never had a link when their keepers die, and more join afterwards.
func TestACrowdThatHasJoinedThroughItsKeepersDoesWithoutThem(t *testing.T) {
	t.Parallel()
	rep := simulate(t, Options{MockCiphers: true}, `
		warmup = "20s"
		duration = "40s"
		settle = "90s"
		participants = 260
		introducers = 1
		keepers = 3
		network = { nat = 0.8 }
		sleep = { share = 0.5, cold_share = 0.5 }
		channels = [{ members = 260, rate = 2.0, keepers = 3, backlog = 200 }]
		faults = [
			{ kind = "join", at = "1s", until = "35s", every = "2s", count = 5 },
			{ kind = "power-loss", at = "2s", until = "35s", every = "1s", for = ["1s", "4s"], count = 3 },
			{ kind = "wipe", at = "8s", for = ["3s", "3s"], count = 1, who = "keepers" },
			{ kind = "kill", at = "25s", for = ["80s", "80s"], count = 3, who = "keepers" },
		]`)
	if rep.Promises != (report.Promises{}) || rep.Unconfirmed > 0 {
		t.Errorf("%+v, and %d are unconfirmed", rep.Promises, rep.Unconfirmed)
	}
}
