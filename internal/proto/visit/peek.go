package visit

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// A silent watch passes for no news, but its keeper may be cut off, or its long answer may not get through. A kept message is on one of
// any two keepers. So a visitor also peeks at a second, which answers with no more than its highest heads, once those change.

const (
	// peekEvery is the least time between two peeks, and what the watch gets to bring what one has named.
	peekEvery = time.Second
	// peekedHeads is how many it names, so that its answer is a short packet.
	peekedHeads = 16
)

type peeking struct {
	peek   *session.Call // or nil
	peekAt mono.Time
	// peeked is the last answer, and unanswered the watch that was open when that came.
	peeked     []wire.ID
	unanswered *session.Call
	// declined counts the other keepers that have refused or failed.
	declined int
}

func (v *Visitor) stopPeeking() {
	v.Sessions.Cancel(v.peek)
	v.peeking = peeking{}
}

// tickPeek is called while the member is current.
func (v *Visitor) tickPeek(now mono.Time) {
	if v.peek != nil && v.Sessions.Failing(v.peek.To) {
		v.Sessions.Cancel(v.peek)
		v.peek, v.declined = nil, v.declined+1
	}
	switch {
	case v.peek != nil || v.declined == fleet.Seats-1:
	case now < v.peekAt:
		v.tickBy(v.peekAt)
	case v.watch != nil && v.watch == v.unanswered && !v.watch.Arriving() && slices.ContainsFunc(v.peeked, v.isNews):
		v.LostTouch(now)
	default:
		v.peek = v.ask(now, (v.watched+1+v.declined)%fleet.Seats, kindPeek, wire.AppendIDs(nil, v.peeked), v.takePeek)
	}
}

func (v *Visitor) isNews(id wire.ID) bool { return !v.has(id) && !among(v.denied, id) }

func (v *Visitor) takePeek(now mono.Time, s standing, rest *wire.Reader) {
	heads := rest.IDs(nil, peekedHeads)
	if v.peek = nil; s.view == (fleet.View{}) || rest.Err() != nil {
		v.declined++
		return
	}
	v.peeked, v.unanswered, v.peekAt = heads, v.watch, now.Add(peekEvery)
}

// peeks is a desk's. All that wait, oldest first, have seen those heads.
type peeks struct {
	waiting []waiter
	seen    []wire.ID
}

func (d *Desk) takePeek(now mono.Time, request session.Request, seen []wire.ID) {
	if d.answerPeeks(now); !slices.Equal(seen, d.highestHeads()) {
		d.answer(request, wire.AppendIDs(nil, d.highestHeads()))
		return
	}
	d.peeks = peeks{append(d.peeks.waiting, waiter{Request: request, until: now.Add(watchLife)}), seen}
	d.answerPeeks(now)
	d.shelf.Touch()
}

func (d *Desk) highestHeads() []wire.ID {
	heads := d.shelf.Heads()
	return heads[max(0, len(heads)-peekedHeads):]
}

// answerPeeks answers all if there is news, and otherwise those that have expired or have no room.
func (d *Desk) answerPeeks(now mono.Time) {
	p := &d.peeks
	if len(p.waiting) == 0 {
		return
	}
	heads := d.highestHeads()
	for ; len(p.waiting) > 0; p.waiting[0], p.waiting = (waiter{}), p.waiting[1:] {
		if w := p.waiting[0]; now < w.until && len(p.waiting) <= maxWaiting && slices.Equal(heads, p.seen) {
			d.due = min(d.due, w.until)
			return
		} else if w.Open() {
			d.answer(w.Request, wire.AppendIDs(nil, heads))
		}
	}
	*p = peeks{}
}
