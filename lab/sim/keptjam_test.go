package sim

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/unmet"
	"kestrel.example/skein/lab/scenario"
)

// The stream needs about twice the packets that the network passes, and the links of a jam alone can fill it.
func TestAJamEndsWithItsLoadInAChannelWithKeepers(t *testing.T) {
	t.Parallel()
	took := medianOf(func(seed int64) time.Duration {
		s, err := scenario.Parse(fmt.Appendf(nil, `
			seed = %d
			warmup = "10s"
			duration = "10s"
			settle = "150s"
			participants = 30
			keepers = 3
			introducers = 1
			network = { delay = ["20ms", "20ms"], jitter = "2ms", nat = 0.8 }
			sleep = { share = 0.5, look_every = "4s", awake_for = ["3s", "4.7s"], cold_share = 0.4 }
			channels = [{ members = [30, 30], rate = [300.0, 300.0], author_skew = 0, keepers = 3 }]
			faults = [{ kind = "kill", at = "7s", for = ["1s", "8s"], count = 1, who = "keepers" }]`, 1+seed+*seedOffset))
		if err != nil {
			t.Fatal(err)
		}
		var end time.Duration
		rep, err := Run(budgeted(t), s, Options{Workers: 1, MockCiphers: true, Progress: func(now time.Duration) { end = now }, queue: switches(8, 5000)})
		if err != nil {
			t.Fatal(err)
		}
		if t.Log(end); rep.Broken() {
			t.Errorf("%+v", rep.Promises)
		}
		return end - time.Duration(s.End())
	})
	if took > 70*time.Second {
		t.Errorf("it usually settles %v after the load", took)
	}
	unmet.Bound(t, took <= 30*time.Second, "it settles %v after the load, want at most 30 s", took)
}

// switches puts the receivers behind so many queues of up to a second, which together pass so many packets a second.
func switches(count, rate int) func(from, to int, now mono.Time) (time.Duration, bool) {
	idleAt := make([]mono.Time, count)
	return func(_, to int, now mono.Time) (time.Duration, bool) {
		ahead := max(0, idleAt[to%count].Sub(now))
		if ahead <= time.Second {
			idleAt[to%count] = now.Add(ahead + time.Duration(count)*time.Second/time.Duration(rate))
		}
		return ahead, ahead <= time.Second
	}
}
