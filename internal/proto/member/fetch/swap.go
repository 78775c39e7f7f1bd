package fetch

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// When many relays fail at once, nobody gets enough of a striped bundle, but any few neighbours have enough between
// them. So a member that is short itself answers with the pieces that it has. It cannot check those yet. So it does this
// only in such a failure, and only with what came unasked: a false piece travels one hop further at most, and the
// bundle's hash still rejects it.

// bereaved reports whether over an eighth of the neighbours, and at least three, have just stopped answering.
func (f *Fetcher) bereaved() bool {
	doubted := 0
	for _, p := range f.View.Peers() {
		if p.Doubted {
			doubted++
		}
	}
	return doubted >= 3 && 8*doubted > len(f.View.Peers())
}

// swap sends the asker the pieces that it lacks of a bundle that is short here too. It returns the request for what is
// still owed, and false if nothing is.
func (f *Fetcher) swap(now mono.Time, to *mesh.Peer, r frame.Want) (rest frame.Want, owed bool) {
	w := f.wants[r.ID]
	if w == nil || w.assembly == nil || w.wary || !w.assembly.Shape().Striped || r.Flags&frame.WantStriped == 0 || !f.bereaved() {
		return r, true
	}
	shape := w.assembly.Shape()
	left := min(shape.K()-r.Have.Len()+r.Spare, int(r.Most))
	for i := 0; i < shape.N() && left > 0; i++ {
		index := i
		if r.Flags&frame.WantFromEnd != 0 {
			index = shape.N() - 1 - i
		}
		data := w.assembly.Piece(index)
		if data == nil || !w.came.Has(index) || r.Have.Has(index) {
			continue
		}
		answer := frame.Answer{Flags: frame.AnswerShort, Stamp: r.Stamp, Piece: frame.Piece{ID: r.ID, Shape: shape, Index: index, Data: data}}
		f.scratch = answer.Append(f.scratch[:0])
		f.Out.Send(now, to, pace.Terms{
			Class: pace.Answer, Life: r.Patience, Apart: true, Key: keyOf(frame.KindAnswer, r.ID, index), Cargo: pace.Cargo{ID: r.ID, Bytes: len(data)},
		}, f.scratch)
		r.Have, left = r.Have.With(index), left-1
	}
	r.Most = uint8(max(left, 0))
	return r, left > 0
}

// swapped takes a piece from a neighbour that does not hold the bundle. If the request times out, another is asked.
func (f *Fetcher) swapped(now mono.Time, from *mesh.Peer, p frame.Piece) {
	w := f.wants[p.ID]
	if w == nil || !w.asked || w.wary || w.assembly == nil || w.assembly.Shape() != p.Shape || !w.assembly.Add(p.Index, p.Data) {
		return
	}
	w.answered, w.silences = true, 0
	if f.refund(now, w); w.assembly.Short() == 0 {
		f.complete(now, w, from)
	}
}
