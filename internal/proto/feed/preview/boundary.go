package preview

import (
	"encoding/binary"
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// To skip ahead, a member has a keeper split its log in two. The member gives up the older part, and reads the newer one as usual.
//
// For example, the log is A B C D E in one chain, and the member has A and has previewed D and E. The split comes before D.
// D cites C, so C becomes a gap, which stands for B as well. The cut covers A, B and C, so those are marked late if they ever come.

const (
	// The newer part has at least screenful entries, and reaches back to the first previewed message, as far as tailBytes allow.
	screenful = 50
	tailBytes = 512 << 10
)

// Boundary describes the older part.
//
//	cut | late under | count, IDs (edge) | a bit for each previewed ID | the same for those that are lost
type Boundary struct {
	// Cut covers the messages that the keeper has had. They may follow others, under the height LateUnder.
	Cut       cut.Cut
	LateUnder uint64
	// Edge holds, in ascending order, its heads and whatever else the newer part cites of it.
	Edge []wire.ID
	// Previewed holds those of the IDs in the request that are in it, and Newer the others.
	Previewed, Newer []wire.ID
	// Lost holds those of the others that the keeper has certainly never had. One of an earlier release does not say.
	Lost []wire.ID
}

// Split returns the encoded Boundary for a member that has previewed some IDs.
func (l *Log) Split(previewed []wire.ID) ([]byte, error) {
	first, at, err := l.tailStart(previewed)
	if err != nil {
		return nil, err
	}
	older := func(id wire.ID) bool {
		place, found := l.Store.Locate(id)
		return found && place < at || !found && !l.Store.Unsynced(id)
	}
	edge := slices.Clone(l.Store.DurableHeads())
	var tail []wire.ID
	l.Store.Scan(at, 1, func(id wire.ID) bool { // it reads nothing, and so goes on to the end
		tail = append(tail, id)
		return false
	})
	for _, id := range tail {
		b := l.Store.Get(id)
		if b == nil {
			return nil, store.ErrDamaged
		}
		edge = append(append(edge, b.Cites...), b.Contents.Messages...)
	}
	edge = slices.DeleteFunc(ascending(edge), func(id wire.ID) bool { return !older(id) })
	// A cut that the keeper has borrowed may cover messages that none of its heads follows, and no gap would stand for those.
	past, _, err := l.Store.Present(first, 0)
	if err != nil {
		return nil, err
	}
	answer := wire.AppendIDs(binary.AppendUvarint(past.Append(nil), l.Store.WholeFrom()), edge)
	answer = appendSubset(answer, previewed, func(id wire.ID) bool { return l.Store.Had(id) && older(id) })
	answer = appendSubset(answer, previewed, func(id wire.ID) bool { return l.Store.Lookup(id) == store.Absent && id.Height >= l.Store.WholeFrom() })
	return answer, errors.Join(l.Store.CheckSettled(), l.Store.ReadFault())
}

// tailStart returns the position of an entry in the first record of the newer part, and the cursor of that record.
func (l *Log) tailStart(previewed []wire.ID) (store.Position, store.Cursor, error) {
	first, end := l.Store.First(), l.Store.End()
	if first == end {
		return first, 0, nil
	}
	last, err := l.Store.EntryAt(end.Index)
	if err != nil {
		return first, 0, err
	}
	start := last.Message.ID
	at, _ := l.Store.Locate(start)
	extend := func(id wire.ID) bool {
		place, found := l.Store.Locate(id)
		fits := found && (place >= at || l.Store.BytesFrom(place) <= tailBytes)
		if fits && place < at {
			start, at = id, place
		}
		return fits
	}
	for index := end.Index - 1; index > first.Index && index+screenful > end.Index; index-- {
		e, err := l.Store.EntryAt(index)
		if err != nil {
			return first, 0, err
		}
		if !extend(e.Message.ID) {
			break
		}
	}
	for _, id := range previewed {
		if b := l.Store.Get(id); b != nil && b.Solo() { // a packed head has no entry
			extend(id)
		}
	}
	e, err := l.Store.Entry(start)
	return e.Position, at, err
}

// ReadBoundary reads the answer to a request with those IDs.
func ReadBoundary(r *wire.Reader, previewed []wire.ID) Boundary {
	b := Boundary{Cut: cut.Read(r), LateUnder: r.Height(), Edge: r.IDs(nil, r.Len()), Previewed: readSubset(r, previewed)}
	if r.Len() > 0 {
		b.Lost = readSubset(r, previewed)
	}
	b.Newer = slices.DeleteFunc(slices.Clone(previewed), func(id wire.ID) bool { return slices.Contains(b.Previewed, id) })
	return b
}

// SkipMarkers returns what a member must store in order to skip the older part, or nil if it lacks nothing of that.
// Shown holds the messages that its app has previewed and its log lacks. They become gaps of their own, which it fetches with the news,
// unless they are known to lie in the newer part. The request lacks those that were previewed since, so the keeper has said nothing of them.
//
// Under the height floor the member has trimmed or skipped the history already. It cannot tell there which IDs it has had, so those are no reason to skip.
func (b *Boundary) SkipMarkers(floor uint64, lacks func(wire.ID) bool, shown []wire.ID) []store.SkipMarker {
	gaps := slices.DeleteFunc(ascending(slices.Concat(b.Edge, b.Previewed)), func(id wire.ID) bool { return !lacks(id) })
	if len(gaps) == 0 || gaps[len(gaps)-1].Height < floor {
		return nil
	}
	top := gaps[len(gaps)-1].Height
	skipped := store.SkipMarker{Reason: store.SkippedAhead, Cut: b.Cut.Capped(top), Floor: top + 1, SkipUnder: top + 1, LateUnder: min(top+1, b.LateUnder)}
	newer := func(id wire.ID) bool {
		return id.Height > top || slices.Contains(b.Newer, id) && !slices.Contains(gaps, id)
	}
	wanted := store.SkipMarker{Reason: store.Previewed, Gaps: ascending(slices.DeleteFunc(slices.Clone(shown), newer))}
	for _, id := range wanted.Gaps {
		if lacks(id) && !slices.Contains(gaps, id) { // if it lies in the newer part after all, the cut does not cover what it follows
			wanted.LateUnder = id.Height
		}
	}
	skipped.Gaps = slices.DeleteFunc(gaps, func(id wire.ID) bool { return slices.Contains(wanted.Gaps, id) })
	return []store.SkipMarker{wanted, skipped} // a status lists the latest gaps
}
