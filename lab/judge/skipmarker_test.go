package judge_test

import (
	"testing"

	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
)

// In each case Ann writes three messages, one a second, and Bob gets them. Cat joins from now at 3.5 s.
func TestShortMemories(t *testing.T) {
	skip := func(s *stage, grounds judge.Grounds, seqs ...plan.Seq) {
		s.phones[cat].Excused(at(5), 0, seqs, grounds)
	}
	for name, c := range map[string]struct {
		play             func(*stage)
		want             report.Promises
		skipped, excused int64
	}{
		"a silent skip": {want: report.Promises{Lost: 2, Reordered: 1}, play: func(s *stage) { s.get(6, 2, cat) }},
		"history that the first neighbours had": {skipped: 2, play: func(s *stage) {
			skip(s, judge.Before, 0, 1)
			s.get(6, 2, cat)
		}},
		"a message that the first neighbours lacked": {skipped: 1, want: report.Promises{Lost: 2}, play: func(s *stage) {
			skip(s, judge.Before, 0)
		}},
		"a skipped message that comes after its answer": {skipped: 1, want: report.Promises{Reordered: 1}, play: func(s *stage) {
			skip(s, judge.Before, 0, 1)
			s.get(6, 2, cat)
			s.get(7, 1, cat)
		}},
		"an ancestor that turns up unmarked after the app gave up what follows it": {skipped: 1, want: report.Promises{Reordered: 1}, play: func(s *stage) {
			skip(s, judge.Unheld, 0, 1)
			s.get(6, 2, cat)
			s.get(7, 0, cat)
		}},
		"an order that was broken before it was waived": {want: report.Promises{Reordered: 1}, play: func(s *stage) {
			s.get(4, 1, cat)
			skip(s, judge.Unheld, 0)
			s.get(6, 0, cat)
			s.get(6, 2, cat)
		}},
		"a report of what nobody holds": {skipped: 3, play: func(s *stage) { skip(s, judge.Unheld, 0, 1, 2) }},
		"a gap that is never refilled": {skipped: 1, want: report.Promises{Lost: 2}, play: func(s *stage) {
			skip(s, judge.Unheld, 0, 1, 2)
			skip(s, judge.Refillable, 1, 2)
		}},
		"a report of what a connected member holds": {want: report.Promises{Lost: 2}, play: func(s *stage) {
			skip(s, judge.Withheld, 0, 1)
			s.get(6, 2, cat)
		}},
		"a report of a message by an author that was rolled back": {want: report.Promises{Lost: 3}, play: func(s *stage) {
			s.hit(scenario.Rollback, ann, 0.1, 0.2)
			skip(s, judge.Withheld, 0, 1, 2)
		}},
		"history that is recorded only after a wipe": {want: report.Promises{Lost: 3}, play: func(s *stage) {
			s.get(5.5, 2, cat)
			s.hit(scenario.Wipe, cat, 6, 7)
			s.phones[cat].SetBack(at(6), judge.Wiped)
			s.phones[cat].ExcusedEarlier(at(5), 0, []plan.Seq{0, 1}, judge.Before)
		}},
		"a report that a wipe made the app forget": {want: report.Promises{Lost: 3}, play: func(s *stage) {
			skip(s, judge.Unheld, 0, 1, 2)
			s.hit(scenario.Wipe, cat, 6, 7)
			s.phones[cat].SetBack(at(6), judge.Wiped)
		}},
		"more lacking than was trimmed unread": {skipped: 2, want: report.Promises{Lost: 1}, play: func(s *stage) {
			s.phones[cat].Trimmed(at(5), 0, 2)
		}},
		"a start from now covers only what somebody had": {skipped: 3, want: report.Promises{Lost: 1}, play: func(s *stage) {
			s.phones[cat].Began(at(4), 0)
			s.send(5, bob, 3)
			s.get(6, 3, ann)
		}},
		"a gap in what a steady member has": {want: report.Promises{Lost: 3}, play: func(s *stage) { s.phones[cat].Gap(at(5), 0, 0) }},
		"a gap while the others are cut off": {skipped: 3, play: func(s *stage) {
			s.hit(scenario.Partition, cat, 3, 9)
			s.phones[cat].Gap(at(5), 0, 0)
		}},
		"a gap covers nothing that was written after its message": {skipped: 3, want: report.Promises{Lost: 1}, play: func(s *stage) {
			s.hit(scenario.Partition, cat, 3, 9)
			s.send(4, bob, 3)
			s.get(4.1, 3, ann)
			s.phones[cat].Gap(at(5), 0, 102)
		}},
	} {
		s := stageFor(newPlan(t, `warmup = "0s"
			duration = "100s"
			participants = 3
			channels = [{members = 3, rate = 1, from_now_share = 1}]
			faults = [{kind = "kill", at = "0s"}]`))
		s.hit(scenario.Join, cat, 3.5, 3.5)
		for seq := range plan.Seq(3) {
			s.send(float64(seq+1), ann, seq)
			s.get(float64(seq+1)+0.1, seq, bob)
		}
		c.play(s)
		if r := s.judge(t); r.Promises != c.want || r.Skipped != c.skipped || r.Excused != c.excused {
			t.Errorf("%s: %+v, %d skipped and %d excused, want %+v, %d and %d", name, r.Promises, r.Skipped, r.Excused, c.want, c.skipped, c.excused)
		}
	}
}
