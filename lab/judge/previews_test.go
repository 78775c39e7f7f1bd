package judge_test

import (
	"testing"

	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
)

// Bob previews Ann's message at some time, and sends at 30 s. Cat gets his message first.
func TestAMessageMustFollowWhatItsAuthorHadPreviewed(t *testing.T) {
	for name, c := range map[string]struct {
		previewAt, wipeAt float64
		want              report.Promises
	}{
		"before the send":   {previewAt: 2, want: report.Promises{Reordered: 1}},
		"after the send":    {previewAt: 30.2},
		"before a set-back": {previewAt: 2, wipeAt: 3},
	} {
		s := newStage(t)
		s.send(1, ann, 0)
		if c.previewAt < 30 {
			s.phones[bob].Previewed(at(c.previewAt), 0, 0)
		}
		if c.wipeAt > 0 {
			s.phones[bob].SetBack(at(c.wipeAt), judge.Wiped)
		}
		s.phones[bob].Sending(at(30), plan.Send{Seq: 1, Due: at(30)})
		s.phones[bob].Sent(at(30), 0, 1, 101)
		if c.previewAt > 30 {
			s.phones[bob].Previewed(at(c.previewAt), 0, 0)
		}
		s.phones[bob].Confirmed(at(30.5), 0, 1, judge.Held)
		s.get(31, 1, ann, cat)
		s.get(32, 0, bob, cat)
		s.get(33, 1, bob)
		if got := s.judge(t).Promises; got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
