package feed

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

const (
	// One step of a walk reads up to walkStep bundles, or about walkBytes.
	walkStep, walkBytes = 256, 64 << 10
	// walkLead is from how far above the wanted IDs a walk follows what the reader has.
	walkLead = 256
	// landmarksAt is how many bundles of one height a reader names as landmarks.
	landmarksAt = 2
)

// Walk finds what a lender lends: the ancestors of some wanted IDs that a reader lacks, each message by itself. It goes down from the wanted
// IDs and from bundles that the reader has, highest first, until only ancestors of the second kind are left.
type Walk struct {
	// Wanted holds IDs in ascending order. They are lacking whatever else the walk finds.
	Wanted []wire.ID
	// Floor is the height under which the walk follows nothing.
	Floor uint64
	// Limit bounds Found. The walk keeps the lowest, which the reader can deliver first.
	Limit int
	// Load returns a bundle, or nil if the walk is to stop there.
	Load func(wire.ID) *wire.Bundle
	// Omits, unless nil, reports whether to leave a lacking bundle out of Found.
	Omits func(wire.ID) bool

	// Found holds what the reader lacks. Once Step has returned true it is in ascending order, which is a causal one.
	Found []wire.ID
	// edge holds the IDs at which the walk goes on, in ascending order.
	edge []marked
	// lacking holds those of them that the reader lacks, in ascending order.
	lacking []wire.ID
	// read counts the bytes that the present step has loaded.
	read int
}

// mark is what a walk knows of an ID. A later one in this list overrules an earlier one.
type mark byte

const (
	lacked mark = iota
	// inLacked is for the messages of a lacking bundle, which brings them.
	inLacked
	had
	inHad
)

type marked struct {
	id   wire.ID
	mark mark
}

// Begin takes the lacking IDs to start from, in ascending order, and bundles that the reader has.
func (w *Walk) Begin(roots, has []wire.ID) {
	for _, id := range roots {
		w.note(id, lacked)
	}
	for _, id := range has {
		if len(roots) > 0 && id.Height <= roots[len(roots)-1].Height+walkLead {
			w.note(id, had)
		}
	}
}

// Step goes on for a while, and reports whether the walk has ended. It must not be called again after that.
func (w *Walk) Step() bool {
	w.read = 0
	for i := 0; i < walkStep && w.read < walkBytes; i++ {
		if len(w.lacking) == 0 {
			w.edge, w.lacking = nil, nil
			slices.Reverse(w.Found)
			return true
		}
		next := w.edge[len(w.edge)-1]
		w.edge = w.edge[:len(w.edge)-1]
		w.setLacking(next.id, false)
		w.visit(next)
	}
	return false
}

func (w *Walk) visit(m marked) {
	if !w.lacks(m) && m.mark != had {
		return
	}
	b := w.Load(m.id)
	if b == nil {
		return
	}
	w.read += len(b.Raw)
	if w.lacks(m) && (w.Omits == nil || !w.Omits(m.id)) {
		w.Found = append(w.Found[max(0, len(w.Found)+1-w.Limit):], m.id)
	}
	cited, packed := lacked, inLacked
	if m.mark >= had {
		cited, packed = had, inHad
	}
	for _, id := range b.Cites {
		w.note(id, cited)
	}
	for _, id := range b.Contents.Messages {
		w.note(id, packed)
	}
}

func (w *Walk) lacks(m marked) bool { return m.mark == lacked || among(w.Wanted, m.id) }

func (w *Walk) note(id wire.ID, with mark) {
	at, found := slices.BinarySearchFunc(w.edge, id, func(m marked, id wire.ID) int { return m.id.Compare(id) })
	switch {
	case found:
		w.edge[at].mark = max(w.edge[at].mark, with)
	case id.Height >= w.Floor || among(w.Wanted, id):
		w.edge = slices.Insert(w.edge, at, marked{id, with})
	default:
		return
	}
	w.setLacking(id, w.lacks(w.edge[at]))
}

func (w *Walk) setLacking(id wire.ID, lacks bool) {
	at, listed := slices.BinarySearchFunc(w.lacking, id, wire.ID.Compare)
	switch {
	case lacks && !listed:
		w.lacking = slices.Insert(w.lacking, at, id)
	case !lacks && listed:
		w.lacking = slices.Delete(w.lacking, at, at+1)
	}
}

// Lister is a log's index by height.
type Lister interface {
	// List appends the lowest IDs of delivered bundles from an ID up to a height, as far as into has room.
	List(from wire.ID, below uint64, into []wire.ID) []wire.ID
	Top() uint64
}

// Landmarks returns bundles at doubling distances under the top of a log, and under a height. A holder may know those
// where it does not know the log's heads, and its walk need not come all the way down from the top.
func Landmarks(log Lister, height uint64) (ids []wire.ID) {
	for _, top := range slices.Compact([]uint64{log.Top(), min(log.Top(), height+1)}) {
		for back := uint64(2); back < top; back *= 2 {
			ids = append(ids, log.List(wire.ID{Height: top - back}, top, make([]wire.ID, 0, landmarksAt))...)
		}
	}
	return ids
}

func among(sorted []wire.ID, id wire.ID) bool {
	_, found := slices.BinarySearchFunc(sorted, id, wire.ID.Compare)
	return found
}

// ascending sorts ids in place, and removes duplicates.
func ascending(ids []wire.ID) []wire.ID {
	slices.SortFunc(ids, wire.ID.Compare)
	return slices.Compact(ids)
}
