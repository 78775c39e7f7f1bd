package feed

import (
	"cmp"
	"math"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

const (
	// recentBundles is how many of its last bundles by other authors a reader names.
	recentBundles = 4
	// lookBack is how many records before the reader's latest bundle a read may begin, since the reader may have logged
	// its recent bundles in another order than the server. The reader lists twice as many of its own records to be skipped.
	lookBack = 16
	// maxListed bounds those, and how many of its own messages a reader looks past.
	maxListed = 512
)

// Landmarks say nothing at a holder that lacks them. So each repair that follows another lists more records to be skipped.
var listings = [...]int{2 * lookBack, 8 * lookBack, maxListed}

// positionFor returns the position for a read. A gap under the top of the log shows that the last read began too late. The request
// then has landmarks, from which the holder finds all that was passed. So has that of a follower which changes its holder, since
// the two may have logged in different orders.
func (r *Reader) positionFor(d *read, gaps []wire.ID) Request {
	h, m := d.holder, r.config.Member
	at := slices.IndexFunc(gaps, func(id wire.ID) bool { return id.Height >= m.FetchFrom() })
	if d.repairs = at >= 0 && gaps[at].Height <= m.Top(); !d.repairs {
		r.repairsInARow = 0
	}
	q := r.position(listings[min(r.repairsInARow, len(listings)-1)])
	if h.mirror && r.config.Positions != nil {
		h.after = cmp.Or(r.config.Positions.Load(AnyMirror), h.after)
	}
	if m.Holds(h.after) {
		q.After = h.after
	}
	switch {
	case d.repairs:
		q.Landmarks, q.Thorough = r.landmarks(gaps[at].Height), r.repairsInARow > 0
	case r.Switched || h.mirror && r.last != nil && r.last != h:
		q.Landmarks = r.landmarks(q.Top)
	}
	return q
}

// landmarks returns bundles that show what the member has, above all near a height.
func (r *Reader) landmarks(height uint64) []wire.ID {
	ids := ascending(slices.Concat(Landmarks(r.config.Member, height), r.config.Member.Heads()))
	return ids[:min(len(ids), maxLandmarks)]
}

// position returns a request that says where the member's log stands. It lists so many records before the recent ones, to be skipped.
func (r *Reader) position(listed int) Request {
	m := r.config.Member
	q := Request{Top: m.Top(), Floor: m.FetchFrom()}
	passed := 0
	for id := range m.Latest {
		if len(q.Recent) == recentBundles {
			passed++
		}
		if passed == 0 && !r.wrote(id) {
			q.Recent = append(q.Recent, id)
		} else {
			q.Skip = append(q.Skip, ShortHash(id))
		}
		if passed == listed || len(q.Skip) == maxListed {
			break
		}
	}
	q.Recent = ascending(append(q.Recent, r.highest()...))
	for _, id := range m.Parked(0, math.MaxUint64) {
		if len(q.Skip) < maxSkipped && !m.Incomplete(id) {
			q.Skip = append(q.Skip, ShortHash(id))
		}
	}
	if id, start := m.Partial(); len(start) > 0 {
		q.Partial = partialOf(id, start)
	}
	return q
}

// highest returns the member's highest heads, but none of its own messages. If the highest is one, it adds bundles from just
// under that. The last records may be old history that has filled a gap, but these are never old.
func (r *Reader) highest() []wire.ID {
	m := r.config.Member
	heads := m.Heads()
	ids := slices.Clone(heads[max(0, len(heads)-recentBundles):])
	if top := topID(heads); top.Height > recentBundles && r.wrote(top) {
		ids = append(ids, m.List(wire.ID{Height: top.Height - recentBundles}, top.Height, make([]wire.ID, 0, recentBundles))...)
	}
	return slices.DeleteFunc(ids, r.wrote)
}

// wrote reports whether id holds only messages of this node's key. Where a keeper has logged that says nothing of what else the member has.
func (r *Reader) wrote(id wire.ID) bool {
	b := r.config.Member.Bundle(id)
	return b != nil && b.Publisher == r.config.Self && byPublisher(b)
}
