package judge_test

import (
	"testing"

	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
)

func TestOnlyTheSendThatWakesItsAuthorCountsAsWoken(t *testing.T) {
	s := sleepers(t)
	s.send(1, ann, 0) // she has not slept yet
	s.phones[ann].Slept(at(2))
	s.write(5, ann, 1)
	s.send(6, ann, 2) // she is already awake
	s.phones[ann].Confirmed(at(8), 0, 1, judge.Held)
	s.phones[ann].Slept(at(10))
	s.phones[ann].Looked(at(20.2), 0, at(20), true) // a push woke her
	s.send(21, ann, 3)
	s.phones[ann].Slept(at(25))
	s.phones[ann].Woke(at(30))
	s.send(31, ann, 4)
	got := s.judge(t).Channels[0].WokenConfirmMS
	if got.Count != 1 {
		t.Errorf("%d sends count, want 1", got.Count)
	}
	near(t, "the confirmation", got.Max, 3000)
}

func TestWakingSendIsEndlessIfItsAuthorSleepsFirst(t *testing.T) {
	s := sleepers(t)
	s.phones[ann].Slept(at(2))
	s.phones[ann].Woke(at(5))
	s.write(5, ann, 0)
	s.phones[ann].Slept(at(10))
	s.phones[ann].Woke(at(20))
	s.phones[ann].Confirmed(at(21), 0, 0, judge.Held)
	if got := s.judge(t).Channels[0].WokenConfirmMS; got.Count != 1 || got.P50 != report.Endless {
		t.Errorf("got %+v, want one endless wait", got)
	}
}

// In each case cat sleeps through some messages of 1 MB and wakes at 20 s. Her downlink carries 3.75 MB a second.
func TestCatchUpLineShare(t *testing.T) {
	sendMegabyte := func(s *stage, now float64, seq plan.Seq) {
		s.send(now, ann, seq)
		s.phones[ann].Encoded(at(now), 0, seq, 1e6)
		s.get(now+0.1, seq, bob)
	}
	read := func(s *stage, now float64, seqs ...plan.Seq) {
		for _, seq := range seqs {
			s.get(now, seq, cat)
		}
	}
	for name, c := range map[string]struct {
		missed plan.Seq
		play   func(*stage)
		count  uint64
		share  report.Figure
	}{
		"the time ends with the last missed message": {6, func(s *stage) {
			sendMegabyte(s, 21, 6)
			read(s, 24, 0, 1, 2, 3, 4, 5)
			read(s, 29, 6)
		}, 1, 0.4},
		"newer messages count until then": {5, func(s *stage) {
			sendMegabyte(s, 21, 5)
			read(s, 22, 0, 1, 2, 3, 4, 5)
		}, 1, 0.8},
		"falling asleep ends the time": {6, func(s *stage) {
			read(s, 21, 0, 1, 2)
			s.phones[cat].Slept(at(28))
			s.phones[cat].Woke(at(50)) // only 3 MB behind
			read(s, 51, 3, 4, 5)
		}, 1, 0.1},
		"a wake that brings nothing counts": {4, func(s *stage) { s.phones[cat].Slept(at(25)) }, 1, 0},
		"a fault on the phone leaves it out": {6, func(s *stage) {
			s.hit(scenario.Pause, cat, 21, 22)
			read(s, 24, 0, 1, 2, 3, 4, 5)
		}, 0, 0},
		"a fault on another phone does not": {6, func(s *stage) {
			s.hit(scenario.Pause, bob, 21, 22)
			read(s, 24, 0, 1, 2, 3, 4, 5)
		}, 1, 0.4},
	} {
		t.Run(name, func(t *testing.T) {
			s := sleepers(t)
			s.phones[cat].Slept(at(1))
			for seq := range c.missed {
				sendMegabyte(s, 2+float64(seq), seq)
			}
			s.phones[cat].Woke(at(20))
			c.play(s)
			got := s.judge(t).Channels[0].CatchUpLineShare
			if got.Count != c.count {
				t.Errorf("%d wakes count, want %d", got.Count, c.count)
			}
			near(t, "the share", got.P50, c.share)
		})
	}
}
