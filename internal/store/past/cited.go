package past

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A gap that turns up is logged after what cites it. It must not become a head then, or every neighbour would fetch it, and the
// member's next message would cite it. So the skip markers say which gaps the log cites. A lost mark only costs a needless head. A false
// one would break causal order, so none is stored before the bundle that proves it.

// citing holds the gaps that bundles cite which are not yet durable. The running commit covers the first few.
type citing struct {
	ids     []wire.ID
	syncing int
}

// Cite notes gaps that the log, as it is now, is proven to follow.
func (v *SkipMarkers) Cite(gaps []wire.ID) { v.citing.ids = append(v.citing.ids, gaps...) }

// Cited reports whether id is a gap that a logged bundle is known to cite.
func (v *SkipMarkers) Cited(id wire.ID) bool {
	return v.IDs[id] >= cited || slices.Contains(v.citing.ids, id)
}

// Fill follows the logging of b. The cited gaps that it fills are the first to make room for others.
func (v *SkipMarkers) Fill(b *wire.Bundle) {
	for _, id := range append([]wire.ID{b.ID}, b.Contents.Messages...) {
		if v.IDs[id] == cited {
			v.IDs[id] = filled
		}
	}
}

// FinishCites takes what became of a commit of the log up to an index. It reports whether another must store new marks.
func (v *SkipMarkers) FinishCites(through uint64, err error) (marked bool) {
	if err != nil {
		v.citing = citing{}
	}
	for _, id := range v.citing.ids[:v.citing.syncing] {
		if v.IDs[id] == givenUp {
			v.IDs[id], v.citedBy, v.Listed, marked = cited, through, true, true
		}
	}
	v.citing = citing{ids: slices.Delete(v.citing.ids, 0, v.citing.syncing)}
	return marked
}

// Uncited takes the heads that a start has found in a log with that last index, and returns the true ones. If the log has
// lost its end, the marks are dropped.
func (v *SkipMarkers) Uncited(heads []wire.ID, end uint64) []wire.ID {
	if end < v.citedBy {
		for id, kind := range v.IDs {
			v.IDs[id] = min(kind, givenUp)
		}
		v.citedBy, v.Listed = 0, true
	}
	return slices.DeleteFunc(heads, v.Cited)
}

// boundGaps cuts the list of gaps to MaxGaps. Filled ones go first, and then the oldest.
func (v *skipState) boundGaps() {
	excess := len(v.Gaps) - MaxGaps
	v.Gaps = slices.DeleteFunc(v.Gaps, func(id wire.ID) bool {
		goes := excess > 0 && v.IDs[id] == filled
		if goes {
			excess--
		}
		return goes
	})
	v.Gaps = v.Gaps[max(0, excess):]
}
