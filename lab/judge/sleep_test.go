package judge_test

import (
	"testing"

	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
)

func sleepers(t *testing.T) *stage {
	return stageFor(newPlan(t, `warmup = "0s"
		duration = "100s"
		participants = 3
		sleep = {share = 1}
		channels = [{members = 3, rate = 1}]
		faults = [{kind = "kill", at = "0s"}]`))
}

func TestSleeperIsOutUntilItHasCaughtUpAndIsOwedEverything(t *testing.T) {
	s := sleepers(t)
	s.phones[cat].Slept(at(1))
	s.send(5, ann, 0)
	s.get(5.1, 0, bob)
	s.phones[cat].Woke(at(30))
	s.send(31, ann, 1)
	s.get(31.1, 1, bob)
	s.get(33, 0, cat)
	s.get(33, 1, cat)
	s.send(40, ann, 2)
	s.get(40.2, 2, bob, cat)
	s.phones[cat].Slept(at(60))
	s.send(70, ann, 3)
	s.get(70.1, 3, bob)
	r := s.judge(t)
	if waits := r.Channels[0].WaitMS; waits.Count != 5 || r.Promises != (report.Promises{Lost: 1}) || r.Faults[0].Hits != 0 {
		t.Errorf("%d live pairs, %+v, %d hits", waits.Count, r.Promises, r.Faults[0].Hits)
	}
	near(t, "the longest wait", r.Channels[0].WaitMS.Max, 200)
}

func TestSleepersSendsCountAsConfirmedOrPocketed(t *testing.T) {
	s := sleepers(t)
	s.phones[ann].Slept(at(1))
	s.send(5, ann, 0) // it wakes only this channel
	s.write(6, ann, 1)
	s.get(6.1, 0, bob, cat)
	s.phones[ann].Slept(at(7))
	s.phones[ann].Woke(at(20))
	s.get(20.5, 1, bob, cat)
	s.phones[ann].Confirmed(at(21), 0, 1, judge.Held)
	c := s.judge(t).Channels[0]
	near(t, "the pocketed share", c.PocketedShare, 0.5)
	near(t, "the slowest confirmation", c.ConfirmMS.Max, 15000)
	if c.WaitMS.Count != 0 {
		t.Errorf("%d pairs are live", c.WaitMS.Count)
	}
}

func TestOnlyAFaultOnItsPhoneLeavesALookOut(t *testing.T) {
	s := sleepers(t)
	s.hit(scenario.Pause, cat, 10.2, 11)
	s.phones[ann].Looked(at(10.3), 0, at(10), true)
	s.phones[ann].LookCost(at(10.3), at(10), 4000)
	s.phones[bob].Looked(at(15), 0, at(10), false)
	s.phones[cat].Looked(at(12), 0, at(10), true)
	s.phones[cat].LookCost(at(12), at(10), 9000)
	r := s.judge(t)
	if wakes := r.Channels[0].WakeMS; wakes.Count != 2 || wakes.Max != report.Endless {
		t.Errorf("%+v", wakes)
	}
	near(t, "the median look", r.Channels[0].WakeMS.P50, 300)
	near(t, "its cost", r.WakeKB.Mean, 4)
}

func TestSleepingHolderMakesNoReportWrong(t *testing.T) {
	for wakes, want := range map[float64]int64{5: 1, 45: 0} {
		s := sleepers(t)
		s.write(1, ann, 0)
		s.phones[ann].Slept(at(2))
		s.phones[ann].Woke(at(wakes))
		s.phones[bob].Missing(at(50), 0, 100, nil, false)
		if got := s.judge(t).Promises.WronglyMissing; got != want {
			t.Errorf("the holder wakes at %v s, and %d reports are wrong, want %d", wakes, got, want)
		}
	}
}
