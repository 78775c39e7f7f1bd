package watermark

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/fetch"
)

// Under its watermark or its start a member does not compare logs, since it would fetch all that history. But a long, new branch
// there, as after a partition, must come faster than one message a round trip, or its holders trim it first. So once a few
// of its bundles have proved new, the member has the heights just under them listed, and twice as many each time.

const (
	// lowWalk is how many are fetched one by one first. A returning author's few old cites so list nothing.
	lowWalk = 4
	// lowDepth is the most heights that are listed at once, and so bounds the trimmed history that is fetched in vain.
	lowDepth = 4096
	// lowPause is after how long with no such bundle the next is of another branch.
	lowPause = 10 * time.Second
)

// lowBranch counts the bundles under the watermark that were fetched and parked, the last at cameAt.
type lowBranch struct {
	count  int
	cameAt mono.Time
}

// noteLowBranch takes each arrival, once it has been delivered or parked.
func (h *Watermark) noteLowBranch(now mono.Time, a *fetch.Arrival) {
	if b := a.Bundle; !a.Asked || b.ID.Height >= h.listsFrom() || !h.graph.Holds(b.ID) || h.store.InSkipped(b) {
		return
	}
	if now.Sub(h.low.cameAt) > lowPause {
		h.low.count = 0
	}
	h.low.count, h.low.cameAt = h.low.count+1, now
}

// besideLowBranch reports whether a is trimmed or skipped history that has only come because it was listed.
func (h *Watermark) besideLowBranch(a *fetch.Arrival) bool {
	return a.Listed && h.unneeded(a.Bundle)
}

// unneeded reports whether b is such history, and nothing waits for it.
func (h *Watermark) unneeded(b *wire.Bundle) bool {
	return b.ID.Height < h.store.FetchFrom() && !h.held.Holds(b.ID) && h.store.InSkipped(b) && !h.store.GivenUp(b.ID) &&
		!h.graph.Awaits(b.ID) && !slices.ContainsFunc(b.Contents.Messages, h.graph.Awaits)
}

// listsFrom returns the height under which the member fetches only what is named or cited. A listing would bring rate-limited
// history from its oldest end, whatever the room.
func (h *Watermark) listsFrom() uint64 {
	if floor := h.store.SkipState().Floor; floor > 0 && h.rateLimited(floor-1) {
		return max(floor, h.store.FetchFrom())
	}
	return h.store.FetchFrom()
}

// ListFrom returns the lowest height that a comparison may list for the sake of lead. Stride is the heights in one bundle.
func (h *Watermark) ListFrom(now mono.Time, lead wire.ID, stride float64) uint64 {
	if h.low.count < lowWalk || now.Sub(h.low.cameAt) > lowPause || lead.Height >= h.listsFrom() || !h.graph.Awaits(lead) {
		return h.listsFrom()
	}
	return lead.Height - min(uint64(2*float64(h.low.count)*stride), lowDepth, lead.Height)
}

// Walk has bundles taken in turn. If any are named, it leaves out what fetching one at a time would not have asked for:
// those under the watermark that are neither named nor cited by one that is parked.
func (h *Watermark) Walk(bundles []*wire.Bundle, named []wire.ID, take func(*wire.Bundle)) {
	wanted := map[wire.ID]bool{}
	for _, b := range bundles {
		low := len(named) > 0 && b.ID.Height < h.store.FetchFrom()
		if low && !wanted[b.ID] && !h.graph.Awaits(b.ID) && !slices.Contains(named, b.ID) || h.overflows(b) {
			continue
		}
		if take(b); low && h.graph.Holds(b.ID) && !h.IgnoresCites(b) {
			for _, id := range b.Parents {
				wanted[id] = true
			}
		}
	}
	if len(named) > 0 {
		h.endPage(bundles)
	}
}

// Needs reports whether a parked bundle waits for id, or it is a gap that the member seeks.
func (h *Watermark) Needs(id wire.ID) bool {
	return h.graph.Awaits(id) && !h.store.GivenUp(id) || h.Wants(id).Sought()
}

// UnparkSkipped takes the bundles out of the parking buffer that a skip has declined, so that nothing waits for what
// they cite. It returns, lowest first, those that a new message cites or the app has previewed. The caller adds them again.
func (h *Watermark) UnparkSkipped() (needed []*wire.Bundle) {
	for _, id := range slices.Backward(h.graph.Between(0, h.store.SkipState().SkipUnder)) {
		b := h.graph.Parked(id)
		if !h.store.InSkipped(b) && !h.store.SkippedOver(id) || h.held.InOutbox(id) != nil {
			continue
		}
		if h.graph.Unpark(id); h.Needs(id) || slices.ContainsFunc(b.Contents.Messages, h.Needs) {
			needed = append(needed, b)
		}
	}
	slices.Reverse(needed)
	return needed
}
