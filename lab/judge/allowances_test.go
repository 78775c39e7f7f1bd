package judge_test

import (
	"testing"

	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
)

func TestOnlyARecoveryExcusesARefusedSend(t *testing.T) {
	for name, c := range map[string]struct {
		kind                scenario.Kind
		refusedAt, refusing float64
		acceptsFirst        bool
		excused             bool
	}{
		"after a rollback":         {kind: scenario.Rollback, refusedAt: 20, refusing: 18, excused: true},
		"after a wipe":             {kind: scenario.Wipe, refusedAt: 20, refusing: 18, excused: true},
		"after a kill":             {kind: scenario.Kill, refusedAt: 20},
		"after the recovery's end": {kind: scenario.Rollback, refusedAt: 20, acceptsFirst: true},
		"in a recovery that drags": {kind: scenario.Rollback, refusedAt: 63, refusing: 61},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.hit(c.kind, ann, 1, 2)
			if c.acceptsFirst {
				s.send(10, ann, 0)
				s.get(10.1, 0, bob, cat)
			}
			s.phones[ann].Sending(at(c.refusedAt), plan.Send{Seq: 1, Due: at(c.refusedAt)})
			s.phones[ann].Refused(at(c.refusedAt), 0, 1)
			r := s.judge(t)
			near(t, "the time of refusing", r.Faults[0].RefusingS, report.Figure(c.refusing))
			if waits := r.Channels[0].WaitMS; r.Refused != 1 || (waits.Max != report.Endless) != c.excused {
				t.Errorf("%d are refused, and the waits are %+v", r.Refused, waits)
			}
		})
	}
}

func TestACatchUpLeavesOutOnlyTheTimeInWhichThePhoneIsStoppedAgain(t *testing.T) {
	for kind, want := range map[scenario.Kind]report.Figure{scenario.Pause: 3, scenario.Partition: 3, scenario.ClockSkew: 13} {
		s := newStage(t)
		s.hit(scenario.Offline, cat, 10, 20)
		s.hit(kind, cat, 21, 31)
		s.send(15, ann, 0)
		s.get(15.1, 0, bob)
		s.get(33, 0, cat)
		near(t, "the catch-up beside a "+kind.String(), s.judge(t).Faults[0].CatchUpS.Max, want)
	}
}
