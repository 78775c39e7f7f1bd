package sim

import (
	"reflect"
	"testing"
	"time"

	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

const pockets = `warmup = "10s"
	duration = "90s"
	participants = 40
	network = { nat = 0.8, symmetric_nat = 0.2 }
	sleep = { share = 0.9, look_every = "1m", awake_for = ["2s", "10s"], cold_share = 0.5 }
	channels = [{ members = 40, rate = 0.5, servers = 2 }, { count = 4, members = [3, 10], rate = 0.1, servers = 1 }]
	`

func TestSleepersGetEverythingThroughEveryFaultOnAnyNumberOfCores(t *testing.T) {
	t.Parallel()
	one := simulate(t, Options{Workers: 1, MockCiphers: true}, pockets+everyFault())
	if wakes := one.Channels[0].WakeMS; one.Broken() || wakes.Count < 20 || one.WakeKB.Mean == 0 || one.Channels[0].LiveShare > 0.5 {
		t.Errorf("%+v, %q, looks %+v of %v KB, %v live", one.Promises, one.Examples, wakes, one.WakeKB.Mean, one.Channels[0].LiveShare)
	}
	if many := simulate(t, Options{Workers: 4, MockCiphers: true}, pockets+everyFault()); !reflect.DeepEqual(one, many) {
		t.Errorf("one core gives %+v, and four %+v", one, many)
	}
}

func TestSleepingPhoneGetsNoPacketAndAllWakeInTheEnd(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(pockets))
	if err != nil {
		t.Fatal(err)
	}
	r, err := newRun(s, Options{Workers: 1, MockCiphers: true})
	if err != nil {
		t.Fatal(err)
	}
	warm, cold, got := 0, 0, make([]int64, len(r.members))
	for r.now < s.End().Add(31*time.Second) {
		began := r.now
		advance(t, r, began.Add(time.Second))
		for _, m := range r.members {
			if z := m.sleeper; z != nil && z.napping && z.sleptAt.Add(plan.SleepLag) < began {
				if m.downloaded != got[m.index] {
					t.Fatalf("phone %d gets packets in its sleep", m.index)
				} else if m.node == nil {
					cold++
				} else if m.node.Asleep() {
					warm++
				}
			}
			got[m.index] = m.downloaded
		}
	}
	if min(warm, cold) < 500 {
		t.Errorf("phones slept for %d s with their process, and %d s without", warm, cold)
	}
	for _, m := range r.members {
		if m.node == nil || m.node.Asleep() || m.muted {
			t.Errorf("phone %d still sleeps", m.index)
		}
	}
}
