package push

import (
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// maxSkew is by how much a subscription's date may lag behind a keeper's clock.
	maxSkew = time.Minute
	// maxDevices bounds a key's subscriptions, and maxRowsOfKey its rows, which include the ends.
	maxDevices, maxRowsOfKey = 16, 256
	// freeRows is how many a channel may have although its quota is used up.
	freeRows = 64
)

// Rider follows a subscription in a device's call. Keepers act on it, and do not store it.
//
//	heads | sweep | waited, in ms
type Rider struct {
	// Known holds the heads that the device had at its first subscription.
	Known []wire.ID
	// Sweep, unless 0, ends the subscriptions of the key's other devices up to that serial.
	Sweep uint64
	// Waited, unless 0, is for how long the call has been trying. Its serial may be that much older, and it is owed what was kept meanwhile.
	Waited time.Duration
}

// Append appends the encoding.
func (r Rider) Append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(wire.AppendIDs(b, r.Known), r.Sweep), uint64(min(r.Waited, stale).Milliseconds()))
}

// Answer is a keeper's to such a call. With no refusal and no serial, it says that the subscription is on disk.
type Answer struct {
	Refusal fleet.Refusal
	// Serial, unless 0, is one that will do in place of the call's.
	Serial uint64
	// Held goes with fleet.NotSubscribed. It is the device's latest word, encoded, if the keeper has one.
	Held []byte
	// Reach, unless 0, says that pushes are owed for what was kept in so long before the answer. A call that began earlier
	// tries again, and says how long it has waited.
	Reach time.Duration
}

// Append appends what follows the refusal.
//
//	serial | held, or else reach in ms
func (a Answer) Append(b []byte) []byte {
	b = append(binary.AppendUvarint(b, a.Serial), a.Held...)
	if a.Reach != 0 {
		b = binary.AppendUvarint(b, uint64(a.Reach.Milliseconds()))
	}
	return b
}

// ParseHeld reads the Held of an answer, or returns the zero Subscription.
func ParseHeld(r *wire.Reader) Subscription {
	if s := readSubscription(r); r.Err() == nil {
		return s
	}
	return Subscription{}
}

// Subscribe takes a device's subscription, and calls done once that is on disk. If its serial will not do, done gets one that will.
// Only the device may try again with that: it alone can tell a request that came late from one that a wrong clock has dated.
func (p *Pusher) Subscribe(now mono.Time, device wire.Key, encoded []byte, done func(Answer)) {
	switch row, refusal := p.receive(now, device, encoded); {
	case refusal != 0:
		done(Answer{Refusal: refusal})
	case row.live() && (p.idle || !p.sender.gateway.Accepts(row.target)):
		done(Answer{Refusal: fleet.BadEndpoint})
	default:
		p.write(now, row, maxSkew+row.waited, done)
	}
}

// Amend is Subscribe for ending, muting or unmuting what a device has already. So it needs neither a role nor the channel's secret.
func (p *Pusher) Amend(now mono.Time, device wire.Key, encoded []byte, done func(Answer)) {
	row, refusal := p.receive(now, device, encoded)
	switch {
	case refusal != 0:
		done(Answer{Refusal: refusal})
	case slices.ContainsFunc(p.table.byKey[device], row.amends):
		p.write(now, row, stale+row.waited, done) // a channel that was resumed offline is owed what has come since
	case p.unread != nil || !p.channel.Informed():
		done(Answer{Refusal: fleet.Opening})
	default:
		answer := Answer{Refusal: fleet.NotSubscribed}
		if held := p.table.find(device, row.Unit); held != nil && row.Unit != 0 {
			answer.Held = held.Append(nil)
		}
		done(answer)
	}
}

// receive reads a device's call, and does its sweep.
func (p *Pusher) receive(now mono.Time, device wire.Key, encoded []byte) (*subscriber, fleet.Refusal) {
	r := wire.NewReader(encoded)
	s := readSubscription(&r)
	if r.Err() != nil || s.Device != device {
		return nil, fleet.NotUnderstood
	}
	row, sweep := &subscriber{word: wordOf(s), known: known{heads: r.IDs(nil, MaxKnown)}}, r.Uvarint()
	row.waited = time.Duration(r.Count(int(stale.Milliseconds()))) * time.Millisecond
	if sweep != 0 && !p.channel.Informed() {
		return nil, fleet.Opening
	}
	for _, other := range p.table.byKey[device] {
		if other.live() && other.Unit != row.Unit && other.Serial <= sweep {
			p.end(now, other)
		}
	}
	return row, 0
}

// write stores a row whose date may lag by so much.
func (p *Pusher) write(now mono.Time, row *subscriber, lag time.Duration, done func(Answer)) {
	wall, held := p.channel.Wall(), p.table.find(row.Device, row.Unit)
	least := SerialAt(wall.Add(-lag))
	for _, other := range p.table.byKey[row.Device] {
		if held == nil || held.hash != row.hash {
			least = max(least, other.Serial+2) // the end of that one may come between
		}
	}
	switch refusal := p.refuses(row); {
	case refusal != 0:
		done(Answer{Refusal: refusal})
		return
	case row.Serial < least || row.Serial > max(least, SerialAt(wall.Add(Life))):
		done(Answer{Serial: max(least, SerialAt(wall.Add(maxSkew+row.waited-lag)))})
		return
	case held == nil && p.crowded(row.Device): // an end needs no row of its own
		p.retire(now, row)
	default:
		first := !held.live() || held.hash == row.hash // an older copy of a folder may have forgotten that it has subscribed
		p.take(now, row.Subscription, 0)
		stored := p.table.find(row.Device, row.Unit)
		if first {
			stored.learnKnown(now, row.known.heads)
		}
		if row.waited > 0 {
			p.oweSince(now, stored, row.waited)
		}
	}
	since := min(int64(row.Serial), wall.Add(-row.waited).UnixMilli())
	p.waiting = append(p.waiting, func(refusal fleet.Refusal) {
		answer := Answer{Refusal: refusal}
		if refusal == 0 && row.wantsPushes() {
			answer.Reach = max(p.channel.Wall().Sub(time.UnixMilli(since)), time.Millisecond)
		}
		done(answer)
	})
	p.save()
}

