package push

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// sweepGap is the least time between two pushes to a channel's subscribers. Messages in between share the next.
	sweepGap = 2 * time.Second
	// watcherWait is how long a subscriber that is on a visit has to show that it needs no push.
	watcherWait = 500 * time.Millisecond
	// After a failure, a channel's pushes pause for firstPause, and then ever longer. One is given up after maxTries: some hours.
	firstPause, longestPause, maxTries = 250 * time.Millisecond, 5 * time.Minute, 50
	// A push service may lose a push. So one that brings no visit is repeated after remindAfter, up to maxReminders times between two visits.
	remindAfter, maxReminders = 20 * time.Second, 5
	// standbyCheck is how often the other keepers look meanwhile whether that falls to them.
	standbyCheck = 2 * time.Second
	// stale is the age from which a message is not pushed, as after all three keepers have been down.
	stale = time.Hour
)

// Entry is a message in the keeper's log.
type Entry struct {
	Index   uint64
	Message *wire.Message
	Arrived time.Time
}

// notice is a message that is being pushed.
type notice struct {
	Entry
	text []byte
}

type reminder struct {
	row *subscriber
	of  *notice
	at  mono.Time
}

type sweeping struct {
	// notices holds the newest message, and for its author's sake the newest by another.
	notices []notice
	sweptAt mono.Time
	// Pushes wait in the queue, or for watcherWait among the deferred. Pending counts those, and the ones on their way.
	queue, deferred []*subscriber
	pending         int
	// partial is true if the last sweep has left out a device that the keeper does not know. A sibling then pushes too.
	partial bool
	// awaited holds the pushes that may have to be repeated, oldest first.
	awaited []reminder
	// Until standbyUntil, a sibling may owe reminders of the log after standbyAfter.
	standbyAfter uint64
	standbyUntil mono.Time
	// inLine is true while it waits for its turn at the sender.
	inLine   bool
	pause    time.Duration
	resumeAt mono.Time
}

