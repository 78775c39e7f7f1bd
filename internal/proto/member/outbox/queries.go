package outbox

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

const (
	// queried is how many neighbours are asked at once: enough that a quorum answers despite loss.
	queried = 6
	// linger is how long a first query and its receipt wait for a packet to share: about one bundle's interval.
	linger = 80 * time.Millisecond
	// maxQueryWait caps the wait between queries that get no answer.
	maxQueryWait = 2 * time.Second
	// glanceAfter is how many queries about one message go unanswered before earlier ones are asked about too.
	glanceAfter = 3
	// rarestRetry caps the wait between queries about a message that was refused.
	rarestRetry = 10 * time.Minute
	// maxQueries is how many messages one neighbour is asked about at once, where one receipt does not cover them.
	maxQueries = 32
)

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
		case w.due > now && w.standing != awaited:
			o.due = min(o.due, w.due)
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
		if c.tries >= glanceAfter {
			o.glance(now, c.peer)
		}
		o.ask(now, c.peer, o.questions(c.peer, make([]wire.ID, maxQueries)), len(peers) <= Quorum)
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
	apart := len(ids)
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
	case len(ids) > apart || len(ids) == limit || newest == nil:
	case w.tries > 0 && o.lacksAnswer(w.asked, p) && !o.find(w.asked).apart: // a neighbour that lags would never have the newest
		ids = append(ids, w.asked)
	case !newest.answeredBy(p):
		ids = append(ids, newest.id)
	}
	return ids
}

// glance finds how far a silent neighbour has come, by questions at doubling distances from the oldest message that it has
// not answered for. The one that it is asked about may be far ahead of it, or wait there for good behind a missing one, and that must not
// keep the earlier ones unconfirmed.
func (o *Outbox) glance(now mono.Time, p *mesh.Peer) {
	asked, found := o.search(o.witnesses.At(p).asked)
	if !found {
		return
	}
	oldest := slices.IndexFunc(o.chain[:asked], func(e *entry) bool { return !e.answeredBy(p) })
	for step := 1; oldest >= 0 && oldest+step <= asked; step *= 2 {
		o.send(now, p, frame.Query{ID: o.chain[oldest+step-1].id, Glance: true}.Append(nil), false)
	}
}

// retryRefused asks ever more rarely about the messages that neighbours have skipped, since those may yet get them late.
// Each round goes through them all, a batch at a time.
func (o *Outbox) retryRefused(now mono.Time, refused []*entry, peers []*mesh.Peer) {
	switch {
	case len(refused) == 0:
		o.retryAt = 0
		return
	case o.retryAt == 0:
		o.retryAt, o.retryGap = now.Add(patience), patience
	case o.retryAt <= now:
		var ids []wire.ID
		for _, e := range refused {
			if len(ids) < maxQueries && (e.id.Height > o.retried || e == refused[len(refused)-1]) {
				ids = append(ids, e.id)
			}
		}
		for _, p := range peers[:min(len(peers), queried)] {
			o.ask(now, p, ids, false)
		}
		if last := ids[len(ids)-1]; last != refused[len(refused)-1].id {
			o.retryAt, o.retried = now.Add(maxQueryWait), last.Height
		} else {
			o.retryAt, o.retryGap, o.retried = now.Add(o.retryGap), backoff.Next(o.retryGap, rarestRetry), 0
		}
	}
	o.due = min(o.due, o.retryAt)
}

// askAgain asks those that have answered for e whether they still have it.
func (o *Outbox) askAgain(now mono.Time, e *entry) {
	for _, a := range e.answers {
		w := o.witnesses.At(a.from)
		if w.due <= now {
			o.ask(now, a.from, []wire.ID{e.id}, true)
		}
		o.due = min(o.due, w.due)
	}
}

func (o *Outbox) ask(now mono.Time, p *mesh.Peer, ids []wire.ID, urgent bool) {
	w := o.witnesses.At(p)
	urgent = urgent || w.tries > 0
	for _, id := range ids {
		e := o.find(id)
		query := frame.Query{ID: id, Passed: !e.apart && id.Height < w.passed, Pin: e.bundle == nil}
		o.send(now, p, query.Append(nil), urgent)
	}
	wait := p.Timeout() + linger // the receipt may linger
	if !urgent {
		wait += linger
	}
	wait <<= min(w.tries/3, 8) // it doubles after every third try
	w.asked, w.due = ids[len(ids)-1], now.Add(min(wait, max(maxQueryWait, p.Timeout())))
	w.tries, o.due = w.tries+1, min(o.due, w.due)
}
