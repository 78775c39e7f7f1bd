package handover

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/election"
	"kestrel.example/skein/internal/proto/member/throttle"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// handing is the state of the exchange with the carrier.
type handing struct {
	credit     frame.Credit
	answeredAt mono.Time
	// progressAt is when the wait for the oldest message began.
	progressAt mono.Time
	// abreastAt is when the member was last seen not to be catching up, or began to hand over.
	abreastAt mono.Time
	// heldAt is when it was last cut off.
	heldAt mono.Time
	// trip and held are those of the last Tick.
	held bool
	trip time.Duration
}

func (h *handing) timeout() time.Duration { return time.Duration(timeoutTrips * float64(h.trip)) }

// credited reports whether the carrier's last answer is recent enough to go by.
func (h *handing) credited(now mono.Time) bool {
	return now.Sub(h.answeredAt) < growthPeriod+2*h.credit.Wait
}

// hand resends what is due, and hands over new messages as far as the credit goes. A message that is too
// large to carry is published by its author, once the carrier has all before it.
func (q *Queue) hand(now mono.Time, v *View, front int, fx *Effects) {
	if q.trip = v.Trip; q.released == front {
		q.progressAt, q.abreastAt = now, now
	}
	window := firstWindow
	if q.credited(now) {
		window = q.credit.Window
	} else if q.entries[front].overdue {
		window = frame.FragmentLen / 2 // about one packet, since a crowd may have returned
	}
	if oldest := &q.entries[front]; oldest.state == sent && oldest.tries >= quietTries {
		window = 1 // as TCP does after a timeout, so that a jam is offered less
	}
	var due []*entry
	bytes, unanswered := 0, 0
	for i := front; i < len(q.entries); i++ {
		e := &q.entries[i]
		if e.state == published && i > front || e.state == alone {
			continue
		}
		if !carriable(e.bundle) {
			if unanswered == 0 && bytes < window {
				q.goAlone(now, v, i, fx)
			}
			break
		}
		v.Progress.Returning = v.Progress.Returning || e.overdue && e.state != published
		if bytes >= window || i >= q.released && !q.mayRelease(now, e, len(due)) {
			break
		}
		if q.released = max(q.released, i+1); e.state != published {
			bytes += len(e.bundle.Raw)
		}
		if e.state < queued {
			unanswered += len(e.bundle.Raw)
		}
		if e.state == saved || e.due <= now {
			due = append(due, e)
		} else {
			q.wakeAt(e.due)
		}
	}
	q.send(now, v, due, unanswered < spareWindow && !q.credit.Full && !v.Progress.Returning, fx)
}

// mayRelease holds a new message back while the uplink is busy, or the author is at its limit.
func (q *Queue) mayRelease(now mono.Time, e *entry, ahead int) bool {
	if wait := q.out.Wait(now, pace.Publish); wait > q.trip/2 || ahead >= maxPacked/2 {
		q.wakeAt(now.Add(max(wait/2, q.trip/4)))
		return false
	}
	if !q.limit.Take(now, throttle.Limit, len(e.bundle.Raw)) {
		q.wakeAt(q.limit.Refilled(now, throttle.Limit))
		return false
	}
	q.Handed++
	return true
}

// copies returns how many packets of a message go to each rank. A resend may be what shows a standby that the
// carrier is dead.
func copies(e *entry, v *View, spare bool) [frame.CrewSize]int {
	fewer := max(1, v.Copies-1)
	switch {
	case v.Jammed && e.tries < quietTries:
		return [...]int{1, 0, 0}
	case e.state == saved && spare && v.Members >= veryMany && v.Copies == frame.MaxCopies:
		return [...]int{mostCopies, v.Copies, 1}
	case e.state == saved && spare && v.Members >= manyMembers:
		return [...]int{max(1, v.Copies), fewer, fewer}
	case e.state == saved && spare && v.Copies < frame.MaxCopies: // the carrier loses nothing, or a second copy would queue on its downlink
		return [...]int{1, 1, 0}
	case e.state == saved && spare:
		return [...]int{v.Copies, fewer, 0}
	case e.state == saved || e.tries < 2 && !spare:
		return [...]int{fewer, 0, 0}
	case e.tries < 2 && v.Copies < frame.MaxCopies: // the carrier loses nothing, or has no room for more
		return [...]int{1, 0, 0}
	}
	return [...]int{2, 1, 1}
}

func (q *Queue) send(now mono.Time, v *View, due []*entry, spare bool, fx *Effects) {
	var messages []*wire.Bundle
	// A link to a member that has restarted takes a while to be found dead.
	doubtful := slices.ContainsFunc(due, func(e *entry) bool { return e.tries > 1 })
	for round := range mostCopies {
		for rank, route := range v.Crew {
			messages = messages[:0]
			for _, e := range due {
				if round < copies(e, v, spare)[rank] || route.Self && round == 0 {
					messages = append(messages, e.bundle)
				}
			}
			if doubtful {
				route = route.ByLetter()
			}
			if !route.Self {
				q.post(now, route, messages, q.terms(round, rank, v), v.Progress)
			} else if round == 0 {
				fx.Local = slices.Clone(messages)
			}
		}
	}
	for _, e := range due {
		if e.state == saved {
			e.state, e.tries = sent, 0
		} else if q.answeredAt > e.sentAt {
			e.tries = min(e.tries, 1) // others are answered, so this one was merely lost
		}
		e.sentAt, e.due = now, now.Add(q.timeout()*time.Duration(min(1<<(e.tries/2), longestResend))+q.out.Wait(now, pace.Publish))
		e.tries = min(e.tries+1, longestResend)
		fx.Unanswered = fx.Unanswered || e.tries == quietTries
		q.wakeAt(e.due)
	}
}

