package repair

import (
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/proto/neighbour"
)

// Stripes come by paths of different lengths. A member waits earlyStripes for the next while it has few,
// and lateStripes, which is just over one hop, once it is nearly done.
const earlyStripes, lateStripes = 120 * time.Millisecond, 55 * time.Millisecond

// scarceRequests is how many requests a bundle must take to count as scarce among the neighbours.
const scarceRequests = 3

// Push takes a piece from a neighbour that holds the whole bundle.
func (f *Fetcher) Push(from *neighbour.Link, push frame.Push) {
	if w := f.hinted(from, push.Piece.ID, trailing); w != nil {
		w.holders, w.hop = w.holders|from.Mask(), min(w.hop, push.Hop)
		f.collect(w, from, push.Piece)
	}
}

// Piece takes any other piece.
func (f *Fetcher) Piece(from *neighbour.Link, p frame.Piece) {
	w := f.hinted(from, p.ID, trailing)
	if w == nil {
		return
	}
	if p.Shape.Striped && w.requests == 0 {
		f.noteStripe(w)
	}
	if !w.history && w.asked.Has(from) && (!p.Shape.Striped || p.Index != from.Colour) {
		f.gauge(w, w.awaited.Has(from) || f.links.Now.Sub(w.askedAt) >= from.MinRTT())
	}
	if w.awaited.Has(from) {
		w.awaited &^= from.Mask()
		w.holders |= from.Mask()
		f.standings.At(from).strikes = 0
		if w.history {
			f.sweep.window.answered(f.typicalSize)
			f.sweep.window.sample(f.standings.At(from).answer(f.links.Now, w.askedAt, from))
		}
	}
	f.collect(w, from, p)
}

// collect adds a piece to w, and sets how long the next is waited for.
func (f *Fetcher) collect(w *want, from *neighbour.Link, p frame.Piece) {
	if w.wary && from != w.server {
		return
	}
	if w.assembly != nil && w.assembly.Shape() != p.Shape {
		// The neighbour that was asked sends a full set of its own shape, so its shape wins.
		if from != w.server || !w.holders.Has(from) || p.Shape.Striped {
			return
		}
		w.dropPieces()
	}
	if w.assembly == nil {
		if w.requests == 0 {
			if f.standings.At(from).hinted >= hintQuota {
				f.links.Counters.OverQuota++
				return
			}
			f.bill(w, from, wantCost+p.Shape.Size)
		}
		w.assembly = piece.NewAssembly(p.Shape)
	}
	if !w.assembly.Add(p.Index, p.Data) {
		return
	}
	w.silences = 0
	switch {
	case w.assembly.Short() == 0:
		f.complete(w, from)
	case w.awaited != 0:
	case p.Shape.Striped && w.requests == 0 && w.assembly.Short() > hedgedPieces:
		f.schedule(w, earlyStripes)
	case p.Shape.Striped && w.requests == 0:
		f.schedule(w, lateStripes)
	default:
		f.schedule(w, trailing)
	}
}

// complete checks the bundle that w's pieces make, and gives it to the host.
func (f *Fetcher) complete(w *want, from *neighbour.Link) {
	shape := w.assembly.Shape()
	b, err := f.links.Codec.Parse(f.links.Channel, w.assembly.Bytes())
	w.dropPieces()
	if err != nil || b.ID != w.ref || !f.links.Codec.Verify(b) {
		f.links.Counters.Rejected++
		w.wary = true
		w.silences++
		f.schedule(w, trailing)
		return
	}
	f.remove(w)
	if w.requests == 0 {
		f.slack -= f.slack / 64
	}
	f.typicalSize += (float64(shape.Size) - f.typicalSize) / 16
	f.noteStride(b)
	if shape.Striped {
		f.noteStreamed(b.ID.Height)
	}
	f.offer(w)
	if w.requests > 0 {
		f.pursuit.fruit.Add(f.links.Now, fruitMemory, 1)
	}
	f.arriving = w
	f.host.Arrived(Arrival{b, from, w.hop, w.holders, w.requests > 0, w.history, shape.Striped, f.links.Now.Sub(w.born)})
	f.arriving = nil
	if f.host.Needs(b.ID) { // the host has turned it away for now
		f.Need(b.ID)
		f.schedule(f.wants[w.ref], heldBackoff)
	}
	if w.history {
		f.sweep.window.completed(shape.Size)
	}
	f.advanceSweep()
}

// offer announces a bundle that was hard to get to the neighbours that were asked for it in vain.
func (f *Fetcher) offer(w *want) {
	if w.history || w.requests < scarceRequests || f.links.Jammed() {
		return
	}
	for _, link := range f.links.All {
		if (w.asked &^ w.holders).Has(link) {
			link.Put(frame.Have{Hop: frame.FarHop, ID: w.ref}.Append(f.links.Scratch()))
		}
	}
}

func (w *want) dropPieces() {
	if w.assembly != nil {
		w.assembly.Release()
		w.assembly = nil
	}
}
