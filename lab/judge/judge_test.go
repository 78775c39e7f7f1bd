package judge_test

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
)

const ann, bob, cat = 0, 1, 2

// stage lets a test write the records of three phones by hand. Its times are in seconds.
type stage struct {
	plan    *plan.Plan
	history *plan.History
	phones  []*judge.Recorder
}

func newPlan(t testing.TB, text string) *plan.Plan {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return plan.New(s)
}

func stageFor(p *plan.Plan) *stage {
	s := &stage{plan: p, history: plan.NewHistory(p.Nodes(), nil)}
	for range p.Nodes() {
		s.phones = append(s.phones, judge.NewRecorder(p.Scenario.Start(), p.Scenario.End()))
	}
	return s
}

func newStage(t *testing.T) *stage {
	return stageFor(newPlan(t, `warmup = "0s"
		duration = "100s"
		participants = 3
		introducers = 1
		channels = [{members = 3, rate = 1}]
		faults = [{kind = "kill", at = "0s"}]`))
}

func at(seconds float64) mono.Time { return mono.Time(math.Round(seconds * 1e9)) }

// write is a send that returns, and that its author reads back.
func (s *stage) write(now float64, author int, seq plan.Seq) {
	s.phones[author].Sending(at(now), plan.Send{Seq: seq, Due: at(now)})
	s.phones[author].Sent(at(now), 0, seq, 100+uint64(seq))
	s.get(now, seq, author)
}

// send is a write that is rightly confirmed half a second later.
func (s *stage) send(now float64, author int, seq plan.Seq) {
	s.write(now, author, seq)
	s.phones[author].Confirmed(at(now+0.5), 0, seq, judge.Held)
}

func (s *stage) get(now float64, seq plan.Seq, phones ...int) {
	for _, phone := range phones {
		s.phones[phone].Got(at(now), 0, seq)
	}
}

func (s *stage) hit(kind scenario.Kind, phone int, from, to float64) {
	hit := plan.Hit{Round: len(s.history.Hits), Node: phone, Kind: kind, At: at(from), End: at(to)}
	if kind == scenario.Vanish {
		hit.End = mono.Never
	}
	s.history.Add(hit)
}

func (s *stage) logs() judge.Logs {
	var logs [][]byte
	for _, r := range s.phones {
		logs = append(logs, r.Take())
	}
	return func(node int) []byte { return logs[node] }
}

