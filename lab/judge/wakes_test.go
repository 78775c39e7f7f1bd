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

func TestCatchUpCountsThePreloadedBacklog(t *testing.T) {
	s := stageFor(newPlan(t, `warmup = "0s"
		duration = "100s"
		participants = 3
		sleep = {share = 1}
		channels = [{members = 3, rate = 1, backlog = 6}]
		faults = [{kind = "kill", at = "0s"}]`))
	s.hit(scenario.Wipe, cat, 1, 2)
	s.phones[cat].SetBack(at(1), judge.Wiped)
	s.phones[cat].Slept(at(2))
	s.phones[cat].Woke(at(20))
	for seq := range plan.Seq(6) {
		s.phones[ann].Encoded(0, 0, seq, 1e6)
		s.get(24, seq, cat)
	}
	near(t, "the share", s.judge(t).Channels[0].CatchUpLineShare.P50, 0.4)
}

// twoChannels has the same three sleepers in two channels, each with its own table.
func twoChannels(t *testing.T) *stage {
	return stageFor(newPlan(t, `warmup = "0s"
		duration = "100s"
		participants = 3
		sleep = {share = 1}
		channels = [{members = 3, rate = 1}, {members = 3, rate = 1}]`))
}

// sendIn is send for either of those channels. The confirmation takes so many seconds.
func (s *stage) sendIn(channel int, now float64, author int, seq plan.Seq, takes float64) {
	r := s.phones[author]
	r.Sending(at(now), plan.Send{Channel: channel, Seq: seq, Due: at(now)})
	r.Sent(at(now), channel, seq, 100+uint64(seq))
	r.Got(at(now), channel, seq)
	r.Confirmed(at(now+takes), channel, seq, judge.Held)
}

func TestSendDoesNotWakeAnAuthorThatAnotherChannelHasWoken(t *testing.T) {
	s := twoChannels(t)
	s.phones[ann].Slept(at(1))
	s.sendIn(1, 5, ann, 0, 0.3)
	s.sendIn(0, 6, ann, 0, 2)
	s.phones[ann].Slept(at(10))
	s.phones[ann].Looked(at(15.2), 1, at(15), true) // a push
	s.sendIn(0, 16, ann, 1, 2)
	s.phones[ann].Slept(at(20))
	s.sendIn(0, 25, ann, 2, 0.7)
	r := s.judge(t)
	for channel, want := range []report.Figure{700, 300} {
		got := r.Channels[channel].WokenConfirmMS
		if near(t, "the confirmation", got.Max, want); got.Count != 1 {
			t.Errorf("%d sends count in channel %d, want 1", got.Count, channel)
		}
	}
}

func TestCatchUpBeginsWhenItsOwnChannelWakes(t *testing.T) {
	s := twoChannels(t)
	s.phones[cat].Slept(at(1))
	for seq := range plan.Seq(6) {
		s.send(2+float64(seq), ann, seq)
		s.phones[ann].Encoded(at(2+float64(seq)), 0, seq, 1e6)
		s.get(2.1+float64(seq), seq, bob)
	}
	s.sendIn(1, 10, cat, 0, 0.3) // this wake leaves the busy channel asleep
	s.phones[cat].Slept(at(15))
	s.sendIn(1, 18, cat, 1, 0.3)
	s.sendIn(0, 20, cat, 6, 0.3)
	for seq := range plan.Seq(6) {
		s.get(24, seq, cat)
	}
	r := s.judge(t)
	if busy, quiet := r.Channels[0].CatchUpLineShare, r.Channels[1].CatchUpLineShare; busy.Count != 1 || quiet.Count != 0 {
		t.Errorf("%d and %d wakes count, want 1 and 0", busy.Count, quiet.Count)
	}
	near(t, "the share", r.Channels[0].CatchUpLineShare.P50, 0.4)
}

func TestWastedShareSharesOutDiscardedBytes(t *testing.T) {
	s := twoChannels(t)
	s.phones[ann].BundleBytes(at(1), 0, 3e6, 3e6)
	s.phones[ann].BundleBytes(at(1), 1, 1e6, 0.5e6)
	s.phones[ann].DiscardedBytes(1e6)
	s.phones[bob].BundleBytes(at(1), 0, 3.75e6, 3.75e6)
	r := s.judge(t)
	near(t, "the first channel's share", r.Channels[0].WastedShare, 0.1)
	near(t, "the second channel's share", r.Channels[1].WastedShare, 0.6)
}
