package push

import (
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/mention"
	"kestrel.example/skein/internal/format/wire"
)

// A keeper asks both siblings about its open alerts, in batches. The one that acts takes an alert on once a sibling has the message
// too. The others take it on if nobody works on it.
//
//	4 | for each alert: ID | tag[8] | unit[4]      answer: 4 | for each: progress | the message's age in ms
//
// A keeper that knows no mentions answers with a stage, which is under 4. It counts as one that pushes none.
const askAlerts = 4

const (
	// inquirySize is how many alerts one question holds.
	inquirySize = 256
	// Once one sibling has answered, the other has secondWait to do so.
	secondWait = 250 * time.Millisecond
)

// progress is what a keeper says of an alert. A higher one tells the asker more.
type progress byte

const (
	noMessage progress = iota
	// notPushing means that it has the message, and is not pushing it or cannot reach the gateway.
	notPushing
	// notOwed means that the message is older than the subscription.
	notOwed
	underWay
	// posted means that the gateway has taken the push, and finished that no reminder is owed either.
	posted
	finished
)

// inquiring is a keeper's asking about alerts.
type inquiring struct {
	// unasked holds the alerts to ask about at once. The others wait for their time: briefly if this keeper is about to push them,
	// and long if only a sibling's reminders are left.
	unasked             []*alert
	soon, later, rarely []appointment
	inquiry             *inquiry
}

type appointment struct {
	*alert
	at mono.Time
}

// inquiry is one question to both siblings.
type inquiry struct {
	alerts []*alert
	// best holds the highest progress that a sibling has named for each.
	best    []progress
	cancels [fleet.Seats]func()
	// answers counts the siblings that have answered or refused. It ends when both have, or at endsAt.
	answers int
	endsAt  mono.Time
}

func (q *inquiry) cancel() {
	for _, cancel := range q.cancels {
		if cancel != nil {
			cancel()
		}
	}
}

func (p *Pusher) tickInquiry(now mono.Time) {
	if q := p.inquiry; q != nil {
		if q.answers < fleet.Seats-1 && now < q.endsAt {
			p.tickBy(q.endsAt)
			return
		}
		q.cancel()
		p.inquiry = nil
		for i, a := range q.alerts {
			p.decideAlert(now, a, q.best[i], q.answers > 0)
		}
	}
	p.soon, p.later, p.rarely = p.callDue(now, p.soon), p.callDue(now, p.later), p.callDue(now, p.rarely)
	if own, _ := p.channel.Seat(); own >= 0 {
		p.inquire(now, own)
	}
}

// callDue moves the alerts whose time has come among the unasked, and returns the others.
func (p *Pusher) callDue(now mono.Time, line []appointment) []appointment {
	for ; len(line) > 0; line = line[1:] {
		if now < line[0].at {
			p.tickBy(line[0].at)
			return line
		}
		p.unasked = append(p.unasked, line[0].alert)
	}
	return nil
}

func (p *Pusher) inquire(now mono.Time, own int) {
	q, question := &inquiry{endsAt: now.Add(stepIn)}, []byte{askAlerts}
	for ; len(p.unasked) > 0 && len(q.alerts) < inquirySize; p.unasked = p.unasked[1:] {
		if a := p.unasked[0]; p.stillOwed(now, a) {
			q.alerts, question = append(q.alerts, a), binary.BigEndian.AppendUint64(wire.AppendID(question, a.id), uint64(a.tag))
			question = binary.BigEndian.AppendUint32(question, uint32(a.row.Unit))
		}
	}
	if len(q.alerts) == 0 {
		p.unasked = nil
		return
	}
	q.best, p.inquiry = make([]progress, len(q.alerts)), q
	p.tickBy(q.endsAt)
	for seat := range fleet.Seats {
		if seat != own {
			q.cancels[seat] = p.channel.Ask(now, seat, question, func(now mono.Time, answer []byte) {
				q.cancels[seat] = nil
				q.take(now, answer)
				p.wake(now)
			})
		}
	}
}

func (q *inquiry) take(now mono.Time, answer []byte) {
	q.answers, q.endsAt = q.answers+1, min(q.endsAt, now.Add(secondWait))
	r := wire.NewReader(answer)
	if r.Byte() != askAlerts {
		return
	}
	for i, a := range q.alerts {
		said, age := progress(r.Count(int(finished))), time.Duration(r.Count(int(stale.Milliseconds())))*time.Millisecond
		if r.Err() != nil {
			return
		}
		// To a keeper that has lost its disk, all history looks like news.
		q.best[i], a.keptAt = max(q.best[i], said), min(a.keptAt, now.Add(-age))
	}
}

// stillOwed closes an alert that needs no push any more, and reports whether it is open.
func (p *Pusher) stillOwed(now mono.Time, a *alert) bool {
	p.settleRead(a.row)
	switch row := a.row; {
	case !a.open():
	case !row.wantsPushes() || now.Sub(a.keptAt) >= stale || a.keptAt < row.mentionsSince:
		a.state = alertDropped
	case (a.state == alertSent || a.announced) && max(row.fetched, row.heeded) >= a.index:
		a.state = alertDone
	}
	return a.open()
}

