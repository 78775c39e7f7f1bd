package judge_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
)

const tick = 100 * time.Millisecond

// toy is a chat system in which phones copy from each other's logs, and now and then misbehave.
// It tells the recorders and the naive twin the same things.
type toy struct {
	*stage
	twin     *twin
	rng      *rand.Rand
	apps     []*plan.App
	payloads map[name][]byte
	chunks   [][]byte
	mischief float64
	// forgetful is the chance that a phone skips some messages instead of reading the next.
	forgetful float64
}

func randomScenario(rng *rand.Rand, seed int) string {
	text := fmt.Sprintf(`seed = %d
		warmup = "1s"
		duration = "40s"
		settle = "15s"
		participants = 6
		[[channels]]
		members = [4, 6]
		rate = [1, %d]
		backlog = %d
		retain_share = 0.5
		retain_bytes = 1
		[[channels]]
		count = 2
		members = [2, 4]
		rate = 0.5
		`, seed, 2+rng.IntN(2)*6, rng.IntN(2)*rng.IntN(150))
	kinds := []string{`"kill"`, `"pause"`, `"offline"`, `"partition"`, "'partition'\none_way = true", `"wipe"`,
		"'rollback'\nage = '7s'", "'rollback'\nage = '20s'", `"readdress"`, `"slow-app"`, `"join"`, `"vanish"`}
	for range rng.IntN(7) {
		text += fmt.Sprintf("[[faults]]\nkind = %s\nat = '%ds'\nfor = ['1s', '15s']\ncount = %d\n",
			kinds[rng.IntN(len(kinds))], rng.IntN(40), 1+rng.IntN(3))
	}
	return text
}

func playToy(t *testing.T, seed int) *toy {
	rng := rand.New(rand.NewPCG(uint64(seed), 0))
	p := newPlan(t, randomScenario(rng, seed))
	schedule := p.NewSchedule()
	y := &toy{stage: stageFor(p), rng: rng, payloads: map[name][]byte{}, chunks: make([][]byte, p.Nodes()), mischief: float64(seed%3) * 0.002}
	for _, hit := range schedule.Hits { // whole ticks, so that many things happen at the same instant
		hit.End -= hit.End % mono.Time(tick) * min(mono.Never-hit.End, 1)
		y.history.Add(hit)
	}
	y.forgetful = float64(seed%2) * 0.02
	y.twin = newTwin(p, y.history)
	for channel := range p.Channels {
		for _, payload := range p.Backlog(channel) {
			y.payloads[name{channel, plan.Identify(p.Scenario.Seed, channel, payload)}] = payload
		}
	}
	for phone := range p.Phones {
		y.apps = append(y.apps, plan.NewApp(p.Scenario.Seed, p.Scenario.End()))
		y.apps[phone].Add(schedule.Slots(phone)...)
	}
	for now := mono.Time(0); now < p.Scenario.Deadline(); now = now.Add(tick) {
		for phone := range p.Phones {
			y.step(now, phone)
			if rng.IntN(50) == 0 {
				y.chunks[phone] = append(y.chunks[phone], y.phones[phone].Take()...)
			}
		}
	}
	for phone := range p.Phones {
		y.chunks[phone] = append(y.chunks[phone], y.phones[phone].Take()...)
	}
	return y
}

func (y *toy) errs() bool { return y.rng.Float64() < y.mischief }

func (y *toy) step(now mono.Time, phone int) {
	for hit := range y.history.Of(phone) {
		if hit.At == now && (hit.Kind == scenario.Wipe || hit.Kind == scenario.Rollback) {
			to := judge.Wiped
			if hit.Kind == scenario.Rollback {
				to = now.Add(-hit.Age)
			}
			y.phones[phone].SetBack(now, to)
			y.twin.setBack(now, phone, to)
		}
	}
	if !y.history.Running(phone, now) {
		return
	}
	peer := y.rng.IntN(y.plan.Phones)
	if y.history.Running(peer, now) && y.history.Passes(peer, phone, now) && !y.history.Under(phone, scenario.SlowApp, now) {
		y.copyFrom(now, phone, peer)
	}
	for send, ok := y.apps[phone].Due(now); ok; send, ok = y.apps[phone].Due(now) {
		y.call(now, phone, send)
	}
}

func (y *toy) copyFrom(now mono.Time, phone, peer int) {
	mine := y.twin.memory[phone]
	for i, m := range y.twin.memory[peer].order {
		if !slices.Contains(y.plan.ChannelsOf(phone), int32(m.channel)) {
			continue
		}
		skipped := slices.ContainsFunc(mine.skipMarkers, func(v skipMarker) bool { return v.name == m })
		if !mine.got[m] && !skipped && y.rng.Float64() < y.forgetful {
			order := y.twin.memory[peer].order
			y.skip(now, phone, order[i:min(i+1+y.rng.IntN(4), len(order))])
		} else if (mine.got[m] || skipped) && y.rng.IntN(100) == 0 && y.errs() || !mine.got[m] && !skipped && !y.errs() {
			y.read(now, phone, m)
		} else if !mine.got[m] && skipped && y.rng.IntN(200) == 0 || !mine.got[m] && y.errs() {
			y.readLate(now, phone, m)
		}
		if s := y.twin.sends[m]; s != nil && s.author == phone && s.confirmed == mono.Never && (peer != phone || y.errs()) {
			y.phones[phone].Confirmed(now, m.channel, m.seq, judge.Unseen)
			s.confirmed = now
		}
	}
}

