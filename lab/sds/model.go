package main

import (
	"container/heap"
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"kestrel.example/skein/internal/mono"
	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
)

// rules choose the mechanisms.
type rules struct {
	name string
	// lastK is the length of the causal history, or zero to cite all heads.
	lastK int
	// tMin and tMax bound SDS-R's back-off. If they are zero, a member asks a neighbour instead.
	tMin, tMax time.Duration
}

// message is a chat message or, without a payload, a sync message.
type message struct {
	seq      plan.Seq
	author   int
	lamport  int64
	history  []*message
	requests []*message
	payload  []byte
}

type model struct {
	rules
	plan     *plan.Plan
	schedule *plan.Schedule
	rng      *rand.Rand
	members  []*member
	now      mono.Time
	events   events
	holed    *message // the one that the blackhole swallows

	cited, mostCited int
	// losses counts members that missed a first broadcast. copies and requests count one per addressee.
	losses, copies, requests int
}

type event struct {
	at mono.Time
	do func()
}

type events []event

func (e events) Len() int           { return len(e) }
func (e events) Less(i, j int) bool { return e[i].at < e[j].at }
func (e events) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)        { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (m *model) after(d time.Duration, do func()) { heap.Push(&m.events, event{m.now.Add(d), do}) }

func (m *model) between(low, high time.Duration) time.Duration {
	return low + time.Duration(m.rng.Int64N(int64(high-low)))
}

func run(text string, seed int, r rules) (*model, *report.Report) {
	s, err := scenario.Parse(fmt.Appendf(nil, "seed = %d\n%s", seed, text))
	if err != nil {
		log.Fatal(err)
	}
	m := &model{rules: r, plan: plan.New(s), rng: rand.New(rand.NewPCG(uint64(seed), 0))}
	m.schedule = m.plan.NewSchedule()
	for phone := range m.plan.Phones {
		m.members = append(m.members, newMember(m, phone))
	}
	for len(m.events) > 0 && m.events[0].at < s.Deadline() {
		e := heap.Pop(&m.events).(event)
		if hits := m.schedule.Hits; len(hits) > 0 && m.now < hits[0].End && e.at >= hits[0].End {
			m.copies, m.requests = 0, 0 // as in the report, only what is sent after the fault counts
		}
		m.now = e.at
		e.do()
	}
	logs := make([][]byte, m.plan.Nodes())
	for phone, p := range m.members {
		logs[phone] = p.recorder.Take()
	}
	verdict, err := judge.Judge(m.plan, m.schedule.History, func(node int) []byte { return logs[node] }, judge.Options{Mode: "sim"})
	if err != nil {
		log.Fatal(err)
	}
	return m, verdict
}

// transmit sends one packet, which holds msg unless that is nil, and reports whether it will arrive.
func (m *model) transmit(from, to *member, msg *message, arrive func()) bool {
	if m.rng.Float64() < to.link.LossIn || msg != nil && msg == m.holed && m.schedule.Under(to.phone, scenario.Blackhole, m.now) {
		return false
	}
	m.after(from.link.Delay+to.link.Delay+m.between(0, from.link.Jitter), arrive)
	return true
}

// broadcast returns how many members miss the message.
func (m *model) broadcast(from *member, msg *message) (missed int) {
	for _, to := range m.members {
		if to != from && !m.transmit(from, to, msg, func() { to.receive(msg) }) {
			missed++
		}
	}
	return missed
}
