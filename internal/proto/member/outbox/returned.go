package outbox

import (
	"maps"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// Returned collects receipts for messages that a folder had sent and forgotten, and has got back from other members.
// They may be on several branches, so a receipt speaks for one message only. They are asked about in batches, newest
// first, and apart from the outbox, so that they hold up no new message.
type Returned struct {
	// batch holds those that are being asked about. One that no neighbour has by batchEnds moves to unheld.
	batch     *Outbox
	batchEnds mono.Time
	// queued and unheld hold the others. Unheld ones are queued again at retryAt, and for each new neighbour.
	queued, unheld []wire.ID
	retryAt        mono.Time
	retryGap       time.Duration
	// all is false for those that are confirmed.
	all map[wire.ID]bool
	// refused holds those that every neighbour had given up when it was last asked.
	refused map[wire.ID]bool
	// confirmed holds those that have their receipts, in that order. They count as waiting until Release, so that a restart takes no confirmation back.
	confirmed []wire.ID
}

// NewReturned returns an empty set.
func NewReturned(out pace.Sender, log Log) *Returned {
	return &Returned{batch: New(out, log, wire.FolderMark{}), all: map[wire.ID]bool{}, refused: map[wire.ID]bool{}}
}

// Has reports whether id waits.
func (r *Returned) Has(id wire.ID) bool {
	_, has := r.all[id]
	return has
}

// IDs returns all that wait, ascending.
func (r *Returned) IDs() []wire.ID { return slices.SortedFunc(maps.Keys(r.all), wire.ID.Compare) }

// Unconfirmed is IDs without those that only wait for Release.
func (r *Returned) Unconfirmed() []wire.ID {
	return slices.DeleteFunc(r.IDs(), func(id wire.ID) bool { return !r.all[id] })
}

// Confirmed counts the others.
func (r *Returned) Confirmed() int { return len(r.confirmed) }

// Release removes and returns the first count of them.
func (r *Returned) Release(count int) (ids []wire.ID) {
	ids, r.confirmed = r.confirmed[:count], r.confirmed[count:]
	for _, id := range ids {
		delete(r.all, id)
	}
	return ids
}

func (r *Returned) confirm(id wire.ID) {
	r.all[id], r.confirmed = false, append(r.confirmed, id)
	delete(r.refused, id)
}

// Len counts them.
func (r *Returned) Len() int { return len(r.all) }

// Stranded counts those that cannot be confirmed as things stand.
func (r *Returned) Stranded() int { return len(r.refused) }

// After returns up to limit of the lowest that follow an ID, as far as the log has them.
func (r *Returned) After(after wire.ID, limit int, get func(wire.ID) *wire.Bundle) (messages []*wire.Message) {
	for _, id := range r.IDs() {
		if id.Compare(after) <= 0 || len(messages) == limit {
			continue
		}
		if b := get(id); b != nil {
			messages = append(messages, &b.Messages[0])
		}
	}
	return messages
}

// Lowest returns up to limit of those that can still be confirmed.
func (r *Returned) Lowest(limit int) []wire.ID {
	ids := slices.DeleteFunc(r.IDs(), func(id wire.ID) bool { return r.refused[id] })
	return ids[:min(limit, len(ids))]
}

// Next returns the one that the keepers are to be asked about next.
func (r *Returned) Next() (id wire.ID, some bool) {
	switch {
	case len(r.batch.apart) > 0:
		return r.batch.apart[len(r.batch.apart)-1].id, true
	case len(r.queued) > 0:
		return r.queued[len(r.queued)-1], true
	}
	return id, false
}

// Kept takes the word of two keepers, which confirms a message.
func (r *Returned) Kept(now mono.Time, id wire.ID) {
	if !r.all[id] {
		return
	}
	r.confirm(id)
	is := func(other wire.ID) bool { return other == id }
	r.queued, r.unheld = slices.DeleteFunc(r.queued, is), slices.DeleteFunc(r.unheld, is)
	r.batch.apart = slices.DeleteFunc(r.batch.apart, func(e *entry) bool { return e.id == id })
	r.batch.messages, r.batch.due = len(r.batch.apart), now
}

// Asking reports whether any message is being asked about, or has yet to be.
func (r *Returned) Asking() bool { return len(r.all) > len(r.unheld)+len(r.confirmed) }

// Queued counts the messages that wait for their batch.
func (r *Returned) Queued() int { return len(r.queued) }

// Add takes messages in the order of the log.
func (r *Returned) Add(now mono.Time, ids []wire.ID) {
	for _, id := range ids {
		if !r.Has(id) {
			r.all[id], r.queued, r.batch.due = true, append(r.queued, id), now
		}
	}
}

// Up notes a new neighbour, which is among peers.
func (r *Returned) Up(now mono.Time, peers []*mesh.Peer) {
	r.batch.Up(now, peers)
	r.batchEnds, r.retryAt, r.retryGap = now.Add(patience), now, 0
	if len(r.all) > 0 {
		r.batch.due = now
	}
}

// Down forgets a neighbour with its receipts.
func (r *Returned) Down(now mono.Time, p *mesh.Peer) { r.batch.Down(now, p) }

// Receipt takes a neighbour's word on a message.
func (r *Returned) Receipt(now mono.Time, from *mesh.Peer, receipt frame.Receipt) {
	if r.batch.find(receipt.ID) != nil {
		r.batch.Receipt(now, from, receipt)
	}
}

// Witnesses returns how many neighbours it has use for.
func (r *Returned) Witnesses(peers []*mesh.Peer) int { return r.batch.Witnesses(peers) }

// Deadline returns when Tick is next due.
func (r *Returned) Deadline() mono.Time { return r.batch.due }

// Tick confirms messages by the outbox's rule, and asks about the rest.
func (r *Returned) Tick(now mono.Time, peers []*mesh.Peer, unreached bool) {
	o := r.batch
	for _, id := range o.Tick(now, peers, unreached).Messages {
		r.confirm(id)
	}
	if len(peers) > 0 {
		r.setAside(now, peers)
		r.nextBatch(now)
	}
	o.messages = len(o.apart)
}

// setAside takes the messages that no neighbour has out of the batch.
func (r *Returned) setAside(now mono.Time, peers []*mesh.Peer) {
	o := r.batch
	o.apart = slices.DeleteFunc(o.apart, func(e *entry) bool {
		switch {
		case e.folders() > 0:
			delete(r.refused, e.id)
			return false
		case e.refused() && !o.awaited(e, peers):
			r.refused[e.id] = true
		case now < r.batchEnds:
			o.due = min(o.due, r.batchEnds)
			return false
		}
		if len(r.unheld) == 0 {
			r.retryGap = min(max(patience, 2*r.retryGap), rarestRetry)
			r.retryAt = now.Add(r.retryGap)
		}
		r.unheld = append(r.unheld, e.id)
		return true
	})
}

// nextBatch begins one if the last has ended.
func (r *Returned) nextBatch(now mono.Time) {
	o := r.batch
	if len(o.apart) > 0 {
		return
	}
	if len(r.queued) == 0 && len(r.unheld) > 0 {
		if now < r.retryAt {
			o.due = min(o.due, r.retryAt)
			return
		}
		r.queued, r.unheld = r.unheld, nil
	}
	rest := max(0, len(r.queued)-maxQueries)
	for _, id := range r.queued[rest:] {
		o.apart, o.due = append(o.apart, &entry{id: id, apart: true, saved: true, logged: true, returned: true}), now
	}
	r.queued, r.batchEnds = r.queued[:rest], now.Add(patience)
}