func (s *stage) judge(t *testing.T) *report.Report {
	t.Helper()
	r, err := judge.Judge(s.plan, s.history, s.logs(), judge.Options{Mode: "sim"})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestPlantedFailures(t *testing.T) {
	for name, c := range map[string]struct {
		play    func(*stage)
		want    report.Promises
		excused int64
	}{
		"concurrent messages in different orders": {play: func(s *stage) {
			s.send(1, ann, 0)
			s.send(1, bob, 1)
			s.get(2, 1, ann, cat)
			s.get(2, 0, bob, cat)
		}},
		"loss": {want: report.Promises{Lost: 1}, play: func(s *stage) {
			s.send(1, ann, 0)
			s.get(2, 0, bob)
		}},
		"duplicate": {want: report.Promises{Duplicated: 1}, play: func(s *stage) {
			s.send(1, ann, 0)
			s.get(2, 0, bob, cat, cat)
		}},
		"damaged payload, and one that nobody sent": {want: report.Promises{Corrupted: 2}, play: func(s *stage) {
			s.get(2, plan.Corrupt, bob)
			s.get(2, 7, cat)
		}},
		"message before what its author had only read": {want: report.Promises{Reordered: 1}, play: func(s *stage) {
			s.send(1, ann, 0)
			s.get(2, 0, bob)
			s.send(30, bob, 1)
			s.get(31, 1, ann, cat)
			s.get(32, 0, cat)
		}},
		"one author's messages swapped": {want: report.Promises{Reordered: 1}, play: func(s *stage) {
			s.send(1, ann, 0)
			s.send(2, ann, 1)
			s.get(3, 0, bob)
			s.get(3, 1, bob, cat)
			s.get(3, 0, cat)
		}},
		"send that never returned, but arrived at one member": {play: func(s *stage) {
			s.phones[ann].Sending(at(1), plan.Send{Due: at(1)})
			s.get(2, 0, bob)
		}},
		"confirmed while no disk had it": {want: report.Promises{FalselyConfirmed: 1}, play: func(s *stage) {
			s.write(1, ann, 0)
			s.phones[ann].Confirmed(at(3), 0, 0, judge.NotHeld)
			s.get(2, 0, bob, cat)
		}},
		"confirmed before any other app had it": {want: report.Promises{FalselyConfirmed: 1}, play: func(s *stage) {
			s.write(1, ann, 0)
			s.phones[ann].Confirmed(at(1.5), 0, 0, judge.Unseen)
			s.get(2, 0, bob, cat)
		}},
		"confirmed by the disk of a slow app": {play: func(s *stage) {
			s.write(1, ann, 0)
			s.phones[ann].Confirmed(at(1.5), 0, 0, judge.Unseen)
			s.get(2, 0, bob, cat)
			s.phones[bob].Stored(at(1.2), 0, 0)
		}},
		"missing while an app in reach has it": {want: report.Promises{WronglyMissing: 1}, play: func(s *stage) {
			s.send(1, ann, 0)
			s.get(2, 0, bob)
			s.phones[cat].Missing(at(40), 0, 100, nil, false)
			s.get(50, 0, cat)
		}},
		"missing while a disk in reach has it": {want: report.Promises{WronglyMissing: 1}, play: func(s *stage) {
			s.hit(scenario.Offline, bob, 1, 9)
			s.phones[cat].Missing(at(40), 0, 5, []int{bob}, true)
		}},
		"missing while its holders were lately cut off": {play: func(s *stage) {
			s.hit(scenario.Partition, ann, 1, 11)
			s.hit(scenario.Kill, bob, 39, 45)
			s.send(1, ann, 0)
			s.get(12, 0, bob)
			s.phones[cat].Missing(at(40), 0, 100, []int{ann, bob}, true)
			s.get(50, 0, cat)
		}},
		"wiped app gets it again": {play: func(s *stage) {
			s.send(1, ann, 0)
			s.get(2, 0, bob, cat)
			s.hit(scenario.Wipe, cat, 3, 4)
			s.phones[cat].SetBack(at(3), judge.Wiped)
			s.get(5, 0, cat)
		}},
		"rolled-back app gets the wrong one again": {want: report.Promises{Lost: 1, Duplicated: 1}, play: func(s *stage) {
			s.send(1, ann, 0)
			s.get(2, 0, bob, cat)
			s.send(3, ann, 1)
			s.get(4, 1, bob, cat)
			s.hit(scenario.Rollback, cat, 5, 6)
			s.phones[cat].SetBack(at(6), at(3))
			s.get(7, 0, cat)
		}},
		"only copy vanishes": {excused: 1, play: func(s *stage) {
			s.write(1, ann, 0)
			s.hit(scenario.Vanish, ann, 2, 0)
		}},
		"author vanishes, but a disk has a copy": {want: report.Promises{Lost: 2}, play: func(s *stage) {
			s.write(1, ann, 0)
			s.hit(scenario.Vanish, ann, 2, 0)
			s.phones[bob].Stored(at(200), 0, 0)
		}},
		"copy is left, but not of what it depends on": {excused: 2, play: func(s *stage) {
			s.write(1, ann, 0)
			s.write(2, ann, 1)
			s.hit(scenario.Vanish, ann, 3, 0)
			s.phones[bob].Stored(at(200), 0, 1)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			c.play(s)
			r := s.judge(t)
			if r.Promises != c.want || r.Excused != c.excused {
				t.Errorf("got %+v and %d excused, want %+v and %d", r.Promises, r.Excused, c.want, c.excused)
			}
			if r.Broken() != (len(r.Examples) > 0) {
				t.Errorf("broken is %v, with examples %q", r.Broken(), r.Examples)
			}
		})
	}
}

func near(t *testing.T, what string, got, want report.Figure) {
	t.Helper()
	if got != want && !(got >= want*0.999999 && got <= want*1.004) {
		t.Errorf("%s = %g, want %g", what, got, want)
	}
}

func TestWaitCountsFromWhenTheSendWasDue(t *testing.T) {
	s := newStage(t)
	s.phones[ann].Sending(at(1.1), plan.Send{Due: at(1)})
	s.phones[ann].Sent(at(1.2), 0, 0, 0)
	s.get(1.3, 0, ann, bob)
	s.get(1.7, 0, cat)
	r := s.judge(t)
	near(t, "p50", r.Channels[0].WaitMS.P50, 300)
	near(t, "max", r.Channels[0].WaitMS.Max, 700)
	near(t, "p99 of its second", r.Timeline[1].WaitP99MS, 700)
	if r.Deliveries != 2 || r.Unconfirmed != 1 || r.Channels[0].ConfirmMS.P50 != report.Endless {
		t.Errorf("%d deliveries, %d unconfirmed, confirmed in %v", r.Deliveries, r.Unconfirmed, r.Channels[0].ConfirmMS.P50)
	}
}

func TestRefusedSendWaitsForEver(t *testing.T) {
	s := newStage(t)
	s.phones[ann].Sending(at(1), plan.Send{Due: at(1)})
	s.phones[ann].Refused(at(1), 0, 0)
	r := s.judge(t)
	var text bytes.Buffer
	if err := r.WriteJSON(&text); err != nil {
		t.Fatal(err)
	}
	if r.Refused != 1 || r.Broken() || !strings.Contains(text.String(), `"wait_ms":{"count":2,"p50":null`) {
		t.Error(text.String())
	}
}

func TestPhoneIsOutUntilItHasCaughtUp(t *testing.T) {
	s := newStage(t)
	s.hit(scenario.Offline, cat, 20, 30)
	for seq, now := range []float64{9, 11, 29, 31, 33} { // only the first and the last are live for cat
		s.send(now, ann, plan.Seq(seq))
		s.get(now+0.1, plan.Seq(seq), bob)
	}
	s.get(9.1, 0, cat)
	s.get(11.1, 1, cat)
	s.get(32, 2, cat)
	s.get(33.2, 3, cat)
	s.get(33.2, 4, cat)
	r := s.judge(t)
	near(t, "catch-up", r.Faults[0].CatchUpS.Max, 2)
	near(t, "live share", r.Channels[0].LiveShare, 0.7)
	near(t, "longest live wait", r.Channels[0].WaitMS.Max, 200)
	near(t, "longest wait", r.Channels[0].DeliveredWaitMS.Max, 3000)
}

func TestTrafficCoversTheSendingPeriod(t *testing.T) {
	s := newStage(t)
	s.send(1, ann, 0)
	s.get(2, 0, bob, cat)
	for _, now := range []float64{3.1, 3.9, 7.5, 100} {
		s.phones[ann].Upload(at(now), 972)
		s.phones[ann].Download(at(now), 472)
		if now == 7.5 && s.phones[ann].Load(at(8.5)).Uploaded != 2000 { // half of the second from 3 to 4 counts
			t.Error("recent upload is", s.phones[ann].Load(at(8.5)).Uploaded)
		}
	}
	s.phones[3].Upload(at(5), 972)
	s.phones[bob].Usage(time.Second, 30e6)
	s.phones[bob].Usage(time.Second, 6e6)
	s.hit(scenario.Blackhole, bob, 50, 51)
	s.hit(scenario.Blackhole, cat, 50, 51)
	s.phones[ann].Repair(0, 3)
	r := s.judge(t)
	near(t, "mean upload", r.UploadMbit.Mean, 0.024/300)
	near(t, "greatest upload", r.UploadMbit.Max, 0.016)
	near(t, "greatest download", r.DownloadMbit.Max, 0.008)
	near(t, "most packets", r.PacketsPerS.Max, 2)
	near(t, "busiest phone", r.UploadByPhoneMbit[100], 0.024/100)
	near(t, "introducer", r.IntroducerMbit.Mean, 0.008/100)
	near(t, "bytes a delivery", r.BytesPerDelivery, 2000)
	near(t, "CPU", r.CPUSPerMillion, 1e6)
	near(t, "memory", r.RSSMB.Max, 30)
	near(t, "repair copies", r.Faults[0].RepairCopies, 1.5)
}

func TestSheetsMustCoverTheRun(t *testing.T) {
	s := newStage(t)
	x := judge.New(s.plan, s.history, judge.Options{})
	part, err := x.Examine([]int{ann, bob}, s.logs())
	if err != nil {
		t.Fatal(err)
	}
	for name, sheet := range map[string][]byte{"cover 2 nodes": part, "damaged": part[:len(part)-1]} {
		if err := x.Accept(sheet); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("got %v, want %q", err, name)
		}
	}
}

