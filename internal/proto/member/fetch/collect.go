package fetch

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/net/mesh"
)

// Push takes an unasked piece from a neighbour that holds the whole bundle, which has come so many hops.
func (f *Fetcher) Push(now mono.Time, from *mesh.Peer, p frame.Piece, hop frame.Hop) {
	if w := f.unasked(now, from, p); w != nil {
		f.hold(w, from)
		w.hop = min(w.hop, hop)
		f.collect(now, w, from, p)
	}
}

// Piece takes any other unasked piece.
func (f *Fetcher) Piece(now mono.Time, from *mesh.Peer, p frame.Piece) {
	if w := f.unasked(now, from, p); w != nil {
		f.collect(now, w, from, p)
	}
}

// unasked returns the want that p may be added to, or nil.
func (f *Fetcher) unasked(now mono.Time, from *mesh.Peer, p frame.Piece) *want {
	w := f.wants[p.ID]
	if w == nil {
		if f.holds(p.ID) {
			f.overtaken(from, p)
			return nil
		}
		if w = f.add(now, p.ID, from.Slot, false, true); w == nil {
			return nil
		}
	}
	if w.hear(from); w.wary {
		return nil
	}
	if w.assembly != nil {
		if w.assembly.Shape() != p.Shape {
			return nil
		}
		return w
	}
	if w.cost > 0 {
		f.bill(w, wantBytes+p.Shape.Size)
	}
	w.assembly = piece.NewAssembly(p.Shape)
	return w
}

// collect adds an unasked piece to w, and sets how long the next is waited for.
func (f *Fetcher) collect(now mono.Time, w *want, from *mesh.Peer, p frame.Piece) {
	w.came = w.came.With(p.Index)
	switch a := w.assembly; {
	case !a.Add(p.Index, p.Data):
	case a.Short() == 0:
		f.complete(now, w, from)
	case !w.asked && !w.queued:
		f.await(now, w, begun, from)
	}
}

// Answer takes a piece that was asked for.
func (f *Fetcher) Answer(now mono.Time, from *mesh.Peer, answer frame.Answer) {
	p, l := answer.Piece, f.links.At(from)
	w := f.wants[p.ID]
	// Even an answer that comes too late to be of use says how long answers take.
	if history := answer.Flags&frame.AnswerHistory != 0; history || w != nil && w.asked {
		took := l.answered(now, answer.Stamp)
		f.Node.answers.Add(now, f.Node.memory(), 1)
		if s := l.share; history && s != nil && took <= frame.MaxWait {
			s.source.sample(from, took, len(p.Data))
			s.source.judgeLoss(from.PacketsIn(), s.packets)
			s.packets, s.source.heardAt = from.PacketsIn(), now
		}
	}
	if answer.Flags&frame.AnswerShort != 0 {
		f.swapped(now, from, p)
		return
	}
	if w == nil || !w.asked || w.wary && from != w.last {
		return
	}
	if w.assembly != nil && w.assembly.Shape() != p.Shape {
		if from != w.server {
			return
		}
		w.dropPieces() // a server that cuts it otherwise sends a full set
	}
	if w.assembly == nil {
		if w.assembly = piece.NewAssembly(p.Shape); w.guess > 0 {
			f.rateLimit.correct(now, w, p.Shape.Size)
		}
	}
	f.hold(w, from)
	if w.assembly.Add(p.Index, p.Data) {
		w.gained, w.answered = true, true
		if !w.wary {
			w.silences = 0
		}
	}
	// Copies of what is held must not put off the timeout.
	if w.gained && answer.Stamp == stampOf(w.askedAt) && (from == w.server || from == w.second) {
		w.got, w.of = w.got+1, max(int(answer.Of), w.got+1)
		f.awaitRest(now, w, from)
	}
	if w.assembly.Short() == 0 {
		f.complete(now, w, from)
	}
}

// awaitRest takes a piece of the answer that w waits for, and sets how long the rest is waited for.
func (f *Fetcher) awaitRest(now mono.Time, w *want, from *mesh.Peer) {
	l := f.links.At(from)
	var wait time.Duration
	if w.got < w.of || w.second != nil {
		wait = from.Timeout() - from.RTT() + l.spacing*time.Duration(min(max(w.of-w.got, 1), 3)+1)
	}
	f.setTimer(w, now.Add(wait))
	if w.bytes > 0 {
		l.share.pass(w.offset + int64(w.bytes*w.got/w.of))
		if l.share.source.hasRoom() {
			f.wake(now)
		}
	}
}

// complete checks the bundle that w's pieces make.
func (f *Fetcher) complete(now mono.Time, w *want, from *mesh.Peer) {
	shape := w.assembly.Shape()
	b, err := f.Codec.Parse(f.Channel, w.assembly.Bytes())
	w.dropPieces()
	later := w.history && w.listed && f.Behind() >= listedAhead/2
	if err != nil || b.ID != w.id || !later && !f.Codec.Verify(b) {
		f.Rejected++
		f.land(w)
		f.dequeue(w)
		if w.wary || w.asked && !shape.Striped {
			w.silences, w.shunned = w.silences+1, from
		}
		w.wary = true
		f.setTimer(w, now)
		return
	}
	server := w.server
	f.remove(w)
	f.refund(now, w)
	if w.answered && (w.history || !shape.Striped) {
		f.typical += (float64(shape.Size) - f.typical) / 16
	}
	if !w.history {
		f.learn(w, from)
		l := f.links.At(from)
		l.wasLevel = l.wasLevel || shape.Striped
		if !w.asked {
			f.talkUntil = now.Add(talkMemory)
		}
	}
	if a := (Arrival{b, from, w.hop, w.holders, w.answered, w.history, w.listed, shape.Striped, now.Sub(w.born)}); later {
		f.checkLater(now, a)
	} else {
		f.arrive(now, a)
	}
	if server != nil {
		f.wake(now)
	}
}

func (f *Fetcher) arrive(now mono.Time, a Arrival) {
	for _, id := range a.Bundle.Contents.Messages { // a request for one would only be answered with this bundle's ID
		if w := f.wants[id]; w != nil && w.queued && !w.listed && !f.View.Needs(id) {
			f.remove(w)
		}
	}
	if f.Arrivals = append(f.Arrivals, a); a.History {
		f.fruitAt, f.links.At(a.From).fruitAt = now, now
		f.fetched, f.offers.due = append(f.fetched, offer{a.Bundle.ID, a.Holders}), min(f.offers.due, now.Add(offerEvery+8*a.From.Lag()))
	}
}
