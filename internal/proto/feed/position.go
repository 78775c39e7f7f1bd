package feed

import (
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
	// When a second seat has covered for the packer, holders have the two chains in different orders. So a follower that changes
	// its holder moves its position back by shortRewind, and spares itself the gap.
	shortRewind = 64
	// Landmarks say nothing at a holder that lacks them. So each repair that follows another lists listGrowth times as many records.
	listGrowth = 4
	// maxOwn is how many of its own messages a reader looks past for those.
	maxOwn = 512
)

// position returns a request that says where the member's log stood so many records ago. It skips those records, and the listed ones before.
func (r *Reader) position(back, listed int) Request {
	m := r.config.Member
	q := Request{Top: m.Top(), Floor: m.FetchFrom()}
	passed, lowest := 0, q.Top+1
	for id := range m.Latest {
		lowest = min(lowest, id.Height)
		if len(q.Recent) == recentBundles {
			passed++
		}
		if passed == 0 && len(q.Skip) >= back && !r.wrote(id) {
			q.Recent = append(q.Recent, id)
		} else {
			q.Skip = append(q.Skip, ShortHash(id))
		}
		if passed == listed || len(q.Skip) == maxOwn {
			break
		}
	}
	if back == 0 {
		q.Recent = append(q.Recent, r.highestHeads()...)
	} else if len(q.Skip) <= back && len(q.Recent) == 0 { // the whole log is skipped, but it may be only the end of a long history
		q.Top = lowest - 1
	}
	q.Recent = ascending(q.Recent)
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

// highestHeads leaves out the member's own messages. The last records may be old history that has filled a gap, but these are never old.
func (r *Reader) highestHeads() []wire.ID {
	heads := r.config.Member.Heads()
	return slices.DeleteFunc(slices.Clone(heads[max(0, len(heads)-recentBundles):]), r.wrote)
}

// readsPacked reports whether the last record of the log is a packed bundle.
func (r *Reader) readsPacked() bool {
	b := r.config.Member.Bundle(r.latest())
	return b != nil && !b.Solo()
}

// wrote reports whether id holds only messages of this node's key. Where a keeper has logged that says nothing of what else the member has.
func (r *Reader) wrote(id wire.ID) bool {
	b := r.config.Member.Bundle(id)
	byOther := func(m wire.Message) bool { return m.Author != r.config.Self }
	return b != nil && b.Publisher == r.config.Self && !slices.ContainsFunc(b.Messages, byOther)
}
