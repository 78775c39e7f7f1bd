package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/lab/impair"
	"kestrel.example/skein/lab/scenario"
)

func TestTheSuitesSeedsDrawEveryFeature(t *testing.T) {
	t.Parallel()
	const least = 5 // seeds
	draws := map[string][]bool{}
	for seed := int64(1); seed <= suiteSeeds; seed++ {
		s, o := Drawing{Size: 1}.Draw(seed)
		c := s.Channels[0]
		for feature, drawn := range map[string]bool{
			"retention by bytes": c.RetainBytes > 0, "retention by age": c.RetainAge > 0, "no full history": c.RetainShare == 1,
			"from now": c.FromNowShare > 0 && hasFault(s, scenario.Join), "servers": c.Servers > 0, "backlog": c.Backlog > 0,
			"NAT timeouts":   s.Network.NAT > 0 && s.Network.NATTimeout.Low < 30*time.Second,
			"stopped clocks": slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.ClockStops }),
			"giving up":      o.Chaos.GivesUp > 0 && hasFault(s, scenario.Wipe), "Sync": o.Chaos.Syncs > 0,
			"keys and answers": o.Chaos.Considerate > 0, "twins": o.Chaos.Twins, "no carriers": o.NoCarriers, "rot": o.Chaos.Damage > 0,
			"failing disks": o.Chaos.FailingDisks > 0 && c.RetainShare > 0,
			"goodbyes":      o.Chaos.Goodbyes && hasFault(s, scenario.Offline), "Leave while one is away": o.Chaos.Exodus,
			"retries after a rollback": o.Chaos.Retries > 0 && hasFault(s, scenario.Rollback), "second devices": o.Chaos.SecondDevices,
			"retries after a rejoin from now": o.Chaos.Retries > 0 && o.Chaos.Leaves > 0 && c.FromNowShare > 0,
			"giving up after a time":          o.Chaos.GiveUpAfter > 0 && o.Chaos.GivesUp < 1 && hasFault(s, scenario.Wipe),
			"Leave":                           o.Chaos.Leaves > 0 && len(s.Channels) == 1, "Leave by all": o.Chaos.Leaves == 1 && len(s.Channels) == 1,
		} {
			draws[feature] = append(draws[feature], drawn)
		}
	}
	for feature, drawn := range draws {
		if count := len(slices.DeleteFunc(drawn, func(yes bool) bool { return !yes })); count < least {
			t.Errorf("only %d seeds draw %s", count, feature)
		}
	}
}

func TestPacketLostOnTheUplinkOpensNoNATMapping(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{0, 1} {
		w := newStory(t, setting{}).world
		h, to := w.hosts[0], w.hosts[1].socketAddr()
		h.link = impair.NewLink(impair.Profile{LossOut: loss, Uplink: 1e6, NAT: impair.Cone, NATTimeout: time.Second}, 1)
		h.nat = h.link.NewNAT(listenPort)
		h.send(to, []byte{1}, nil)
		if open := h.nat.In(0, to, listenPort); open != (loss == 0) {
			t.Errorf("with a loss of %v, the mapping is open: %v", loss, open)
		}
	}
}

func TestStoppedClockHidesAPauseFromTheNode(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	ann.pause(true)
	ann.stopClock(true)
	before := ann.mono()
	s.wait(time.Hour)
	ann.do(func() { ann.stopClock(false) })
	s.expect(ann.mono() == before && ann.clock >= s.world.now, "her clock shows the time at which it stopped")
	ann.pause(false)
	ann.hears(time.Minute, bob.say("are you there?"))
}

// A failing disk draws for each operation, so it shows a node that reads in the order of a map.
func TestSeedsWithFailingDisksReplayExactly(t *testing.T) {
	t.Parallel()
	for size, seeds := range map[int][]int64{3: {20019}} {
		for _, seed := range seeds {
			var traces [2]strings.Builder
			for i := range traces {
				if _, err := (Drawing{Size: size, NoRetries: true, MockCiphers: true, Trace: &traces[i]}).Try(budgeted(t), seed); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
			if traces[0].String() != traces[1].String() {
				t.Errorf("two runs of seed %d differ", seed)
			}
		}
	}
}
