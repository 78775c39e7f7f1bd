package judge_test

import (
	"testing"
	"time"

	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
)

func (s *stage) expectUnder(t *testing.T, options judge.Options, want report.Promises) {
	t.Helper()
	if r, err := judge.Judge(s.plan, s.history, s.logs(), options); err != nil || r.Promises != want {
		t.Errorf("with %+v: %+v, %v", options, r, err)
	}
}

// Ann's question goes with her phone. Bob gives it up and reads her follow-up, and Cat is never told anything.
func TestFollowerOfADestroyedMessageIsOwedInATracedRun(t *testing.T) {
	for traced, lost := range map[bool]int64{false: 0, true: 1} {
		s := newStage(t)
		s.write(1, ann, 0)
		s.write(2, ann, 1)
		s.hit(scenario.Vanish, ann, 3, 3)
		s.phones[bob].Excused(at(40), 0, []plan.Seq{0}, judge.Unheld)
		s.get(41, 1, bob)
		s.expectUnder(t, judge.Options{Traced: traced}, report.Promises{Lost: lost})
	}
}

func TestShorterFaultMemoryFaultsAReportSoonAfterTheHolderIsBack(t *testing.T) {
	for memory, wrong := range map[time.Duration]int64{0: 0, 10 * time.Second: 1} {
		s := newStage(t)
		s.write(1, ann, 0)
		s.hit(scenario.Kill, ann, 2, 20)
		s.phones[bob].Missing(at(35), 0, 100, []int{ann}, true)
		s.get(40, 0, bob, cat)
		s.expectUnder(t, judge.Options{FaultMemory: memory}, report.Promises{WronglyMissing: wrong})
	}
}