// gather returns the notices for the news between two ends of the log, which take the place of the present ones.
func (p *Pusher) gather(after, upTo uint64) (news []notice) {
	adds := func(m *wire.Message) bool {
		return len(news) == 0 || len(news) == 1 && news[0].Message.Author != m.Author
	}
	for _, e := range p.channel.Newest(after, upTo) {
		if p.channel.Wall().Sub(e.Arrived) < stale && adds(e.Message) {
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

// catchUp pushes to a target that the siblings may have had while this keeper passed over news.
func (p *Pusher) catchUp(row *subscriber) {
	if _, acts := p.channel.Seat(); !acts || row.queued || p.covered == 0 {
		return
	}
	if len(p.notices) == 0 {
		p.notices = p.gather(0, min(p.covered, p.channel.End()))
	}
	row.queued, row.tries, p.pending, p.queue = true, 0, p.pending+1, append(p.queue, row)
}

// sweep has the news between two ends of the log pushed to all subscribers.
func (p *Pusher) sweep(now mono.Time, after, upTo uint64) {
	news := p.gather(after, upTo)
	if len(news) == 0 {
		return
	}
	p.notices, p.sweptAt, p.resumeAt, p.partial, p.standbyUntil = news, now, now, false, 0
	p.table.expire(p.channel.Wall())
	for _, row := range p.table.rows {
		if row.queued || row.Endpoint == "" {
			continue
		}
		if row.queued, row.tries, p.pending = true, 0, p.pending+1; row.present != nil && row.present() {
			p.deferred = append(p.deferred, row)
		} else {
			p.queue, row.present = append(p.queue, row), nil
		}
	}
}

// Watches says that a device has all of the log, and waits for more for as long as present is true.
func (p *Pusher) Watches(device wire.Key, present func() bool) {
	if row := p.table.byDevice[device]; row != nil {
		row.served, row.present, row.unheeded = p.channel.End(), present, nil
	}
}

// Looks says that a device has come for the news.
func (p *Pusher) Looks(device wire.Key) {
	if row := p.table.byDevice[device]; row != nil {
		row.unheeded, row.reminders, row.looked = nil, 0, p.channel.End()
	}
}

func (p *Pusher) remind(now mono.Time) {
	for ; len(p.awaited) > 0; p.awaited = p.awaited[1:] {
		r := p.awaited[0]
		if now < r.at {
			p.tickBy(r.at)
			return
		}
		if row := r.row; row.unheeded == r.of && !row.queued {
			row.queued, row.reminding, row.reminders = true, true, row.reminders+1
			p.queue, p.pending = append(p.queue, row), p.pending+1
		}
	}
	p.awaited = nil
}

// standBy notes that a sibling has pushed the log from some end on. Its reminders would be lost with it.
func (p *Pusher) standBy(now mono.Time, after uint64) {
	if _, acts := p.channel.Seat(); acts {
		return
	}
	if now >= p.standbyUntil {
		p.standbyAfter = after
	}
	p.standbyUntil = now.Add(maxReminders * remindAfter)
}

// takeOver pushes that again to those who have not come for it, if this keeper now acts.
func (p *Pusher) takeOver(now mono.Time) {
	if now >= p.standbyUntil {
		return
	}
	if _, acts := p.channel.Seat(); !acts || p.covered < p.channel.End() || !p.channel.Informed() {
		p.tickBy(now.Add(standbyCheck))
		return
	}
	for _, row := range p.table.rows {
		row.served = max(row.served, row.looked)
	}
	p.standbyUntil = 0
	p.sweep(now, p.standbyAfter, p.covered)
}

func (p *Pusher) tickSweep(now mono.Time) {
	p.takeOver(now)
	p.remind(now)
	if at := p.sweptAt.Add(watcherWait); now >= at {
		p.queue, p.deferred = append(p.queue, p.deferred...), nil
	} else if len(p.deferred) > 0 {
		p.tickBy(at)
	}
	if len(p.queue) > 0 && now < p.resumeAt {
		p.tickBy(p.resumeAt)
	} else if len(p.queue) > 0 && !p.inLine && !p.barred(now) {
		p.inLine, p.sender.line = true, append(p.sender.line, p)
	}
	if p.inLine {
		p.tickBy(p.sender.pump(now))
	}
}

// owed returns what a subscriber is to be told of, or nil.
func (p *Pusher) owed(row *subscriber) *notice {
	if slices.ContainsFunc(p.notices, func(n notice) bool { return !p.channel.Shows(n.Message) }) {
		p.notices = nil
		p.notices = p.gather(0, min(p.covered, p.channel.End()))
	}
	at := slices.IndexFunc(p.notices, func(n notice) bool {
		return n.Message.Author != row.Device && n.Index > row.served && n.Arrived.UnixMilli() >= row.since
	})
	switch {
	case row.Endpoint == "" || !p.channel.Serves(row.Device):
	case at >= 0:
		return &p.notices[at]
	case row.reminding && row.unheeded != nil && p.channel.Shows(row.unheeded.Message):
		return row.unheeded
	}
	return nil
}

func (p *Pusher) finish(row *subscriber) {
	if row.queued, row.reminding, p.pending = false, false, p.pending-1; p.pending == 0 {
		p.notices, p.queue, p.pause = nil, nil, 0
	}
}

// postNext begins the push at the front of the queue, and reports whether one was owed.
func (p *Pusher) postNext() bool {
	row, s := p.queue[0], p.sender
	p.queue = p.queue[1:]
	n := p.owed(row)
	if n == nil {
		p.partial = p.partial || row.Endpoint != "" && !p.channel.Knows(row.Device)
		p.finish(row)
		return false
	}
	push, index, serial := Push{row.Target, p.channel.ID(), n.Message.ID, n.text}, n.Index, row.Serial
	var result Result
	s.posts, row.unheeded = s.posts+1, n
	s.jobs.Start(offload.Job{Waits: true, Run: func() { result = s.gateway.Post(push) }, Done: func(now mono.Time) {
		s.posts--
		s.count(now, result)
		switch outcome := result.Outcome; {
		case outcome != Sent && outcome != Gone && row.tries < maxTries:
			if row.tries++; now >= p.resumeAt {
				p.pause = min(max(firstPause, 2*p.pause), longestPause)
				p.resumeAt = now.Add(p.pause)
			}
		case outcome == Gone && row.Serial == serial:
			p.take(now, Subscription{Device: row.Device, Serial: serial + 1}, 0)
			p.save()
		case outcome != Gone:
			row.served, p.pause = max(row.served, index), p.pause/2
			if row.reminding = false; row.reminders < maxReminders && outcome == Sent {
				p.awaited = append(p.awaited, reminder{row, n, now.Add(remindAfter)})
				p.wake(now)
			}
		}
		if p.owed(row) == nil {
			p.finish(row)
		} else {
			p.queue = append(p.queue, row)
			p.wake(now)
		}
		if s.pump(now); len(s.line) > 0 {
			s.line[0].wake(now)
		}
	}})
	return true
}

// Close ends the pushes and the calls of a channel that the keeper no longer has.
func (p *Pusher) Close() {
	p.queue, p.deferred, p.notices = nil, nil, nil
	p.sender.line = slices.DeleteFunc(p.sender.line, func(other *Pusher) bool { return other == p })
	for _, s := range p.siblings {
		if s.cancel != nil {
			s.cancel()
		}
	}
}
