package push

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

const (
	// sweepGap is the least time between two pushes to a channel's subscribers. Messages in between share the next.
	sweepGap = 2 * time.Second
	// watcherWait is how long a subscriber that is on a visit has to show that it needs no push.
	watcherWait = 500 * time.Millisecond
)

// Entry is a message in the keeper's log.
type Entry struct {
	Index   uint64
	Message *wire.Message
	Arrived time.Time
	// Repeat is true if an earlier entry has the same post.
	Repeat bool
}

// notice is a message that is being pushed.
type notice struct {
	Entry
	text []byte
}

// debt is what one subscriber is owed, as places in the log. It ends when the message is read, pushed and then heeded,
// or pushed with all its reminders.
type debt struct {
	// It is owed the entries after from, and those that have arrived since a time in Unix milliseconds.
	from  uint64
	since int64
	// A push has begun up to posted, and none is needed up to served. Up to heeded, no reminder is.
	posted, served, heeded uint64
	// At its last look the log ended at looked, and a push had begun up to sought. It is known to have the log up to fetched.
	looked, sought, fetched uint64
	// queued is true while a push to it waits or is on its way. It was last owed one anew at owedAt.
	queued bool
	owedAt mono.Time
	backoff
	// reminders counts those since its last visit. The next falls due at remindAt, and it is then overdue until that is sent.
	reminders int
	remindAt  mono.Time
	overdue   bool
}

// owing reports whether a push or a reminder may yet follow.
func (d *debt) owing() bool { return d.queued || d.heeded < d.served }

// settle ends the debt up to an end of the log.
func (d *debt) settle(end uint64) { d.served, d.heeded = max(d.served, end), max(d.heeded, end) }

// newsAfter returns the first of some notices that is for a subscriber which needs none up to an end, or nil.
func (row *subscriber) newsAfter(end uint64, notices []notice) *notice {
	for i, n := range notices {
		if row.loud() && n.Message.Author != row.Device && n.Index > end && (n.Index > row.from || n.Arrived.UnixMilli() >= row.since) {
			return &notices[i]
		}
	}
	return nil
}

type sweeping struct {
	// notices holds the newest message up to the end noticed, and for its author's sake the newest by another.
	notices []notice
	noticed uint64
	sweptAt mono.Time
	// Pushes wait in a lane's queue, for watcherWait among the deferred, or among the failed. Pending counts those, and the ones on their way.
	queues   [laneCount][]*subscriber
	deferred []*subscriber
	pending  int
	// partial is true if the last sweep has left out a device that the keeper does not know. A sibling then pushes too.
	partial bool
	// inLine is true while it waits for its turn in that lane of the sender.
	inLine [laneCount]bool
}

// gather returns the notices for the news between two ends of the log, which take the place of the present ones.
func (p *Pusher) gather(now mono.Time, after, upTo uint64) (news []notice) {
	adds := func(m *wire.Message) bool {
		return len(news) == 0 || len(news) == 1 && news[0].Message.Author != m.Author
	}
	for _, e := range p.channel.Newest(after, upTo) {
		if age := p.ageOf(now, e); age < stale && adds(e.Message) {
			e.Arrived = p.channel.Wall().Add(-age)
			news = append(news, notice{e, textOf(p.channel.ID(), e.Message)})
		}
	}
	for _, old := range p.notices {
		if len(news) > 0 && adds(old.Message) {
			news = append(news, old)
		}
	}
	return news
}

// enqueue has what a subscriber is owed looked at, by way of a list unless it waits already.
func (p *Pusher) enqueue(now mono.Time, row *subscriber, list *[]*subscriber) {
	if row.owedAt = now; row.queued {
		row.retryAt = max(now, row.notBefore)
		p.retriesAt = min(p.retriesAt, row.retryAt)
		return
	}
	row.queued, p.pending, *list = true, p.pending+1, append(*list, row)
}

// catchUp pushes to a target that the siblings may have had while this keeper passed over news. Unless posts is true,
// it leaves that to a sibling, and only watches.
func (p *Pusher) catchUp(now mono.Time, row *subscriber, posts bool) {
	end := min(p.covered, p.channel.End())
	if end == 0 || p.channel.Wall().Add(-p.age(now, end)).UnixMilli() < row.since {
		return
	}
	if !posts {
		p.watchUntil = now.Add(watchFor)
		return
	}
	if p.noticed < end {
		p.notices, p.noticed = p.gather(now, 0, end), end
	}
	p.enqueue(now, row, &p.queues[mainLane])
}

// sweep has the news between two ends of the log pushed to all subscribers.
func (p *Pusher) sweep(now mono.Time, after, upTo uint64) {
	news := p.gather(now, after, upTo)
	if len(news) == 0 {
		if p.age(now, upTo) >= stale {
			p.expired, p.named = upTo, nil
		}
		return
	}
	p.notices, p.noticed, p.sweptAt, p.reached, p.partial, p.standbyUntil = news, upTo, now, false, false, 0
	p.named = nil
	for _, n := range news {
		p.named = append(p.named, n.Message.ID)
	}
	p.table.expire(p.channel.Wall())
	for _, row := range p.table.rows {
		if !row.owing() {
			row.settle(after)
		}
		switch {
		case !row.loud():
		case row.present != nil && row.present():
			p.enqueue(now, row, &p.deferred)
		default:
			row.present = nil
			p.enqueue(now, row, &p.queues[mainLane])
		}
	}
}