func FuzzLog(f *testing.F) {
	p := newPlan(f, `duration = "5s"
		participants = 2
		channels = [{members = 2, rate = 5, backlog = 3}]`)
	s := stageFor(p)
	s.send(21, ann, 3)
	s.phones[ann].Upload(at(21), 100)
	s.phones[ann].Missing(at(22), 0, 103, []int{bob}, true)
	s.phones[ann].SetBack(at(23), at(22))
	f.Add(s.phones[ann].Take())
	f.Fuzz(func(t *testing.T, log []byte) {
		r, err := judge.Judge(p, s.history, func(node int) []byte { return log[min(node*3, len(log)):] }, judge.Options{})
		if (r == nil) == (err == nil) {
			t.Errorf("report %v with error %v", r, err)
		}
	})
}

// BenchmarkDelivery records and judges 3,000 messages for 2,000 members, each of which is 100 behind.
func BenchmarkDelivery(b *testing.B) {
	p := newPlan(b, `warmup = "0s"
		duration = "10s"
		participants = 2000
		channels = [{members = 2000, rate = 300}]`)
	messages := p.Channels[0].Messages()
	for b.Loop() {
		s := stageFor(p)
		for phone, r := range s.phones[:p.Phones] {
			for seq := range messages + 100 {
				now := at(float64(seq/15) / 20)
				if seq%p.Phones == phone && seq < messages {
					r.Sending(now, plan.Send{Seq: plan.Seq(seq), Due: now})
					r.Sent(now, 0, plan.Seq(seq), 0)
				}
				if seq >= 100 {
					r.Got(now, 0, plan.Seq(seq-100))
				}
			}
		}
		logs := s.logs()
		if r, err := judge.Judge(p, s.history, logs, judge.Options{}); err != nil || r.Broken() {
			b.Fatal(r, err)
		}
		b.ReportMetric(float64(len(logs(0)))/float64(messages), "log-B/delivery")
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*messages*p.Phones), "ns/delivery")
}

func TestSparedFiguresLeaveOutPhonesThatAnyFaultHits(t *testing.T) {
	s := newStage(t)
	s.hit(scenario.Pause, cat, 90, 91)
	s.send(1, ann, 0)
	s.send(1, cat, 1)
	s.get(1.1, 0, bob)
	s.get(1.9, 0, cat)
	s.get(1.9, 1, ann, bob)
	for phone, packets := range []int{10, 20, 90} {
		s.phones[phone].Traffic(at(1.95), 1000*packets, 0, packets)
	}
	step := s.judge(t).Timeline[1]
	near(t, "p99 of all", step.WaitP99MS, 900)
	near(t, "p99 of the spared", step.SparedP99MS, 100)
	near(t, "their packets", step.SparedPackets, 15)
	near(t, "their upload", step.SparedUploadMbit, 0.12)
}
