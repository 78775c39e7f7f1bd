package judge_test

import (
	"testing"

	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
)

// threeMessages has Ann write three messages, one a second, and Bob get them.
func threeMessages(t *testing.T, channel string) *stage {
	s := stageFor(newPlan(t, `warmup = "0s"
		duration = "100s"
		participants = 3
		channels = [{members = 3, rate = 1`+channel+`}]
		faults = [{kind = "kill", at = "0s"}]`))
	for seq := range plan.Seq(3) {
		s.send(float64(seq+1), ann, seq)
		s.get(float64(seq+1)+0.1, seq, bob)
	}
	return s
}

func TestLateMessages(t *testing.T) {
	giveUp := func(s *stage) { // message 1, which stands for message 0 too
		s.phones[cat].GaveUp(at(5), 0, 1)
		s.phones[cat].Excused(at(5), 0, []plan.Seq{0, 1}, judge.Unheld)
		s.get(6, 2, cat)
	}
	late := func(s *stage, now float64, seqs ...plan.Seq) {
		for _, seq := range seqs {
			s.phones[cat].GotMarked(at(now), 0, seq, judge.Late)
		}
	}
	for name, c := range map[string]struct {
		play func(*stage)
		want report.Promises
		late int64
	}{
		"what was given up comes marked, in any order": {late: 2, play: func(s *stage) { giveUp(s); late(s, 7, 1, 0) }},
		"an ancestor of it comes unmarked":             {want: report.Promises{Reordered: 1}, play: func(s *stage) { giveUp(s); s.get(7, 0, cat) }},
		"it comes unmarked":                            {want: report.Promises{Reordered: 1, WronglyMissing: 1}, play: func(s *stage) { giveUp(s); s.get(7, 1, cat) }},
		"it comes twice":                               {late: 1, want: report.Promises{Duplicated: 1}, play: func(s *stage) { giveUp(s); late(s, 7, 1, 1) }},
		"what was delivered comes again, marked":       {want: report.Promises{Duplicated: 1}, play: func(s *stage) { giveUp(s); late(s, 7, 2) }},
		"a mark with nothing given up": {late: 1, want: report.Promises{WronglyLate: 1}, play: func(s *stage) {
			late(s, 4, 0)
			s.get(5, 1, cat)
			s.get(5, 2, cat)
		}},
		"an order that was broken before anything was given up": {late: 1, want: report.Promises{Reordered: 1}, play: func(s *stage) {
			s.get(4, 1, cat)
			s.phones[cat].GaveUp(at(5), 0, plan.Corrupt)
			late(s, 6, 0)
			s.get(6, 2, cat)
		}},
		"a mark on a message that no gap stands for": {late: 1, want: report.Promises{Reordered: 1}, play: func(s *stage) {
			s.phones[cat].GaveUp(at(5), 0, plan.Corrupt)
			s.get(6, 1, cat)
			late(s, 7, 0)
			s.get(7, 2, cat)
		}},
		"a mark after a wipe undid the giving up": {late: 3, want: report.Promises{WronglyLate: 3}, play: func(s *stage) {
			giveUp(s)
			s.hit(scenario.Wipe, cat, 7, 8)
			s.phones[cat].SetBack(at(7), judge.Wiped)
			late(s, 9, 0, 1, 2)
		}},
		"a mark after a rollback kept it": {late: 1, play: func(s *stage) {
			giveUp(s)
			s.hit(scenario.Rollback, cat, 8, 9)
			s.phones[cat].SetBack(at(8), at(7))
			late(s, 10, 1)
		}},
		"a gap that names history": {want: report.Promises{WronglyMissing: 1}, play: func(s *stage) {
			giveUp(s)
			s.phones[cat].Excused(at(6), 0, []plan.Seq{1}, judge.Needless)
		}},
		"a gap that names a delivered message": {want: report.Promises{WronglyMissing: 1}, play: func(s *stage) {
			for seq := range plan.Seq(3) {
				s.get(4, seq, cat)
			}
			s.phones[cat].GaveUp(at(5), 0, 1)
		}},
	} {
		s := threeMessages(t, "")
		c.play(s)
		if r := s.judge(t); r.Promises != c.want || r.Late != c.late {
			t.Errorf("%s: %+v and %d late, want %+v and %d", name, r.Promises, r.Late, c.want, c.late)
		}
	}
}

func TestMemberFromNowMayGetHistoryMarked(t *testing.T) {
	s := threeMessages(t, ", from_now_share = 1")
	s.hit(scenario.Join, cat, 2.5, 2.5)
	s.phones[cat].Excused(at(2.6), 0, []plan.Seq{0, 1}, judge.Before)
	s.get(4, 2, cat)
	s.phones[cat].GotMarked(at(50), 0, 1, judge.Late)
	if r := s.judge(t); r.Broken() || r.Late != 1 || r.Skipped != 1 || r.Faults[0].CatchUpS.Max != 0 {
		t.Errorf("%+v, %d late, %d skipped, caught up after %v s", r.Promises, r.Late, r.Skipped, r.Faults[0].CatchUpS.Max)
	}
}