// oweSince has a row owed what was kept during the time for which its call has waited.
func (p *Pusher) oweSince(now mono.Time, row *subscriber, waited time.Duration) {
	since := p.channel.Wall().Add(-waited)
	switch {
	case row.loud() && since.Add(time.Second).UnixMilli() < row.since:
		row.since = since.UnixMilli()
		p.catchUp(now, row, true) // the keeper that acts may learn of the row only from a sibling, without the wait
	case row.listens() && now.Add(-waited) < row.mentionsSince:
		p.listen(now, row, now.Add(-waited))
		row.firstSerial = SerialAt(since)
	}
}

func (p *Pusher) refuses(row *subscriber) fleet.Refusal {
	others, renews := 0, false
	for _, other := range p.table.byKey[row.Device] {
		if own := row.follows(other) || row.target.address() == other.target.address(); other.live() && !own {
			others++
		}
		renews = renews || row.follows(other)
	}
	switch {
	case p.unread != nil:
		return fleet.Broken
	case !row.live():
	case !renews && p.crowded(row.Device):
		return fleet.Full
	case others >= maxDevices && row.Unit != 0 && !p.table.find(row.Device, row.Unit).live():
		return fleet.TooManyDevices
	}
	return 0
}

// crowded reports whether the table has no room for another row of a key.
func (p *Pusher) crowded(device wire.Key) bool {
	return len(p.table.rows) >= maxSubscribers || len(p.table.byKey[device]) >= maxRowsOfKey || len(p.table.rows) >= freeRows && p.channel.Full()
}

// follows reports whether a row is from the same device as another of its key.
func (row *subscriber) follows(other *subscriber) bool {
	return row.Unit == other.Unit || other.Unit == 0 && other.live() && (row.Successor == fleet.AnyEndpoint || row.Successor == fleet.SumOf(other.target.Endpoint))
}

// amends reports whether a row ends another, or has its target. A restored folder may remember one that it has since replaced.
func (row *subscriber) amends(other *subscriber) bool {
	return row.follows(other) && (!row.live() || row.target.equal(other.target))
}

// ends reports whether a row takes the place of another of its key. The same endpoint shows a folder that was made anew.
func (row *subscriber) ends(other *subscriber) bool {
	return other.live() && row.later(other.word) && (row.follows(other) || row.target.address() == other.target.address())
}

// retire ends the subscriptions that a row takes the place of, or else that row if it is one. Every keeper makes the same ends.
func (p *Pusher) retire(now mono.Time, row *subscriber) {
	for _, other := range p.table.byKey[row.Device] {
		if other.ends(row) {
			p.end(now, row)
		} else if row.ends(other) {
			p.handOn(now, other, row)
			p.end(now, other)
		}
	}
}

func (p *Pusher) end(now mono.Time, row *subscriber) {
	p.take(now, Subscription{Device: row.Device, Serial: row.Serial + 1, Target: Mark{Unit: row.Unit}.On(Target{})}, 0)
}

// handOn has what one row is still owed pushed to another.
func (p *Pusher) handOn(now mono.Time, from, to *subscriber) {
	p.handOnAlerts(now, from, to)
	if from.owing() && to.loud() {
		to.from, to.since, to.heeded, to.served = from.from, from.since, from.heeded, min(from.served, from.heeded)
		p.enqueue(now, to, &p.queues[mainLane])
	}
}

// take merges a subscription, which may have been made so much before its date. The siblings hear of it soon, in case they lack it.
func (p *Pusher) take(now mono.Time, s Subscription, doubt time.Duration) {
	row, before := p.table.merge(s)
	if row == nil {
		return
	}
	p.unsaved = append(p.unsaved, s.Append(nil))
	if p.tableChanged(now); !row.target.equal(before.target) || row.Muted != before.Muted {
		p.redirect(now, row, before.loud(), doubt)
	}
	if row.listens() && !before.listens() {
		wall := p.channel.Wall()
		since := now.Add(time.UnixMilli(min(int64(row.Serial), wall.UnixMilli()) - doubt.Milliseconds()).Sub(wall))
		if doubt > 0 && !p.informed { // it is copying a table that it has lost, whose rows may have been renewed since they began
			since = mono.LongAgo
		}
		p.listen(now, row, since)
	}
	p.retire(now, row)
}

// redirect follows a change of where a row's pushes go. A target that follows another inherits its debt.
func (p *Pusher) redirect(now mono.Time, row *subscriber, inherits bool, doubt time.Duration) {
	if row.backoff = (backoff{}); row.queued {
		p.enqueue(now, row, &p.queues[mainLane])
	}
	if !row.loud() {
		return
	}
	if !inherits || !row.owing() {
		row.from, row.since = p.channel.End(), min(int64(row.Serial), p.channel.Wall().UnixMilli())-doubt.Milliseconds()
		if row.served, row.heeded = 0, 0; inherits {
			row.from = p.covered
		}
	}
	row.served, row.reminders = min(row.served, row.heeded), 0
	_, acts := p.channel.Seat()
	p.catchUp(now, row, acts)
}
