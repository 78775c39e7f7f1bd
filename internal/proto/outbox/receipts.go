package outbox

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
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
	// proven is the height of the newest message that it has given a receipt for. It could not have
	// delivered that one without all earlier ones from the height provenFrom up.
	provenFrom, proven uint64
	// asked is the message that it is being asked about, until due.
	asked wire.ID
	due   mono.Time
	tries int
	// waitsFor is what it has asked this member about, and is owed a receipt for once that is true.
	waitsFor wire.ID
}

func (w *witness) proves(height uint64) bool { return w.provenFrom <= height && height <= w.proven }

type receipts struct {
	witnesses neighbour.Table[witness]
	owed      neighbour.Mask
	due       mono.Time
}

// Up notes a new neighbour, or a change of one's floor.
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
	if o.answer(from); again {
		from.Hurry()
	}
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
		link.PutLater(frame.Receipt{ID: id, Floor: o.host.Floor()}.Append(o.links.Scratch()))
	}
}

// Receipt takes a neighbour's word that it has a message on disk.
func (o *Outbox) Receipt(from *neighbour.Link, receipt frame.Receipt) {
	at, found := o.search(receipt.ID)
	if !found || o.entries[at].bundle.ID != receipt.ID || receipt.Floor > receipt.ID.Height {
		return
	}
	w := o.receipts.witnesses.At(from)
	if next := o.firstFrom(w.proven + 1); w.proven == 0 || next < at && o.height(next) < receipt.Floor {
		w.provenFrom = receipt.Floor // its earlier receipts do not reach up to this one's floor
	}
	w.proven, w.tries = max(w.proven, receipt.ID.Height), 0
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
	newest, busy, overdue := o.height(o.logged-1), 0, false
	awaited := func(w *witness) bool { return w.due > now && o.outstanding(w) }
	for _, link := range o.links.All {
		switch w := r.witnesses.At(link); {
		case w.proven >= newest:
			busy++
		case awaited(w):
			busy++
			r.due = min(r.due, w.due)
		case o.outstanding(w):
			overdue = true
		}
	}
	for ; busy < queried || r.due == mono.Never; busy++ {
		link := o.links.Best(func(link *neighbour.Link) int {
			w := r.witnesses.At(link)
			if link.Key == o.self || link.Floor > newest || w.proven >= newest || awaited(w) {
				return 0
			}
			return 1 + max(0, 16-w.tries) + 2*link.Rides()
		})
		if link == nil {
			return
		}
		o.ask(link, overdue)
	}
}

// outstanding reports whether the last query to w is unanswered, and still matters.
func (o *Outbox) outstanding(w *witness) bool {
	if w.asked.Height <= w.proven {
		return false
	}
	_, unconfirmed := o.search(w.asked)
	return unconfirmed
}

func (o *Outbox) ask(link *neighbour.Link, overdue bool) {
	w := o.receipts.witnesses.At(link)
	// A neighbour that lags is asked about the same message until it has it, so that it cannot be outrun.
	if !o.outstanding(w) || w.asked.Height < link.Floor {
		w.asked = o.entries[o.logged-1].bundle.ID
	}
	w.due = o.links.Now.Add(min((link.RTT()+querySlack+o.links.Delay())<<min(w.tries/3, 8), maxQueryWait))
	w.tries++
	o.receipts.due = min(o.receipts.due, w.due)
	query := frame.AppendQuery(o.links.Scratch(), w.asked)
	if !overdue {
		link.PutLater(query)
		return
	}
	// An author that has to ask again is near its quorum and waits for this neighbour, so it asks twice.
	if link.Put(query); w.tries > 1 {
		o.links.Flush()
		link.Put(query)
	}
}

// confirm removes the messages that a quorum of other members have given receipts for. It passes over
// those that no neighbour can take, so that they hold up no later ones.
func (o *Outbox) confirm() {
	for at := o.Stranded(); at < o.logged && o.witnessed(o.height(at)); at = o.Stranded() {
		o.remove(at)
	}
}

// Stranded returns how many messages lie below the history that any neighbour keeps. They stay in the
// outbox, for a neighbour that keeps more.
func (o *Outbox) Stranded() int {
	if o.logged == 0 {
		return 0
	}
	stranded, others := o.logged, false
	for _, link := range o.links.All {
		if link.Key == o.self {
			continue
		}
		w := o.receipts.witnesses.At(link)
		if stranded, others = min(stranded, o.firstFrom(link.Floor)), true; stranded == 0 {
			break
		}
		if at := o.firstFrom(w.provenFrom); at < stranded && w.proves(o.height(at)) {
			stranded = at
		}
	}
	if !others {
		return 0
	}
	return stranded
}

// witnessed reports whether the message at a height has its quorum. A neighbour that can no longer take
// it counts only if it has had it, and several links to one member count once.
func (o *Outbox) witnessed(height uint64) bool {
	members := make([]wire.Key, 0, quorum)
	witnesses := make([]wire.Key, 0, quorum)
	for _, link := range o.links.All {
		proves := o.receipts.witnesses.At(link).proves(height)
		if link.Key == o.self || link.Floor > height && !proves {
			continue
		}
		if len(members) < quorum && !slices.Contains(members, link.Key) {
			members = append(members, link.Key)
		}
		if proves && len(witnesses) < quorum && !slices.Contains(witnesses, link.Key) {
			witnesses = append(witnesses, link.Key)
		}
	}
	return len(witnesses) >= max(1, len(members))
}
