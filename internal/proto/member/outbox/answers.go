package outbox

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// debt is a neighbour's query about a message that is not yet in this member's log.
type debt struct {
	to *mesh.Peer
	id wire.ID
	at mono.Time
}

// mostDebts is how many of the queries that came together are answered later: a few pins, and the message that goes with them.
const mostDebts = 4

// Query answers a neighbour's request for a receipt, now or once it can. It reports whether the neighbour
// was waiting already, which means that the message is not on its way here and should be fetched.
func (o *Outbox) Query(now mono.Time, from *mesh.Peer, q frame.Query, peers []*mesh.Peer) (lacking bool) {
	if q.Glance {
		if o.log.Settled(q.ID) {
			o.answer(now, from, q.ID, len(peers), false)
		}
		return false
	}
	w := o.witnesses.At(from)
	waiting, repeated := o.makeRoom(now, from, q.ID), w.lastQuery == q.ID
	w.lastQuery = q.ID
	if q.Passed || o.log.Leaving() || o.log.Settled(q.ID) {
		o.answer(now, from, q.ID, len(peers), waiting || repeated)
		return false
	}
	o.owed = append(o.owed, debt{from, q.ID, now})
	return waiting || repeated
}

// makeRoom forgets the queries that a further one from p replaces, and reports whether p was waiting for any.
func (o *Outbox) makeRoom(now mono.Time, p *mesh.Peer, id wire.ID) (waiting bool) {
	kept := 0
	for i, d := range slices.Backward(o.owed) {
		if d.to != p {
			continue
		}
		if waiting, kept = true, kept+1; d.at != now || d.id == id || kept >= mostDebts {
			o.owed = slices.Delete(o.owed, i, i+1)
		}
	}
	return waiting
}

// answerOwed answers the queries whose messages have reached the disk.
func (o *Outbox) answerOwed(now mono.Time, peers []*mesh.Peer) {
	o.owed = slices.DeleteFunc(o.owed, func(d debt) bool {
		settled := o.log.Settled(d.id)
		if settled {
			o.answer(now, d.to, d.id, len(peers), false)
		}
		return settled
	})
}

func (o *Outbox) answer(now mono.Time, to *mesh.Peer, id wire.ID, links int, urgent bool) {
	receipt := frame.Receipt{
		ID: id, From: o.log.WholeFrom(), Mark: o.mark, Others: min(links+o.log.Absent(), frame.MaxOthers),
		Skipped: !o.log.Had(id), Leaving: o.log.Leaving(),
	}
	if receipt.Skipped && o.log.InDoubt(id) { // that would be a refusal, and the neighbour asks again
		return
	}
	o.send(now, to, receipt.Append(nil), urgent || links <= Quorum)
}

func (o *Outbox) send(now mono.Time, to *mesh.Peer, encoded []byte, urgent bool) {
	terms := pace.Terms{Class: pace.Control, Life: maxQueryWait, Linger: linger}
	if urgent {
		terms.Linger = 0
	}
	o.out.Send(now, to, terms, encoded)
}
