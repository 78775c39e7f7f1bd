package judge_test

import (
	"fmt"
	"testing"

	"kestrel.example/skein/lab/impair"
	"kestrel.example/skein/lab/scenario"
)

// A dead introducer excuses a report only if it was the last node that could reach the holder.
func TestDeadIntroducersCutOffOnlyAHolderThatNobodyElseCanReach(t *testing.T) {
	type outage struct {
		introducer int
		from, to   float64
	}
	both := []outage{{0, 5, 50}, {1, 5, 50}}
	for name, test := range map[string]struct {
		nat     string
		holder  impair.NATKind
		outages []outage
		wrong   int64
	}{
		"symmetric NAT":               {"nat = 1.0, symmetric_nat = 0.34", impair.Symmetric, both, 0},
		"one comes back 20 s before":  {"nat = 1.0, symmetric_nat = 0.34", impair.Symmetric, []outage{{0, 5, 50}, {1, 15, 20}}, 0},
		"one comes back 31 s before":  {"nat = 1.0, symmetric_nat = 0.34", impair.Symmetric, []outage{{0, 5, 50}, {1, 5, 9}}, 1},
		"they are down in turn":       {"nat = 1.0, symmetric_nat = 0.34", impair.Symmetric, []outage{{0, 5, 20}, {1, 21, 50}}, 1},
		"no fault":                    {"nat = 1.0, symmetric_nat = 0.34", impair.Symmetric, nil, 1},
		"a member is public":          {"nat = 0.67, symmetric_nat = 0.34", impair.Symmetric, both, 1},
		"the holder's NAT keeps port": {"nat = 1.0, symmetric_nat = 0.34", impair.Cone, both, 1},
	} {
		s := stageFor(newPlan(t, fmt.Sprintf(`warmup = "0s"
			duration = "100s"
			participants = 3
			introducers = 2
			network = {%s}
			channels = [{members = 3, rate = 1}]
			faults = [{kind = "kill", at = "0s"}]`, test.nat)))
		holder := 0
		for s.plan.Link(holder).NAT != test.holder {
			holder++
		}
		for _, o := range test.outages {
			s.hit(scenario.Kill, s.plan.Phones+o.introducer, o.from, o.to)
		}
		s.write(1, holder, 0)
		s.phones[(holder+1)%3].Missing(at(40), 0, 100, []int{holder}, true)
		if got := s.judge(t).Promises.WronglyMissing; got != test.wrong {
			t.Errorf("%s: %d reports are wrong, want %d", name, got, test.wrong)
		}
	}
}
