package outbox

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/pace"
)

const (
	// quorum is how many other folders must have had a message on disk.
	quorum = 3
	// dialling is how long a member that knows of further members tries to reach them, before fewer do.
	dialling = 10 * time.Second
	// queried is how many neighbours are asked at once: enough that a quorum answers despite loss.
	queried = 6
	// linger is how long a first query and its receipt wait for a packet to share: about one bundle's interval.
	linger = 80 * time.Millisecond
	// maxQueryWait caps the wait between queries that get no answer.
	maxQueryWait = 2 * time.Second
	// maxQueries is how many messages one neighbour is asked about at once, where one receipt does not cover them.
	maxQueries = 32
)

// answer is one neighbour's receipt for an entry.
type answer struct {
	from *mesh.Peer
	// mark is of its folder. Two links with one key and mark may be one folder before and after a restart.
	mark wire.FolderMark
	had  bool
}

// witness is one neighbour's part in confirming.
type witness struct {
	// asked is the newest message that it is being asked about, until due.
	asked wire.ID
	due   mono.Time
	tries int
	// from and others are from its last receipt.
	from   uint64
	others int
	// passed is the height of the latest message in the chain that it has answered for.
	passed uint64
	// blocked is true if it has said that it cannot take a message, since it last gave a receipt.
	blocked bool
	// waitsFor is what it has asked this member about, and is owed a receipt for if owed.
	waitsFor wire.ID
	owed     bool
}

type receipts struct {
	witnesses mesh.Table[witness]
	// owed holds the neighbours that wait for a receipt.
	owed []*mesh.Peer
	// shortSince is when the member last lost a neighbour, or gained its first.
	shortSince mono.Time
	due        mono.Time
}

func (e *entry) answeredBy(p *mesh.Peer) bool {
	return slices.ContainsFunc(e.answers, func(a answer) bool { return a.from == p })
}

func (e *entry) refusedByAll(peers []*mesh.Peer) bool {
	return len(peers) > 0 && len(e.answers) == len(peers) && e.folders() == 0
}

// folders counts the different folders that have had e.
func (e *entry) folders() (count int) {
	for i, a := range e.answers {
		same := func(b answer) bool { return b.had && b.from.Key == a.from.Key && b.mark == a.mark }
		if a.had && !slices.ContainsFunc(e.answers[:i], same) {
			count++
		}
	}
	return count
}

// Up notes a new neighbour, which is among peers.
func (o *Outbox) Up(now mono.Time, peers []*mesh.Peer) {
	if len(peers) == 1 {
		o.shortSince = now
	}
	if o.logged+len(o.apart) > 0 {
		o.due = now
	}
}

// Down forgets a neighbour with its receipts, since it may come back with an older disk.
func (o *Outbox) Down(now mono.Time, p *mesh.Peer) {
	o.witnesses.Reset(p)
	o.owed, o.shortSince = slices.DeleteFunc(o.owed, func(q *mesh.Peer) bool { return q == p }), now
	for e := range o.awaiting {
		e.answers, o.due = slices.DeleteFunc(e.answers, func(a answer) bool { return a.from == p }), now
	}
}

// awaiting yields the entries that wait for receipts, the chain first.
func (o *Outbox) awaiting(yield func(*entry) bool) {
	for _, list := range [...][]*entry{o.chain[:o.logged], o.apart} {
		for _, e := range list {
			if e.logged && !yield(e) {
				return
			}
		}
	}
}

// Query answers a neighbour's request for a receipt, now or once it can. It reports whether the neighbour
// was waiting already, so that what this member lacks is not on its way here.
func (o *Outbox) Query(now mono.Time, from *mesh.Peer, q frame.Query, peers []*mesh.Peer) (lacking bool) {
	w, id := o.witnesses.At(from), q.ID
	again := w.owed || w.waitsFor == id
	if w.waitsFor = id; q.Passed || o.log.Settled(id) {
		o.answer(now, from, id, len(peers), again)
		return false
	}
	if again && o.log.Blocked(id) {
		o.send(now, from, frame.Receipt{ID: id, Others: min(len(peers), frame.MaxOthers), Blocked: true}.Append(nil), false)
	}
	if !w.owed {
		w.owed, o.owed = true, append(o.owed, from)
	}
	return again
}