// skip notes those of the messages that are in the first one's channel, on any grounds.
func (y *toy) skip(now mono.Time, phone int, messages []name) {
	grounds, mine := judge.Grounds(y.rng.IntN(3)), y.twin.memory[phone]
	var seqs []plan.Seq
	var last name
	for _, m := range messages {
		if m.channel == messages[0].channel {
			last = m
			seqs, mine.skipMarkers = append(seqs, m.seq), append(mine.skipMarkers, skipMarker{m, now, grounds})
		}
	}
	slices.Sort(seqs)
	y.phones[phone].Excused(now, messages[0].channel, seqs, grounds)
	if grounds != judge.Before {
		y.phones[phone].GaveUp(now, last.channel, last.seq)
		mine.gaps = append(mine.gaps, note{name: last, at: now})
	}
}

func (y *toy) read(now mono.Time, phone int, m name) {
	y.phones[phone].Got(now, m.channel, y.apps[phone].Got(now, m.channel, y.payloads[m]))
	y.twin.get(now, phone, m, false)
}

func (y *toy) readLate(now mono.Time, phone int, m name) {
	y.phones[phone].GotMarked(now, m.channel, y.apps[phone].Got(now, m.channel, y.payloads[m]), judge.Late)
	y.twin.get(now, phone, m, true)
}

func (y *toy) call(now mono.Time, phone int, send plan.Send) {
	m := name{send.Channel, send.Seq}
	y.payloads[m] = send.Payload
	y.phones[phone].Sending(now, send)
	s := y.twin.call(phone, m, send.Due)
	switch {
	case y.errs():
		y.phones[phone].Refused(now, m.channel, m.seq)
		s.refused = true
		return
	case !y.errs():
		y.phones[phone].Sent(now, m.channel, m.seq, 0)
		y.twin.returned(now, phone, m)
	}
	if !y.errs() {
		y.read(now, phone, m)
	}
}

// acrossMachines judges the logs as three machines would.
func (y *toy) acrossMachines(t *testing.T, logs judge.Logs) *report.Report {
	machines := make([][]int, 3)
	var examiners []*judge.Examiner
	for range machines {
		examiners = append(examiners, judge.New(y.plan, y.history, judge.Options{}))
	}
	for node := range y.plan.Nodes() {
		i := y.rng.IntN(len(machines))
		machines[i] = append(machines[i], node)
	}
	must := func(data []byte, err error) []byte {
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	for range judge.Rounds {
		var sheets [][]byte
		for i, x := range examiners {
			sheets = append(sheets, must(x.Examine(machines[i], logs)))
		}
		merged := must(judge.Merge(must(judge.Merge(sheets[2], sheets[0])), sheets[1]))
		for _, x := range examiners {
			must(nil, x.Accept(merged))
		}
	}
	return examiners[0].Report()
}

func TestJudgeEqualsItsNaiveTwin(t *testing.T) {
	long.Skip(t)
	var seen report.Report
	for seed := range 150 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			y := playToy(t, seed)
			logs := func(node int) []byte { return y.chunks[node] }
			r, err := judge.Judge(y.plan, y.history, logs, judge.Options{})
			if err != nil {
				t.Fatal(err)
			}
			y.twin.compare(t, r)
			if spread := y.acrossMachines(t, logs); !reflect.DeepEqual(r, spread) {
				t.Errorf("one machine reports\n%+v\nbut three report\n%+v", r, spread)
			}
			seen.Excused += r.Excused
			seen.Late += r.Late
			seen.Promises.WronglyLate += r.Promises.WronglyLate
			seen.Promises.WronglyMissing += r.Promises.WronglyMissing
			seen.Skipped += r.Skipped
			seen.Promises.Lost += r.Promises.Lost
			seen.Promises.Duplicated += r.Promises.Duplicated
			seen.Promises.Reordered += r.Promises.Reordered
			seen.Promises.FalselyConfirmed += r.Promises.FalselyConfirmed
		})
	}
	if p := seen.Promises; min(seen.Excused, seen.Skipped, seen.Late, p.WronglyLate, p.WronglyMissing, p.Lost, p.Duplicated, p.Reordered, p.FalselyConfirmed) == 0 {
		t.Errorf("the histories are too tame: %+v, %d excused", p, seen.Excused)
	}
}

// Through a long partition the judge keeps pasts as changes to earlier ones. A break must show all the same.
func TestOrderThroughALongPartition(t *testing.T) {
	const messages = 4000
	for _, late := range []plan.Seq{messages, 3001} {
		s := stageFor(newPlan(t, `warmup = "0s"
			duration = "100s"
			participants = 4
			channels = [{members = 4, rate = 50}]`))
		for seq := range plan.Seq(messages) { // phones 0 and 1 write in turn, to phones 2 and 3
			s.write(float64(seq)/50, int(seq%2), seq)
			s.get(float64(seq)/50, seq, int(seq%2)+2)
		}
		for seq := range plan.Seq(messages) {
			if s.get(90, seq, int(1-seq%2)); seq != late {
				s.get(90, seq, int(3-seq%2))
			}
		}
		want := report.Promises{Lost: min(int64(messages-late), 1), Reordered: int64(messages-late) / 2}
		if got := s.judge(t).Promises; got != want {
			t.Errorf("without message %d: got %+v, want %+v", late, got, want)
		}
	}
}