func TestMemberFromNowMayNotMarkWhatCameAfterItsStart(t *testing.T) {
	s := threeMessages(t, ", from_now_share = 1")
	s.hit(scenario.Join, cat, 2.5, 2.5)
	s.phones[cat].Excused(at(2.6), 0, []plan.Seq{0, 1}, judge.Before)
	s.phones[cat].GotMarked(at(4), 0, 2, judge.Late)
	if r := s.judge(t); r.Promises != (report.Promises{WronglyLate: 1}) {
		t.Errorf("%+v", r.Promises)
	}
}

func TestMemberFromNowMayMarkOnlyWhatIsLowerThanAMarkedEntry(t *testing.T) {
	for height, want := range map[uint64]report.Promises{4: {}, 5: {WronglyLate: 1}} {
		s := threeMessages(t, ", from_now_share = 1")
		s.hit(scenario.Join, cat, 2.5, 2.5)
		s.phones[cat].Excused(at(2.6), 0, []plan.Seq{0, 1}, judge.Before)
		var marker judge.Marker
		s.phones[cat].GotMarked(at(3), 0, 1, marker.Next(5, true, false))
		s.phones[cat].GotMarked(at(4), 0, 2, marker.Next(height, true, false))
		if r := s.judge(t); r.Promises != want {
			t.Errorf("at height %d, under a mark at 5: %+v", height, r.Promises)
		}
	}
}

func TestMemberFromNowInheritsDoubtOnlyWithItsStart(t *testing.T) {
	for inherited, want := range map[uint64]report.Promises{5: {}, 4: {WronglyLate: 1}, 0: {WronglyLate: 1}} {
		s := threeMessages(t, ", from_now_share = 1")
		var bobs, cats judge.Marker
		s.hit(scenario.Join, bob, 0.5, 0.5)
		s.hit(scenario.Wipe, bob, 10, 11)
		s.phones[bob].SetBack(at(10), judge.Wiped)
		s.phones[bob].Excused(at(12), 0, []plan.Seq{0, 1}, judge.Before)
		s.phones[bob].GotMarked(at(13), 0, 1, bobs.Next(5, true, false))
		s.phones[bob].GotMarked(at(14), 0, 2, bobs.Next(4, true, false))
		s.hit(scenario.Join, cat, 2.5, 2.5)
		s.phones[cat].Excused(at(2.6), 0, []plan.Seq{0, 1}, judge.Before)
		cats.Inherit(inherited)
		s.phones[cat].GotMarked(at(14), 0, 2, cats.Next(4, true, false))
		if r := s.judge(t); r.Promises != want {
			t.Errorf("at height 4, with a start that was marked at %d: %+v", inherited, r.Promises)
		}
	}
}

// Ann has trimmed all by the time that Cat declares the first message missing. Bob is seen to keep some entries then.
func TestMemberWithALimitHoldsWhatItIsSeenToKeep(t *testing.T) {
	for kept, want := range map[int]int64{2: 0, 3: 1} {
		s := threeMessages(t, ", retain_share = 1, retain_bytes = 1")
		s.phones[bob].Keeps(at(39), 0, 3)
		s.phones[cat].Missing(at(40), 0, 100, nil, false)
		s.phones[bob].Keeps(at(41), 0, kept)
		if got := s.judge(t).Promises.WronglyMissing; got != want {
			t.Errorf("with %d entries kept, %d are wrongly missing, want %d", kept, got, want)
		}
	}
}

func TestMessageIsUnsharedOnceItsOnlyOtherHolderIsWiped(t *testing.T) {
	for wiped, want := range map[bool]int64{false: 0, true: 1} {
		s := newStage(t)
		s.write(1, ann, 0)
		s.get(2, 0, bob)
		if wiped {
			s.hit(scenario.Wipe, bob, 3, 4)
			s.phones[bob].SetBack(at(3), judge.Wiped)
		}
		if r := s.judge(t); r.Unconfirmed != 1 || r.Unshared != want {
			t.Errorf("wiped %v: %d unconfirmed and %d unshared, want 1 and %d", wiped, r.Unconfirmed, r.Unshared, want)
		}
	}
}

// Ann is gone. Bob leaves the channel at 5 s, and returns with his log at 20 s.
func TestMemberThatHasJustReturnedNeedNotBeFound(t *testing.T) {
	for declaredAt, want := range map[float64]int64{15: 0, 49: 0, 51: 1} {
		s := threeMessages(t, "")
		s.hit(scenario.Vanish, ann, 4, 0)
		s.phones[bob].SetBack(at(5), judge.Wiped)
		s.phones[bob].SetBack(at(20), at(4.9))
		s.phones[cat].Missing(at(declaredAt), 0, 100, nil, false)
		if got := s.judge(t).Promises.WronglyMissing; got != want {
			t.Errorf("at %v s, %d are wrongly missing, want %d", declaredAt, got, want)
		}
	}
}