func (o *Outbox) answerWaiting(now mono.Time, peers []*mesh.Peer) {
	o.owed = slices.DeleteFunc(o.owed, func(p *mesh.Peer) bool {
		w := o.witnesses.At(p)
		if w.owed = !o.log.Settled(w.waitsFor); !w.owed {
			o.answer(now, p, w.waitsFor, len(peers), false)
		}
		return !w.owed
	})
}

func (o *Outbox) answer(now mono.Time, to *mesh.Peer, id wire.ID, others int, urgent bool) {
	receipt := frame.Receipt{ID: id, From: o.log.WholeFrom(), Mark: o.mark, Others: min(others, frame.MaxOthers), Skipped: !o.log.Had(id)}
	o.send(now, to, receipt.Append(nil), urgent || others <= quorum)
}

func (o *Outbox) send(now mono.Time, to *mesh.Peer, encoded []byte, urgent bool) {
	terms := pace.Terms{Class: pace.Control, Life: maxQueryWait, Linger: linger}
	if urgent {
		terms.Linger = 0
	}
	o.out.Send(now, to, terms, encoded)
}

// Receipt takes a neighbour's word on an entry. One that has had a message has had all before it in the chain,
// as far down as it has given nothing up.
func (o *Outbox) Receipt(now mono.Time, from *mesh.Peer, receipt frame.Receipt) {
	e := o.find(receipt.ID)
	if e == nil || !e.logged || e.answeredBy(from) {
		return
	}
	w, word := o.witnesses.At(from), answer{from, receipt.Mark, !receipt.Skipped}
	if receipt.Blocked {
		w.blocked, w.others, o.due = true, receipt.Others, now
		return
	}
	w.blocked, w.from, w.others, w.tries, o.due = false, receipt.From, receipt.Others, 0, now
	if e.answers = append(e.answers, word); e.apart {
		return
	}
	if w.passed = max(w.passed, e.id.Height); receipt.Skipped {
		return
	}
	at, _ := o.search(e.id)
	for _, earlier := range slices.Backward(o.chain[:at]) {
		if earlier.id.Height < receipt.From || earlier.answeredBy(from) {
			return
		}
		earlier.answers = append(earlier.answers, word)
	}
}

// Witnesses returns how many neighbours the outbox has use for.
func (o *Outbox) Witnesses() int { return min(o.messages, 1) * quorum }

// Deadline returns when Tick is next due.
func (o *Outbox) Deadline() mono.Time { return o.due }

// Tick removes and returns what is confirmed, and asks about the rest. Unreached says that the member is
// dialling others that it knows.
func (o *Outbox) Tick(now mono.Time, peers []*mesh.Peer, unreached bool) (messages, pins []wire.ID) {
	if o.due > now {
		return nil, nil
	}
	o.due = mono.Never
	fewerDo := o.fewerDo(now, peers, unreached)
	take := func(e *entry) bool {
		folders := e.folders()
		everyone := len(e.answers) == len(peers) && len(peers) > 0
		// A neighbour that is blocked may stay so for good, and is no better than one out of reach.
		everyoneAble := !slices.ContainsFunc(peers, func(p *mesh.Peer) bool { return !e.answeredBy(p) && !o.witnesses.At(p).blocked })
		switch {
		case e.bundle == nil && (folders > 0 || everyone):
			pins = append(pins, e.id)
		case folders >= quorum || folders > 0 && everyoneAble && fewerDo:
			messages = append(messages, e.id)
			o.uncount(e)
		default:
			return false
		}
		return true
	}
	// Messages are confirmed in order, but one that no neighbour can take holds up no other.
	var stranded []*entry
	looked := 0
	for ; looked < o.logged; looked++ {
		if e := o.chain[looked]; e.refusedByAll(peers) {
			stranded = append(stranded, e)
		} else if !take(e) {
			break
		}
	}
	gone := looked - len(stranded)
	clear(o.chain[:gone])
	copy(o.chain[gone:], stranded)
	o.chain, o.logged = o.chain[gone:], o.logged-gone
	o.apart = slices.DeleteFunc(o.apart, take)
	if o.logged+len(o.apart) > 0 {
		o.query(now, peers)
	}
	return messages, pins
}

