package judge_test

import (
	"testing"

	"kestrel.example/skein/lab/plan"
)

func TestEachMentionNeedsAPushOfItsOwn(t *testing.T) {
	for name, c := range map[string]struct {
		listensAt           float64
		pushed              []int
		unpushed, mispushed int64
	}{
		"both":                     {1, []int{0, 1}, 0, 0},
		"only the later one":       {1, []int{1}, 1, 0},
		"another message too":      {1, []int{0, 1, 2}, 0, 1},
		"it subscribed in between": {5.5, []int{1}, 0, 0},
		"it has none after it did": {5.5, nil, 1, 0},
	} {
		s := stageFor(newPlan(t, `warmup = "0s"
			duration = "100s"
			participants = 3
			keepers = 3
			channels = [{members = 3, rate = 1, keepers = 3}]`))
		s.phones[cat].Listens(at(c.listensAt), 0, true)
		for seq := range 3 {
			s.send(float64(5+seq), ann, plan.Seq(seq))
			if seq < 2 {
				s.phones[ann].Mentions(at(float64(5+seq)), 0, plan.Seq(seq), cat)
			}
			s.phones[keeper].Kept(at(9), 0, plan.Seq(seq))
		}
		for _, seq := range c.pushed {
			s.phones[keeper].Pushed(at(10), 0, cat, plan.Seq(seq), 0)
		}
		if got := s.judge(t).Promises; got.Unpushed != c.unpushed || got.Mispushed != c.mispushed {
			t.Errorf("%s: %d are unpushed and %d mispushed", name, got.Unpushed, got.Mispushed)
		}
	}
}
