package judge_test

import (
	"testing"
	"time"

	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
)

const keeper = 3

// kept has Ann send a message at 5 s, which is kept at 6 s, while Cat sleeps.
func kept(t *testing.T) *stage {
	s := stageFor(newPlan(t, `warmup = "0s"
		duration = "100s"
		participants = 3
		keepers = 3
		sleep = {share = 1}
		channels = [{members = 3, rate = 1, keepers = 3, push_share = 1}]
		faults = [{kind = "kill", at = "0s"}]`))
	s.phones[cat].Slept(at(1))
	s.send(5, ann, 0)
	s.phones[keeper].Stored(at(6), 0, 0)
	s.phones[keeper].Kept(at(6), 0, 0)
	return s
}

func TestAMissedPushSaysWhetherSubscribeHadReturned(t *testing.T) {
	for returned, want := range map[float64]int64{2: 0, 10: 1} {
		s := kept(t)
		s.phones[cat].Subscribed(at(returned), 0)
		s.phones[cat].Woke(at(40))
		if r := s.judge(t); r.Promises.Unpushed != 1 || r.UnpushedBeforeSubscribed != want {
			t.Errorf("with a return at %v s: %d unpushed, %d of them before it", returned, r.Promises.Unpushed, r.UnpushedBeforeSubscribed)
		}
	}
}

func TestKeepersPromises(t *testing.T) {
	for name, c := range map[string]struct {
		play func(*stage)
		wake float64
		want report.Promises
	}{
		"a Sync from before it was kept": {wake: 20, play: func(s *stage) { s.phones[bob].SyncedByKeepers(at(7), 0, at(5.9)) }},
		"a later Sync": {wake: 20, want: report.Promises{FalselySynced: 1}, play: func(s *stage) {
			s.phones[bob].SyncedByKeepers(at(7), 0, at(6.1))
		}},
		"no push":           {wake: 40, want: report.Promises{Unpushed: 1}, play: func(*stage) {}},
		"a push to another": {wake: 40, want: report.Promises{Unpushed: 1}, play: func(s *stage) { s.phones[keeper].Pushed(at(7), 0, bob, 0, 0) }},
		"a push":            {wake: 40, play: func(s *stage) { s.phones[keeper].Pushed(at(7), 0, cat, 0, 0) }},
		"no push, with two keepers down": {wake: 40, play: func(s *stage) {
			s.hit(scenario.Kill, keeper, 6, 50)
			s.hit(scenario.Kill, keeper+1, 6, 50)
		}},
	} {
		s := kept(t)
		c.play(s)
		s.phones[cat].Woke(at(c.wake))
		s.get(c.wake, 0, bob, cat)
		if r := s.judge(t); r.Promises != c.want {
			t.Errorf("%s: %+v", name, r.Promises)
		}
	}
}

func TestSyncJustBeforeAWipeIsJudgedByTheSkipMarkersOfThatLife(t *testing.T) {
	for skipped, want := range map[bool]report.Promises{true: {}, false: {FalselySynced: 1}} {
		s := kept(t)
		s.phones[bob].SyncedByKeepers(at(7), 0, at(6.1))
		s.hit(scenario.Wipe, bob, 7.01, 8)
		s.phones[bob].SetBack(at(7.01), judge.Wiped)
		if skipped {
			s.phones[bob].ExcusedEarlier(at(7), 0, []plan.Seq{0}, judge.Before)
		}
		s.phones[cat].Woke(at(20))
		s.get(20, 0, bob, cat)
		if r := s.judge(t); r.Promises != want {
			t.Errorf("waived is %v: %+v", skipped, r.Promises)
		}
	}
}

func TestKeepersCopyIsOwedWhenItsAuthorIsGone(t *testing.T) {
	s := kept(t)
	s.hit(scenario.Vanish, ann, 7, 0)
	s.phones[cat].Woke(at(10))
	if r := s.judge(t); r.Promises != (report.Promises{Lost: 2}) {
		t.Errorf("%+v", r.Promises)
	}
}

func TestKeepersFigures(t *testing.T) {
	s := kept(t)
	s.phones[keeper].Pushed(at(6.5), 0, cat, 0, time.Second)
	s.send(7, ann, 1) // while that push is on its way
	s.phones[keeper+1].Pushed(at(7.2), 0, cat, 1, time.Second)
	s.phones[cat].PushWoke()
	s.get(8, 0, bob, cat)
	s.get(8, 1, bob, cat)
	s.phones[cat].SyncedByKeepers(at(8), 0, at(7.5))
	s.phones[cat].Looked(at(8), 0, at(7.5), true)
	s.phones[cat].Looked(at(10), 0, at(9), true)
	r := s.judge(t)
	if c := r.Channels[0]; r.Broken() || c.KeptShare != 0.5 || c.KeeperSyncShare != 0.5 || c.PushMS.Count != 1 || r.PushesPerWake != 2 {
		t.Errorf("%+v, %+v, %v pushes a wake", r.Promises, c, r.PushesPerWake)
	}
	near(t, "the push", r.Channels[0].PushMS.Max, 1500)
}