// fewerDo reports whether receipts from all neighbours are enough, however few those are: no further member
// is known, here or to a neighbour, or none could be reached in time.
func (o *Outbox) fewerDo(now mono.Time, peers []*mesh.Peer, unreached bool) bool {
	if len(peers) == 0 || len(peers) > queried {
		return len(peers) > 0
	}
	further := unreached || slices.ContainsFunc(peers, func(p *mesh.Peer) bool { return o.witnesses.At(p).others > len(peers) })
	if until := o.shortSince.Add(dialling); further && now < until {
		if o.logged > 0 {
			o.due = until
		}
		return false
	}
	return true
}

// query keeps enough neighbours asked about the newest message. It prefers those that have answered, and that
// packets flow to and from anyway.
func (o *Outbox) query(now mono.Time, peers []*mesh.Peer) {
	type candidate struct {
		peer  *mesh.Peer
		tries int
	}
	idle := make([]candidate, 0, 32) // on the stack, for all but servers
	busy, waiting := 0, false
	for _, p := range peers {
		switch w := o.witnesses.At(p); {
		case w.due > now && o.lacksAnswer(w.asked, p):
			busy, waiting, o.due = busy+1, true, min(o.due, w.due)
		case len(o.questions(p, make([]wire.ID, 1))) > 0:
			idle = append(idle, candidate{p, w.tries})
		default:
			busy++
		}
	}
	if busy >= queried && waiting {
		return
	}
	slices.SortStableFunc(idle, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.tries, b.tries), cmp.Compare(b.peer.Heard, a.peer.Heard))
	})
	for _, c := range idle[:min(len(idle), max(1, queried-busy))] {
		o.ask(now, c.peer, len(peers) <= quorum)
	}
}

func (o *Outbox) lacksAnswer(id wire.ID, p *mesh.Peer) bool {
	e := o.find(id)
	return e != nil && !e.answeredBy(p)
}

// questions fills the front of into with entries to ask p about, ending with the one whose receipt says most.
func (o *Outbox) questions(p *mesh.Peer, into []wire.ID) []wire.ID {
	w, ids, limit := o.witnesses.At(p), into[:0], len(into)
	for _, e := range o.apart {
		if len(ids) < limit && e.logged && !e.answeredBy(p) {
			ids = append(ids, e.id)
		}
	}
	// Under its From, and under what it has skipped, a receipt speaks for one message only.
	var newest *entry
	if o.logged > 0 {
		newest = o.chain[o.logged-1]
	}
	for _, e := range o.chain[:o.logged] {
		if len(ids) >= limit || e.id.Height >= w.from {
			break
		}
		if !e.answeredBy(p) {
			ids = append(ids, e.id)
		}
	}
	switch {
	case len(ids) > 0 || newest == nil:
	case w.tries > 0 && o.lacksAnswer(w.asked, p): // a neighbour that lags is not outrun
		ids = append(ids, w.asked)
	case !newest.answeredBy(p):
		ids = append(ids, newest.id)
	}
	return ids
}

func (o *Outbox) ask(now mono.Time, p *mesh.Peer, urgent bool) {
	w, ids := o.witnesses.At(p), o.questions(p, make([]wire.ID, maxQueries))
	for _, id := range ids {
		o.send(now, p, frame.Query{ID: id, Passed: !o.find(id).apart && id.Height < w.passed}.Append(nil), urgent || w.tries > 0)
	}
	w.asked, w.due = ids[len(ids)-1], now.Add(min((p.Timeout()+2*linger)<<min(w.tries/3, 8), max(maxQueryWait, p.Timeout())))
	w.tries, o.due = w.tries+1, min(o.due, w.due)
}
