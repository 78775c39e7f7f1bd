package push

import (
	"cmp"
	"encoding/binary"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// A push service may lose a push. So one that brings no visit is repeated after remindAfter, up to maxReminders times between two visits.
	remindAfter, maxReminders = 20 * time.Second, 5
	// remindFor is for how long after a message that goes on.
	remindFor = maxReminders * remindAfter
	// maxRead is how many heads of a report are kept.
	maxRead = 64
	// standbyCheck is how often the other keepers look meanwhile whether that falls to them.
	standbyCheck = 2 * time.Second
)

type reminder struct {
	row *subscriber
	at  mono.Time
}

type reminding struct {
	// awaited holds the pushes that may have to be repeated, oldest first.
	awaited []reminder
	// Until standbyUntil, reminders of the log after standbyAfter may be owed that this keeper has not planned.
	standbyAfter uint64
	standbyUntil mono.Time
}

// Step is a set of things that a client has done.
type Step uint8

const (
	// Looked means that it has come for the news, and Fetched that it has all that its last look was shown.
	Looked Step = 1 << iota
	Fetched
)

// Visits takes a device's steps, and any heads up to which its app has read. One that has no row of its own may have subscribed before it knew of marks.
func (p *Pusher) Visits(device wire.Key, unit fleet.Unit, step Step, read []wire.ID) {
	unmarked := p.table.find(device, 0)
	if unmarked != nil {
		unmarked.spokenFor = unit != 0
	}
	row := cmp.Or(p.table.find(device, unit), unmarked)
	if row == nil {
		return
	}
	if step&Looked != 0 {
		row.looked, row.sought = p.channel.End(), row.posted
	}
	if step&Fetched != 0 {
		row.heeded, row.fetched, row.reminders = max(row.heeded, min(row.sought, row.posted)), row.looked, 0
	}
	if len(read) > 0 {
		row.read = read[max(0, len(read)-maxRead):]
		p.settleRead(row)
	}
}

// settleRead ends a subscriber's debt if its app has read all of the log. A phone with links may report that before this keeper has the message.
func (p *Pusher) settleRead(row *subscriber) {
	if len(row.read) == 0 {
		return
	}
	if p.hasAll(row.read) {
		row.settle(p.channel.End())
	}
	if p.hasHeads(row.read) {
		row.read = nil
	}
}

// Watches says that some device of a key has all of the log, and waits for more for as long as present is true.
// One that knows no marks reports no reading, so it is taken to have read that.
func (p *Pusher) Watches(device wire.Key, present func() bool) {
	for _, row := range p.table.byKey[device] {
		if row.present = present; row.Unit == 0 && !row.spokenFor {
			row.settle(p.channel.End())
		}
	}
}

// await follows a push that the gateway has taken.
func (p *Pusher) await(now mono.Time, row *subscriber) {
	if row.reminders >= maxReminders {
		row.settle(row.served)
		return
	}
	row.remindAt = now.Add(remindAfter)
	p.awaited = append(p.awaited, reminder{row, row.remindAt})
}

func (p *Pusher) remind(now mono.Time) {
	for ; len(p.awaited) > 0; p.awaited = p.awaited[1:] {
		r := p.awaited[0]
		if now < r.at {
			p.tickBy(r.at)
			return
		}
		if row := r.row; row.remindAt == r.at && row.heeded < row.served {
			row.overdue, row.reminders = true, row.reminders+1
			p.enqueue(now, row, &p.queues[mainLane])
		}
	}
	p.awaited = nil
}

// standBy notes that the log from some end on has been pushed by a keeper whose reminders may be lost with it.
func (p *Pusher) standBy(now mono.Time, after uint64) {
	if now >= p.standbyUntil {
		p.standbyAfter = after
	}
	p.standbyUntil = now.Add(remindFor)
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
		row.settle(row.fetched)
	}
	p.standbyUntil = 0
	p.sweep(now, p.standbyAfter, p.covered)
}

// unheeded tells a sibling which subscribers have yet to come for their pushes.
func (p *Pusher) unheeded(now mono.Time) []byte {
	var pushed []notice
	if now < p.standbyUntil {
		pushed = p.gather(now, p.standbyAfter, min(p.covered, p.channel.End()))
	}
	answer := []byte{listed}
	for _, row := range p.table.rows {
		if row.heeded < row.served || row.newsAfter(max(row.fetched, row.heeded), pushed) != nil {
			answer = binary.BigEndian.AppendUint64(answer, row.hash)
		}
	}
	if len(answer) > rowBytes {
		return []byte{tooMany}
	}
	return answer
}

// The first byte of that answer.
const listed, tooMany = 0, 1

// askUnheeded stands by for pushes from before this keeper's start, which has made it forget who has come.
func (p *Pusher) askUnheeded(now mono.Time, seat int, end uint64) {
	p.ask(now, seat, []byte{askUnheeded}, func(now mono.Time, r *wire.Reader) {
		all, owed := r.Byte() == tooMany, map[uint64]bool{}
		for r.Len() > 0 {
			owed[r.Uint64()] = true
		}
		for _, row := range p.table.rows {
			if !all && !owed[row.hash] {
				row.fetched = max(row.fetched, end)
			}
		}
		if end > p.covered && (all || len(owed) > 0) {
			p.standBy(now, p.covered)
		}
		p.covered = max(p.covered, end)
	})
}