func (p *Pusher) tickSweep(now mono.Time) {
	p.takeOver(now)
	p.remind(now)
	if at := p.sweptAt.Add(watcherWait); now >= at {
		p.queues[mainLane], p.deferred = append(p.queues[mainLane], p.deferred...), nil
	} else if len(p.deferred) > 0 {
		p.tickBy(at)
	}
	p.retry(now)
	for id := range laneCount {
		if len(p.queues[id]) > 0 && !p.inLine[id] && !p.barred(now) {
			p.inLine[id], p.sender.lanes[id].line = true, append(p.sender.lanes[id].line, p)
		}
		if p.inLine[id] {
			p.tickBy(p.sender.pump(now, id))
		}
	}
	p.rest()
}

// rest forgets what no push or reminder needs any more.
func (p *Pusher) rest() {
	if p.pending > 0 {
		return
	}
	if p.queues, p.outAt = [laneCount][]*subscriber{}, mono.Never; len(p.awaited) == 0 {
		p.notices, p.noticed = nil, 0
	}
}

// owed returns what a subscriber is to be told of, or nil.
func (p *Pusher) owed(now mono.Time, row *subscriber) *notice {
	if slices.ContainsFunc(p.notices, func(n notice) bool { return !p.channel.Shows(policy.HeaderOf(n.Message)) }) {
		p.notices = nil
		p.notices = p.gather(now, 0, min(p.noticed, p.channel.End()))
	}
	switch {
	case !p.channel.Serves(row.Device):
		return nil
	case row.overdue:
		return row.newsAfter(min(row.served, row.heeded), p.notices)
	}
	return row.newsAfter(row.served, p.notices)
}

// finish ends a subscriber's turn. One that has further alerts gets in line again.
func (p *Pusher) finish(row *subscriber) {
	if len(row.alerts) > 0 {
		row.overdue, row.backoff, p.queues[mainLane] = false, backoff{}, append(p.queues[mainLane], row)
		return
	}
	row.queued, row.overdue, row.backoff, p.pending = false, false, backoff{}, p.pending-1
	p.rest()
}

// postNext begins the push at the front of a lane's queue, and reports whether one was owed.
func (p *Pusher) postNext(now mono.Time, id laneID) bool {
	row := p.queues[id][0]
	p.queues[id] = p.queues[id][1:]
	p.settleRead(row)
	n := p.owed(now, row)
	if n == nil && len(row.alerts) > 0 {
		return p.postAlert(now, id, row)
	}
	if n == nil {
		p.partial = p.partial || row.loud() && !p.channel.Knows(row.Device)
		p.finish(row)
		return false
	}
	if p.holdsBack(now, row, n) {
		return false
	}
	to, push := row.word, Push{Target: row.target, Channel: p.channel.ID(), ID: n.Message.ID, Text: n.text, First: row.heeded >= row.served && row.reminders == 0}
	row.posted = max(n.Index, row.served)
	p.sender.post(now, id, push, func(now mono.Time, result Result) { p.conclude(now, row, to, result) })
	return true
}

// conclude takes the result of a push to what a row then was.
func (p *Pusher) conclude(now mono.Time, row *subscriber, to word, result Result) {
	moved := !row.target.equal(to.target)
	switch {
	case result.Outcome == Sent && !moved:
		row.served, row.overdue, row.backoff = max(row.served, row.posted), false, backoff{}
		p.reached, p.outAt = true, mono.Never
		p.await(now, row)
	case result.Outcome == Gone && row.Serial == to.Serial:
		p.end(now, row)
		p.save()
	case now.Sub(row.owedAt) >= retryFor:
		row.settle(max(row.served, row.posted))
	default:
		row.posted, row.heeded = row.served, min(row.heeded, row.served)
	}
	switch p.wake(now); {
	case p.owed(now, row) == nil:
		p.finish(row)
	case result.Outcome == Sent || moved:
		p.queues[mainLane] = append(p.queues[mainLane], row)
	default:
		p.putOff(now, row, result)
	}
}

// Close ends the pushes and the calls of a channel that the keeper no longer has.
func (p *Pusher) Close() {
	if p.idle {
		return
	}
	p.deferred, p.failed, p.notices = nil, nil, nil
	if p.inquiry != nil {
		p.inquiry.cancel()
	}
	for id := range laneCount {
		l := &p.sender.lanes[id]
		p.queues[id], l.line = nil, slices.DeleteFunc(l.line, func(other *Pusher) bool { return other == p })
	}
	for _, s := range p.siblings {
		if s.cancel != nil {
			s.cancel()
		}
	}
}
