package feed

import (
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

const (
	// maxPlanned bounds the IDs that one read sends before the log. The reader asks again for the rest of a longer branch.
	maxPlanned = 16 << 10
	// A read that goes on from an earlier one starts with positions firstPositionEvery bytes apart, since its wake may bring only a few packets.
	firstPositionEvery = 1 << 10
	// A read sends up to maxAncestors under the reader's floor, of up to about ancestorBytes.
	maxAncestors, ancestorBytes = 1024, 128 << 10
)

// plan is how far the answer to one request has come. It sends the wanted IDs that the log will not bring, and then the log.
type plan struct {
	log     Log
	partial Partial
	floor   uint64
	// skip holds short hashes, in ascending order.
	skip []uint32

	// walk is nil once it has ended. What it has found joins first.
	walk  *Walk
	first []wire.ID
	next  store.Cursor
	// Unless through is 0, the stream ends before the first record above that height. Cut is true once it has.
	through      uint64
	cut, toldTop bool
	// unmarked counts the bytes of the log since the last framePosition.
	unmarked int
	// spacing is after how many of those the next one follows.
	spacing int
	// atEnd is true if the last frame was a frameEnd.
	atEnd bool
}

func newPlan(log Log, q *Request, start store.Cursor) *plan {
	p := &plan{log: log, partial: q.Partial, floor: q.Floor, through: q.Through, next: start, unmarked: positionEvery, spacing: positionEvery}
	if q.After != (wire.ID{}) {
		p.spacing = firstPositionEvery
	}
	p.skip = skipList(q)

	var low, passed []wire.ID
	for _, id := range ascending(q.Wanted) {
		at, logged := log.Locate(id)
		switch {
		case id.Height < q.Floor:
			low = append(low, id)
		case !logged || at < start || !p.sends(id) || p.skipsRecord(at):
			passed = append(passed, id)
		}
	}
	p.first = withAncestors(log, low, q.Ancestors)
	p.finishPartial(q, start)
	if len(q.Landmarks) == 0 {
		p.first = append(p.first, passed...)
		return p
	}
	p.walk = &Walk{Wanted: passed, Floor: q.Floor, Limit: maxPlanned, Load: log.Bundle}
	p.walk.Omits = func(id wire.ID) bool { return !p.sends(id) && !among(passed, id) }
	p.walk.Begin(passed, slices.Concat(q.Landmarks, q.Recent))
	return p
}

// finishPartial sends first the bundle of which the reader has the start, if others would precede it. The reader stores only one
// such start, and may have got it from a holder that has logged in another order.
func (p *plan) finishPartial(q *Request, start store.Cursor) {
	id := q.Partial.ID
	if q.Partial.Length == 0 || !p.sends(id) || q.Through != 0 || len(p.first) > 0 {
		return
	}
	if at, logged := p.log.Locate(id); !logged || at <= start {
		return
	}
	p.first, p.skip = append(p.first, id), append(p.skip, ShortHash(id))
	slices.Sort(p.skip)
}

// skipList returns the short hashes of all that a request says the reader has, in ascending order.
func skipList(q *Request) []uint32 {
	skip := slices.Clone(q.Skip)
	for _, id := range q.Recent {
		skip = append(skip, ShortHash(id))
	}
	slices.Sort(skip)
	return skip
}

// skipsMost reports whether a read is short after all, since the reader has most of the records from its start on.
func skipsMost(log Log, q *Request, start store.Cursor) bool {
	if log.BytesFrom(log.FirstAbove(q.Top)) > shortRead {
		return false
	}
	p := plan{floor: q.Floor, skip: skipList(q)}
	_, _, ended := log.Scan(start, shortRead, p.sends)
	return ended
}

// skipsRecord reports whether the record at a cursor is left out. The reader may have that bundle from a holder that had abridged
// it, and so still lack one of its messages.
func (p *plan) skipsRecord(at store.Cursor) (skips bool) {
	p.log.Scan(at, 1, func(record wire.ID) bool {
		skips = !p.sends(record)
		return true
	})
	return skips
}

// withAncestors returns ids and up to count of their ancestors, each after a bundle that cites it. Under its floor a
// reader takes only what a parked bundle waits for, so these must go from the top down.
func withAncestors(log Log, ids []wire.ID, count int) []wire.ID {
	limit, bytes := len(ids)+count, 0
	for i := 0; i < len(ids) && len(ids) < limit && bytes < ancestorBytes; i++ {
		b := log.Bundle(ids[i])
		if b == nil {
			continue
		}
		bytes += len(b.Raw)
		for _, parent := range b.Parents {
			if bytes < ancestorBytes && !slices.Contains(ids, parent) {
				ids = append(ids, parent)
			}
		}
	}
	return ids
}

// sends reports whether the reader is sent a record of the log.
func (p *plan) sends(id wire.ID) bool {
	_, skipped := slices.BinarySearch(p.skip, ShortHash(id))
	return !skipped && id.Height >= p.floor
}

// hurry has the wanted IDs sent ahead of their walk, and lets that end early.
func (p *plan) hurry() {
	w := p.walk
	w.Hasty, p.first = true, append(p.first, w.Wanted...)
	w.Omits = func(id wire.ID) bool { return !p.sends(id) || among(w.Wanted, id) }
	w.Found = slices.DeleteFunc(w.Found, w.Omits)
}

// stepWalk does nothing once the walk has ended.
func (p *plan) stepWalk() {
	if p.walk != nil && p.walk.Step() {
		p.first, p.walk = append(p.first, p.walk.Found...), nil
	}
}

// fill returns the next frames, of about so many bytes. It returns none while they wait for the walk, or the log has nothing new.
func (p *plan) fill(bytes int) (c chunk) {
	if p.stepWalk(); p.walk != nil && !p.walk.Hasty {
		return c
	}
	if p.through > 0 && !p.toldTop {
		c.add(frameTop, binary.AppendUvarint(nil, p.log.Top()))
		p.toldTop = true
	}
	for ; len(p.first) > 0 && c.size < bytes; p.first = p.first[1:] {
		if b := p.log.Bundle(p.first[0]); b != nil {
			c.addBundle(b.ID, b.Raw, p.partial)
		}
	}
	if c.size >= bytes || p.walk != nil {
		return c
	}
	records, next, ended := p.scan(bytes - c.size)
	c.reserve(records)
	for i, r := range records {
		c.addBundle(r.ID, r.Raw, p.partial)
		if p.unmarked += len(r.Raw); p.unmarked >= p.spacing || p.through > 0 && i == len(records)-1 {
			c.add(framePosition, wire.AppendID(nil, r.ID))
			p.unmarked, p.spacing = 0, min(p.spacing*5/4, positionEvery)
		}
	}
	if ended && !p.cut && (c.size > 0 || !p.atEnd) {
		c.add(frameEnd, nil)
	}
	p.next, p.atEnd = next, ended
	return c
}

// scan is [Log.Scan] for the records that are still to be sent.
func (p *plan) scan(bytes int) (records []store.Stored, next store.Cursor, ended bool) {
	if p.through == 0 {
		return p.log.Scan(p.next, bytes, p.sends)
	}
	left := p.log.BytesFrom(p.next) - p.log.BytesFrom(p.log.FirstAbove(p.through))
	records, next, ended = p.log.Scan(p.next, int(min(int64(bytes), max(left, 0)+1)), p.sends)
	if at := slices.IndexFunc(records, func(r store.Stored) bool { return r.ID.Height > p.through }); at >= 0 {
		records, ended, p.cut = records[:at], true, true
	}
	return records, next, ended
}
