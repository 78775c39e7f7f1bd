package sim

import (
	"os"
	"testing"

	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
)

func TestChannelThatIsShortOfCPUSettlesOnceTheLoadEnds(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("../../scenarios/short-of-cpu.toml")
	if err != nil {
		t.Fatal(err)
	}
	p := simulate(t, Options{MockCiphers: true}, string(text)).Promises
	if p.Lost+p.Duplicated+p.Reordered+p.Corrupted > 0 {
		t.Errorf("%+v", p)
	}
}

// Each phone has about half the CPU that the stream takes.
func TestSleepersThatAreShortOfCPULeaveTheirMessagesToTheKeepers(t *testing.T) {
	t.Parallel()
	settleSleepers(t, "4ms", "")
}

func TestSleepersWhoseKeepersStallLeaveTheirMessagesToANewCrew(t *testing.T) {
	t.Parallel()
	rep := settleSleepers(t, "1ms", `{ kind = "pause", at = "4s", for = ["15s", "15s"], count = 3, who = "keepers" }`)
	if wait := rep.Channels[0].WaitMS.P50; wait > 5000 {
		t.Errorf("the median wait is %v ms, so the channel has waited for its keepers", wait)
	}
}

// settleSleepers runs a busy channel whose phones take so long for a packet, and whose keepers take no time.
func settleSleepers(t *testing.T, packet, faults string) *report.Report {
	t.Helper()
	s, err := scenario.Parse([]byte(`
		name = "sleepers-short-of-cpu"
		seed = 1
		warmup = "40s"
		duration = "20s"
		settle = "70s"
		participants = 160
		keepers = 3
		phone = { packet = "` + packet + `" }
		faults = [` + faults + `]
		network = { nat = 0.8 }
		sleep = { share = 0.9, cold_share = 0.5 }
		channels = [{ members = [160, 160], rate = [200.0, 200.0], author_skew = 0.5, keepers = 3 }]`))
	if err != nil {
		t.Fatal(err)
	}
	s.Seed += *seedOffset
	r, err := newRun(s, Options{MockCiphers: true})
	if err != nil {
		t.Fatal(err)
	}
	for _, k := range r.fleet.keepers {
		k.cost.Packet = 0
	}
	for ctx := budgeted(t); r.now < s.Deadline() && (r.now <= s.End() || !r.atRest()); {
		if err := r.advance(ctx, r.now.Add(stride)); err != nil {
			t.Fatal(err)
		}
	}
	rep, err := r.judge()
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("it ends %v after the load", r.now.Sub(s.End()))
	if rep.Promises != (report.Promises{}) || rep.Unconfirmed > 0 {
		t.Errorf("%+v, and %d are unconfirmed", rep.Promises, rep.Unconfirmed)
	}
	return rep
}
