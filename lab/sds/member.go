package main

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/mono"
	"kestrel.example/skein/lab/impair"
	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
)

const (
	// A member that hears nothing for a random time between these sends a sync message.
	syncLow, syncHigh = 15 * time.Second, 30 * time.Second
	// A neighbour is asked once reordering cannot explain a gap, and another after a round trip.
	askAfter, askAgain = 50 * time.Millisecond, 150 * time.Millisecond
	// The specification's advice: requests on one message, and members in one response group.
	maxRequests, groupSize = 3, 128
)

type member struct {
	*model
	phone    int
	link     impair.Profile
	app      *plan.App
	recorder *judge.Recorder

	lamport             int64
	heard               mono.Time
	cites               []*message // the last K, or the heads
	received, delivered []bool
	parked              map[*message][]*message // by the dependency that they wait for
	// wanted and offered are SDS-R's outgoing and incoming repair request buffers.
	wanted, offered map[*message]mono.Time
	eligible        []*message
}

func newMember(m *model, phone int) *member {
	s, messages := m.plan.Scenario, m.plan.Channels[0].Messages()
	p := &member{
		model: m, phone: phone, link: m.plan.Link(phone),
		app: plan.NewApp(s.Seed, s.End()), recorder: judge.NewRecorder(s.Start(), s.End()),
		received: make([]bool, messages), delivered: make([]bool, messages),
		parked: map[*message][]*message{}, wanted: map[*message]mono.Time{}, offered: map[*message]mono.Time{},
	}
	p.app.Add(m.schedule.Slots(phone)...)
	for _, slot := range m.schedule.Slots(phone) {
		m.after(slot.At.Sub(0), p.sendDue)
	}
	p.syncWhenQuiet()
	return p
}

func (p *member) compose() *message {
	p.lamport = max(p.lamport+1, p.now.Sub(0).Milliseconds())
	return &message{author: p.phone, lamport: p.lamport, history: slices.Clone(p.cites)}
}

func (p *member) sendDue() {
	for send, ok := p.app.Due(p.now); ok; send, ok = p.app.Due(p.now) {
		msg := p.compose()
		msg.seq, msg.payload = send.Seq, send.Payload
		if hits := p.schedule.Hits; p.holed == nil && len(hits) > 0 && p.now >= hits[0].At {
			p.holed = msg
		}
		p.recorder.Sending(p.now, send)
		p.recorder.Sent(p.now, 0, send.Seq, 0)
		p.cited, p.mostCited = p.cited+len(msg.history), max(p.mostCited, len(msg.history))
		p.losses += p.broadcast(p, msg)
		p.received[msg.seq] = true
		p.release(msg)
	}
}

func (p *member) syncWhenQuiet() {
	quiet := p.between(syncLow, syncHigh)
	p.after(quiet, func() {
		if p.now.Sub(p.heard) >= quiet {
			p.broadcast(p, p.compose())
		}
		p.syncWhenQuiet()
	})
}

func (p *member) receive(msg *message) {
	p.heard = p.now
	delete(p.wanted, msg)
	delete(p.offered, msg)
	for _, request := range msg.requests {
		p.hearRequest(request)
	}
	if msg.payload != nil && p.received[msg.seq] {
		return
	}
	for _, dep := range msg.history {
		if _, known := p.wanted[dep]; !known && !p.received[dep.seq] {
			p.want(dep)
		}
	}
	if msg.payload != nil {
		p.received[msg.seq] = true
		p.release(msg)
		p.sendDue()
	}
}

// release delivers a message, and what waited for it, once all that it cites has reached the app.
func (p *member) release(msg *message) {
	for _, dep := range msg.history {
		if !p.delivered[dep.seq] {
			p.parked[dep] = append(p.parked[dep], msg)
			return
		}
	}
	p.delivered[msg.seq], p.lamport = true, max(p.lamport, msg.lamport)
	p.recorder.Got(p.now, 0, p.app.Got(p.now, 0, msg.payload))
	if p.lastK == 0 {
		p.cites = append(slices.DeleteFunc(p.cites, func(head *message) bool { return slices.Contains(msg.history, head) }), msg)
	} else {
		at, _ := slices.BinarySearchFunc(p.cites, msg, func(a, b *message) int {
			return cmp.Or(cmp.Compare(a.lamport, b.lamport), cmp.Compare(a.seq, b.seq))
		})
		p.cites = slices.Insert(p.cites, at, msg)
		p.cites = p.cites[max(len(p.cites)-p.lastK, 0):]
	}
	waiting := p.parked[msg]
	delete(p.parked, msg)
	for _, next := range waiting {
		p.release(next)
	}
}

func (p *member) want(msg *message) {
	if p.tMax == 0 {
		p.wanted[msg] = p.now
		p.after(askAfter, func() { p.ask(msg) })
		return
	}
	delay := p.between(p.tMin, p.tMax)
	p.wanted[msg] = p.now.Add(delay)
	p.after(delay, func() {
		if p.wanted[msg] == p.now {
			if p.eligible = append(p.eligible, msg); len(p.eligible) == 1 {
				p.after(0, p.request)
			}
		}
	})
}

func (p *member) ask(msg *message) {
	if p.received[msg.seq] {
		return
	}
	other := p.members[(p.phone+1+p.rng.IntN(len(p.members)-1))%len(p.members)]
	p.requests++
	p.transmit(p, other, nil, func() {
		if other.received[msg.seq] {
			p.copies++
			p.transmit(other, p, msg, func() { p.receive(msg) })
		}
	})
	p.after(askAgain, func() { p.ask(msg) })
}

// request broadcasts sync messages with the eligible requests at once, without waiting for a sweep.
// The specification does not say that a request is repeated. Here it is.
func (p *member) request() {
	for batch := range slices.Chunk(p.eligible, maxRequests) {
		sync := p.compose()
		sync.requests = batch
		p.requests += len(p.members) - 1
		p.broadcast(p, sync)
		for _, msg := range batch {
			p.want(msg)
		}
	}
	p.eligible = nil
}

func (p *member) hearRequest(msg *message) {
	if _, wanted := p.wanted[msg]; wanted {
		p.want(msg) // another member has asked, so back off again
	}
	groups := uint64(len(p.members)/groupSize + 1)
	group := func(phone int) uint64 { return hash(uint64(phone)<<32|uint64(msg.seq)) % groups }
	if _, offered := p.offered[msg]; offered || !p.delivered[msg.seq] || group(p.phone) != group(msg.author) {
		return
	}
	var delay time.Duration
	if p.phone != msg.author {
		delay = p.between(0, p.tMax)
	}
	p.offered[msg] = p.now.Add(delay)
	p.after(delay, func() {
		if p.offered[msg] == p.now {
			delete(p.offered, msg)
			p.copies += len(p.members) - 1
			p.broadcast(p, msg)
		}
	})
}