// terms says how one round of copies goes to a rank. The last waits a little, so that one short outage does not take all.
func (q *Queue) terms(round, rank int, v *View) pace.Terms {
	terms := pace.Terms{Class: pace.Spare, Life: 2 * q.timeout(), Apart: true}
	if round == 0 && rank == 0 {
		terms.Class = pace.Publish
	} else if round >= frame.MaxCopies-1 && round == copies(&entry{}, v, true)[rank]-1 {
		terms.Linger = q.trip / 3
	}
	return terms
}

// post queues one copy of each message, in packets that no other copy shares.
func (q *Queue) post(now mono.Time, to election.Route, messages []*wire.Bundle, terms pace.Terms, progress frame.Progress) {
	var buffer []byte
	for _, b := range messages {
		for index := range frame.Fragments(len(b.Raw)) {
			hand := frame.HandOf(b, index, progress)
			buffer, terms.Cargo = hand.Append(buffer[:0]), pace.Cargo{ID: b.ID, Bytes: len(hand.Data)}
			to.Send(now, q.out, terms, buffer)
			terms.Apart = false
		}
	}
}

func (q *Queue) find(prefix uint64) *entry {
	if at := slices.IndexFunc(q.entries[:q.released], func(e entry) bool { return e.bundle.ID.Prefix() == prefix }); at >= 0 {
		return &q.entries[at]
	}
	return nil
}

// Answer takes the carrier's answer. It reports whether the carrier has again said that it lacks ack.Dep,
// and that is no message of this queue.
func (q *Queue) Answer(now mono.Time, ack frame.Ack) (stillLacks bool) {
	e := q.find(ack.Prefix)
	if e == nil || e.state == alone {
		return false
	}
	if now.Sub(q.answeredAt) > quietTries*q.timeout() {
		q.resume(now)
	}
	q.credit, q.answeredAt = ack.Credit, now
	q.measure(now, q.backlog(), ack.Credit.Full)
	was := e.state
	e.state, e.tries, e.due = queued, 0, now.Add(min(q.timeout()+ack.Credit.Wait*3/2, longestPatience))
	switch ack.Outcome {
	case frame.Published:
		if e.state = published; was == published {
			e.due = now.Add(logWait)
		}
	case frame.Lacks:
		dep := q.find(ack.Dep.Prefix())
		switch {
		case dep == nil || dep.state == alone:
			e.state, stillLacks = lacking, was == lacking
		case now.Sub(dep.sentAt) > q.trip/2: // unless it was only overtaken, and its own answer follows
			dep.due = min(dep.due, now.Add(q.trip/4))
		}
	case frame.Queued, frame.Refused:
	}
	q.Wake(now)
	return stillLacks
}

// noteHeld keeps the time for which the member was cut off from counting against the crew. Otherwise it would give
// the crew up on its return, before the first answer, and publish its whole backlog alone.
func (q *Queue) noteHeld(now mono.Time, held bool) {
	if held || q.held {
		q.progressAt = now
	}
	if held && !q.held {
		q.heldAt = now
	}
	if q.held && !held {
		q.resume(now)
	}
	q.held = held
}

// resume ends the backoff of all unanswered messages, since the carrier or the network is back.
func (q *Queue) resume(now mono.Time) {
	for i := range q.released {
		if e := &q.entries[i]; e.state == sent {
			e.tries, e.due = min(e.tries, 1), min(e.due, max(now, e.sentAt.Add(q.timeout())))
		}
	}
}

// Returned notes which of this member's messages a bundle holds. They take no more credit, even if it is parked.
func (q *Queue) Returned(now mono.Time, b *wire.Bundle) {
	for i := range q.released {
		if e := &q.entries[i]; e.state < published && b.Find(e.bundle.ID) != nil {
			e.state, e.tries, e.due = published, 0, now.Add(logWait)
			q.Wake(now)
		}
	}
}

// CarrierChanged hands over again all that the log lacks. The new carrier, as a standby, may have missed it, and what
// the old one published may be in a bundle that can never be delivered.
func (q *Queue) CarrierChanged(now mono.Time) {
	for i := range q.released {
		if e := &q.entries[i]; e.state != alone {
			e.state = saved
		}
	}
	q.answeredAt, q.credit = mono.LongAgo, frame.Credit{}
	q.Wake(now)
}

// givesUp reports whether the oldest message has waited as long as this crew deserves.
func (q *Queue) givesUp(now mono.Time, v *View, oldest *entry, fx *Effects) bool {
	patience := max(leastPatience, silentTimeouts*q.timeout())
	answers := now.Sub(q.answeredAt) < patience+2*q.credit.Wait
	// A member that is catching up cannot tell from its log, and goes by the carrier's answers alone.
	if !v.Behind {
		q.abreastAt = now
	} else if now.Sub(q.abreastAt) < catchUpPatience && (oldest.state == published || now.Sub(q.answeredAt) < longestPatience) {
		q.progressAt = now
	}
	switch {
	case oldest.state == lacking && answers || oldest.state == published:
		patience = min(4*(patience+q.credit.Wait), longestPatience)
	case answers:
		patience = min(max(patience, patience/2+3*q.credit.Wait), longestPatience)
	}
	if at := q.progressAt.Add(patience); now < at {
		q.wakeAt(at)
		return false
	}
	fx.Failed, fx.Silent = true, oldest.state == sent && now.Sub(q.answeredAt) >= patience || oldest.state == published || now.Sub(q.progressAt) >= longestPatience/4
	return true
}
