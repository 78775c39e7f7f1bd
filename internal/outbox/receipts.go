package outbox

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/frame"
	"kestrel.example/skein/internal/mono"
	"kestrel.example/skein/internal/neighbour"
	"kestrel.example/skein/internal/wire"
)

const (
	// quorum is how many other members must have a message on disk, if this one has so many neighbours.
	quorum = 3
	// queried is how many neighbours are asked at once: enough that a quorum answers despite loss.
	queried = 6
	// querySlack is added to a round trip for the neighbour to get the message and sync it.
	querySlack = 100 * time.Millisecond
	// maxQueryWait caps the wait between queries that get no answer.
	maxQueryWait = 2 * time.Second
)

// witness is one neighbour's part in confirming.
type witness struct {
	// proven is the number of the newest message that it has given a receipt for. It could not have
	// delivered that one without all earlier ones.
	proven uint64
	// asked is the number of the message that it is being asked about, until due.
	asked uint64
	due   mono.Time
	tries int
	// waitsFor is what it has asked this member about, and is owed a receipt for once that is true.
	waitsFor wire.ID
}

type receipts struct {
	witnesses neighbour.Table[witness]
	owed      neighbour.Mask
	due       mono.Time
}

// Up notes a new neighbour.
func (o *Outbox) Up() {
	if o.logged > 0 {
		o.receipts.due = o.links.Now
	}
}

// Down forgets a neighbour. Those that remain may be a quorum now.
func (o *Outbox) Down(link *neighbour.Link) {
	o.receipts.witnesses.Reset(link)
	o.receipts.owed &^= link.Mask()
	o.Up()
}

// Query answers a neighbour's request for a receipt, now or once it can. It reports whether the
// neighbour has asked the same before.
func (o *Outbox) Query(from *neighbour.Link, id wire.ID) (again bool) {
	w := o.receipts.witnesses.At(from)
	again, w.waitsFor = w.waitsFor == id, id
	o.receipts.owed |= from.Mask()
	o.answer(from)
	return again
}

func (o *Outbox) answerWaiting() {
	if o.receipts.owed == 0 {
		return
	}
	for _, link := range o.links.All {
		if o.receipts.owed.Has(link) {
			o.answer(link)
		}
	}
}

func (o *Outbox) answer(link *neighbour.Link) {
	if id := o.receipts.witnesses.At(link).waitsFor; o.host.Durable(id) {
		o.receipts.owed &^= link.Mask()
		link.Put(frame.AppendReceipt(o.links.Scratch(), id))
	}
}

// Receipt takes a neighbour's word that it has id on disk.
func (o *Outbox) Receipt(from *neighbour.Link, id wire.ID) {
	at, found := o.search(id.Ref())
	if !found || o.entries[at].bundle.ID != id {
		return
	}
	w := o.receipts.witnesses.At(from)
	w.proven, w.tries = max(w.proven, o.gone+uint64(at)+1), 0
	o.query()
}

// query confirms what it can, and asks neighbours about the rest.
func (o *Outbox) query() {
	o.confirm()
	r, now := &o.receipts, o.links.Now
	r.due = mono.Never
	if o.logged == 0 {
		return
	}
	newest, busy := o.gone+uint64(o.logged), 0
	for _, link := range o.links.All {
		switch w := r.witnesses.At(link); {
		case w.proven >= newest:
			busy++
		case w.asked > max(w.proven, o.gone) && w.due > now:
			busy++
			r.due = min(r.due, w.due)
		}
	}
	for ; busy < queried || r.due == mono.Never; busy++ {
		link := o.links.Best(func(link *neighbour.Link) int {
			w := r.witnesses.At(link)
			if link.Key == o.self || w.proven >= newest || w.asked > max(w.proven, o.gone) && w.due > now {
				return 0
			}
			return 1 + max(0, 16-w.tries)
		})
		if link == nil {
			return
		}
		o.ask(link)
	}
}

func (o *Outbox) ask(link *neighbour.Link) {
	w := o.receipts.witnesses.At(link)
	// A neighbour that lags is asked about the same message until it has it, so that it cannot be outrun.
	if w.asked <= max(w.proven, o.gone) || o.entries[w.asked-o.gone-1].bundle.ID.Height < link.Floor {
		w.asked = o.gone + uint64(o.logged)
	}
	w.due = o.links.Now.Add(min((link.RTT()+querySlack)<<min(w.tries/3, 8), maxQueryWait))
	w.tries++
	o.receipts.due = min(o.receipts.due, w.due)
	link.Put(frame.AppendQuery(o.links.Scratch(), o.entries[w.asked-o.gone-1].bundle.ID))
}

// confirm removes the messages that a quorum of other members have given receipts for.
func (o *Outbox) confirm() {
	for o.logged > 0 && o.witnessed(o.entries[0].bundle.ID) {
		b := o.entries[0].bundle
		o.entries[0], o.entries = entry{}, o.entries[1:]
		o.logged, o.released, o.saved, o.gone = o.logged-1, o.released-1, o.saved-1, o.gone+1
		o.bytes -= len(b.Raw)
		o.host.Confirmed(b.ID)
	}
}

// witnessed reports whether the oldest message, id, has its quorum. A neighbour that keeps nothing so
// low counts neither way, and several links to one member count once.
func (o *Outbox) witnessed(id wire.ID) bool {
	members := make([]wire.Key, 0, quorum)
	witnesses := make([]wire.Key, 0, quorum)
	for _, link := range o.links.All {
		if link.Key == o.self || link.Floor > id.Height {
			continue
		}
		if len(members) < quorum && !slices.Contains(members, link.Key) {
			members = append(members, link.Key)
		}
		if o.receipts.witnesses.At(link).proven > o.gone && len(witnesses) < quorum && !slices.Contains(witnesses, link.Key) {
			witnesses = append(witnesses, link.Key)
		}
	}
	return len(witnesses) >= max(1, len(members))
}
