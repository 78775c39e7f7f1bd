package judge_test

import (
	"testing"

	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
)

// twoTries has Ann send message 0, be set back, and retry it as message 1. She and Bob get both rightly.
func twoTries(t *testing.T) *stage {
	s := newStage(t)
	s.send(1, ann, 0)
	s.get(1.2, 0, bob)
	s.hit(scenario.Rollback, ann, 2, 3)
	s.phones[ann].SetBack(at(2), at(0.5))
	s.phones[ann].Sending(at(4), plan.Send{Seq: 1, Due: at(4)})
	s.phones[ann].Retry(at(4), 0, 1, 0)
	s.phones[ann].Sent(at(4), 0, 1, 101)
	s.get(4, 1, ann)
	s.repeat(5, 0, ann)
	s.repeat(5, 1, bob)
	return s
}

func (s *stage) repeat(now float64, seq plan.Seq, phone int) {
	s.phones[phone].GotMarked(at(now), 0, seq, judge.Repeat)
}

func TestRepeats(t *testing.T) {
	for name, c := range map[string]struct {
		play func(*stage)
		want report.Promises
	}{
		"the first try comes first":   {play: func(s *stage) { s.get(6, 0, cat); s.repeat(7, 1, cat) }},
		"the second try comes first":  {play: func(s *stage) { s.get(6, 1, cat); s.repeat(7, 0, cat) }},
		"the text comes twice":        {want: report.Promises{Duplicated: 1}, play: func(s *stage) { s.get(6, 0, cat); s.get(7, 1, cat) }},
		"the text never comes":        {want: report.Promises{WronglyRepeated: 1}, play: func(s *stage) { s.repeat(6, 0, cat); s.repeat(7, 1, cat) }},
		"the text follows a void try": {play: func(s *stage) { s.get(6, 0, cat); s.phones[cat].GotMarked(at(7), 0, 1, judge.AfterVoid) }},
		"a void try hides the text": {want: report.Promises{WronglyRepeated: 1}, play: func(s *stage) {
			s.get(6, 0, cat)
			s.phones[cat].GotMarked(at(7), 0, 1, judge.AfterVoid|judge.Repeat)
		}},
		"the text comes at the later entry": {want: report.Promises{WronglyRepeated: 1, Duplicated: 1}, play: func(s *stage) {
			s.repeat(6, 0, cat)
			s.get(7, 1, cat)
		}},
		"a returned ID never comes": {want: report.Promises{Lost: 1}, play: func(s *stage) { s.get(6, 0, cat) }},
		"a repeat comes twice":      {want: report.Promises{Duplicated: 1}, play: func(s *stage) { s.get(6, 0, cat); s.repeat(7, 1, cat); s.repeat(8, 1, cat) }},
		"another send shares the post": {want: report.Promises{WronglyRepeated: 1}, play: func(s *stage) {
			s.get(6, 0, cat)
			s.repeat(7, 1, cat)
			s.send(8, bob, 2)
			s.get(8.1, 2, ann)
			s.repeat(9, 2, cat)
		}},
		"the first try was trimmed unread": {play: func(s *stage) { s.phones[cat].Trimmed(at(6), 0, 1); s.repeat(7, 1, cat) }},
		"a wipe forgets the first try": {want: report.Promises{WronglyRepeated: 1}, play: func(s *stage) {
			s.get(6, 0, cat)
			s.hit(scenario.Wipe, cat, 7, 8)
			s.phones[cat].SetBack(at(7), judge.Wiped)
			s.repeat(9, 1, cat)
			s.repeat(9, 0, cat)
		}},
		"a rollback keeps the first try": {want: report.Promises{Duplicated: 1}, play: func(s *stage) {
			s.get(6, 0, cat)
			s.hit(scenario.Rollback, cat, 7, 8)
			s.phones[cat].SetBack(at(7), at(6.5))
			s.get(9, 1, cat)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := twoTries(t)
			c.play(s)
			if r := s.judge(t); r.Promises != c.want || r.Repeats < 2 {
				t.Errorf("got %+v and %d repeats, want %+v: %q", r.Promises, r.Repeats, c.want, r.Examples)
			}
		})
	}
}