// decideAlert takes what the siblings have said of an alert, if any has answered.
func (p *Pusher) decideAlert(now mono.Time, a *alert, said progress, heard bool) {
	if !a.asked && heard { // the wait for a sibling's push begins only now
		a.asked, a.since = true, now
	}
	a.kept, a.announced = a.kept || said >= notPushing, a.announced || said >= posted
	switch {
	case !p.stillOwed(now, a):
		return
	case said == finished:
		a.state = alertDone
		return
	// The sibling may have seen only a renewal of the subscription, so its word does not count against what this keeper has seen.
	case said == notOwed && p.keptBefore(now, a.mentionMessage, int64(a.row.firstSerial)):
		a.state, a.predates = alertDropped, true
		return
	case a.state != alertWaiting:
	case said >= underWay:
		a.since = now
	case heard && p.mayTakeOn(now, a):
		p.queueAlert(now, a)
	}
	switch _, acts := p.channel.Seat(); {
	case a.state == alertSent: // its own reminders see to the rest
	case said == posted:
		p.rarely = append(p.rarely, appointment{a, now.Add(stepIn)})
	case acts && a.state == alertWaiting && !a.kept && now.Sub(a.since) < keptWait:
		p.soon = append(p.soon, appointment{a, now.Add(eagerly)})
	default:
		p.later = append(p.later, appointment{a, now.Add(calmly)})
	}
}

func (p *Pusher) mayTakeOn(now mono.Time, a *alert) bool {
	own, acts := p.channel.Seat()
	patience := keptWait + time.Duration(own)*stepIn
	if acts && a.kept {
		patience = 0
	} else if acts {
		patience = keptWait
	}
	hasTable := p.informed || now.Sub(p.startedAt) >= aloneWait
	return now.Sub(a.since) >= patience && hasTable && p.channel.Informed() && p.channel.Knows(a.row.Device) && !p.awaitsKnown(now, a)
}

// answerAlerts answers a sibling's question.
func (p *Pusher) answerAlerts(now mono.Time, r *wire.Reader) []byte {
	answer := []byte{askAlerts}
	for i := 0; i < inquirySize && r.Len() > 0; i++ {
		var unit [4]byte
		id, tag := r.ID(), mention.Tag(r.Uint64())
		r.Fill(unit[:])
		said, age := p.progressOf(now, id, tag, fleet.Unit(binary.BigEndian.Uint32(unit[:])))
		answer = binary.AppendUvarint(append(answer, byte(said)), uint64(min(age, stale).Milliseconds()))
	}
	return answer
}

func (p *Pusher) progressOf(now mono.Time, id wire.ID, tag mention.Tag, unit fleet.Unit) (progress, time.Duration) {
	m := p.byID[id]
	if m == nil {
		index := p.channel.Index(id)
		if index == 0 {
			return noMessage, 0
		}
		entries, _ := p.channel.Entries(index-1, index) // one that cannot be read has no age
		if len(entries) == 0 {
			return notPushing, 0
		}
		age := p.ageOf(now, entries[0])
		return p.progressOfForgotten(now, entries[0], age, tag, unit), age
	}
	said := notPushing
	if slices.ContainsFunc(p.listeners[tag], func(row *subscriber) bool {
		return row.Unit == unit && row.listens() && m.keptAt < row.mentionsSince
	}) {
		said = notOwed
	}
	for _, a := range m.alerts {
		if a.tag == tag && a.row.Unit == unit {
			said = max(said, p.progressWith(now, a))
		}
	}
	return said, now.Sub(m.keptAt)
}

// progressOfForgotten speaks of an entry that is not in memory. Without it, a sibling that restarts in a busy channel would repeat
// each push for which this keeper has had no room.
func (p *Pusher) progressOfForgotten(now mono.Time, e Entry, age time.Duration, tag mention.Tag, unit fleet.Unit) progress {
	for _, row := range p.listeners[tag] {
		switch {
		case row.Unit != unit || !row.listens():
		case now.Add(-age) < row.mentionsSince:
			return notOwed
		case row.provenAfter < e.Index && e.Index <= p.scanned && !e.Repeat:
			return finished
		}
	}
	return notPushing
}

func (p *Pusher) progressWith(now mono.Time, a *alert) progress {
	p.stillOwed(now, a)
	switch {
	case a.state == alertDone:
		return finished
	case a.state == alertSent:
		return posted
	case a.state == alertQueued && !a.row.stuck(now) && p.channel.Informed():
		return underWay
	case a.state == alertDropped && a.predates:
		return notOwed
	}
	return notPushing
}

// resumingMentions reports whether a keeper that has just started has yet to ask which of its log's mentions were pushed.
func (p *Pusher) resumingMentions() bool {
	old := func(a *alert) bool { return !a.asked && a.index <= p.startEnd }
	return p.listeners != nil && (p.scanned < min(p.startEnd, p.channel.End()) || slices.ContainsFunc(p.unasked, old) ||
		p.inquiry != nil && slices.ContainsFunc(p.inquiry.alerts, old))
}
