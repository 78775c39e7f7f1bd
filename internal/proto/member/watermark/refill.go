package watermark

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/fetch"
	"kestrel.example/skein/internal/store"
)

// A gap stands for all that it follows. Those who were in reach may have trimmed or skipped what an absent member holds, and no
// height shows whether that was written before this one joined. So a gap that turns up brings its ancestors, a stretch at a
// time. Wherever a stretch ends, what it cites becomes the next gap, so that nothing waits for long and no hole goes unlisted.
//
// A refill is the member's own affair. It takes only what its log is proven to follow, and none of that becomes a head or is relayed.

// A stretch ends stretchDepth cites under its gap, or once stretchLimit is parked. A Sync may wait for it.
const stretchDepth = 7

// refillEcho is for how long after a refill's last arrival further answers to its requests may come.
const refillEcho = 3 * time.Second

// depth returns how many cites of parked bundles lead down to id from a gap that the log cites, if a few do.
func (h *Watermark) depth(id wire.ID) (cites int, found bool) {
	if h.store.Skipped() == 0 || id.Height >= h.store.WholeFrom() {
		return 0, false
	}
	for ; !h.store.CitesGap(id); cites++ {
		if found = h.graph.Awaits(id); found {
			id = h.graph.Waiter(id).Of
		} else {
			id, found = h.graph.Enclosing(id)
		}
		if !found || cites == longestRun {
			return 0, false
		}
	}
	return cites, true
}

// precedesLog reports whether a logged bundle is proven to follow id.
func (h *Watermark) precedesLog(id wire.ID) bool {
	_, found := h.depth(id)
	return found
}

// log appends b, and notes the given-up history that it cites. Any other gap is news to the neighbours too when it turns up,
// and so is whatever fills a keeper's hole.
func (h *Watermark) log(b *wire.Bundle) error {
	write := h.store.AppendExactly
	if h.precedesLog(b.ID) {
		write = h.store.AppendAncestor
	}
	err := write(b)
	if err == nil && h.store.Skipped() > 0 && !h.keeps() {
		h.store.NoteCitedGaps(slices.DeleteFunc(slices.Clone(b.Cites), func(id wire.ID) bool { return !h.stillLacks(id) || h.Wants(id) == AsMessage }))
	}
	return err
}

// Sift has an arrival taken, or the part of it that the member wants. A message is served in its bundle, but the log
// need not follow the rest of that.
func (h *Watermark) Sift(now mono.Time, a *fetch.Arrival, take func(*fetch.Arrival)) {
	parts := h.ancestorsIn(a.Bundle)
	for _, part := range parts {
		if h.refillsUntil = now.Add(refillEcho); !h.overflows(part) {
			take(&fetch.Arrival{Bundle: part, From: a.From, Hop: a.Hop, Holders: a.Holders, Asked: a.Asked, History: true})
		}
	}
	if len(parts) == 0 && !h.besideRefill(now, a) && !h.besideLowBranch(a) {
		take(a)
		h.noteLowBranch(now, a)
	}
}

// besideRefill reports whether a is skipped history that a refill has fetched for a message which has come since.
func (h *Watermark) besideRefill(now mono.Time, a *fetch.Arrival) bool {
	return a.Asked && now < h.refillsUntil && h.unneeded(a.Bundle) && slices.ContainsFunc(a.Bundle.Contents.Messages, h.held.Holds)
}

// ancestorsIn returns b if the log follows it. Of other skipped history that is not needed whole, it returns the lacking
// messages that the log follows.
func (h *Watermark) ancestorsIn(b *wire.Bundle) (parts []*wire.Bundle) {
	if h.precedesLog(b.ID) {
		return []*wire.Bundle{b}
	}
	if !h.store.InSkipped(b) || h.graph.Awaits(b.ID) || h.store.GivenUp(b.ID) {
		return nil
	}
	for i := range b.Messages {
		if m := &b.Messages[i]; h.precedesLog(m.ID) && !h.held.Holds(m.ID) {
			parts = append(parts, m.Alone())
		}
	}
	return parts
}

// RateLimitsRefills reports whether the member is no keeper, and has a byte limit.
func (h *Watermark) RateLimitsRefills() bool { return !h.keeps() && h.room() > 0 }

// rateLimited reports whether a byte limit bounds what the member gets back of that height. That holds from the moment that it
// gives the history up, and even if no cut covers that, as when the neighbour that was asked for one has stalled.
func (h *Watermark) rateLimited(height uint64) bool {
	return height < h.store.SkipState().Floor && h.RateLimitsRefills() && h.regrets(height)
}

// comesInStretches reports whether b is skipped history, or a rate-limited ancestor of the log.
func (h *Watermark) comesInStretches(b *wire.Bundle) bool {
	return h.store.InSkipped(b) || h.rateLimited(b.ID.Height) && h.endsLimitedStretch(b)
}

// skips reports whether b is skipped history, and no part of a stretch but its end.
func (h *Watermark) skips(b *wire.Bundle) bool {
	if !h.comesInStretches(b) {
		return false
	}
	depth, found := h.depth(b.ID)
	return !found || depth >= stretchDepth || int64(h.graph.Bytes()) >= h.stretchLimit() || !h.regrets(b.ID.Height) || !h.hasRoom(b.ID.Height) || h.choseToSkip(b)
}

// endsLimitedStretch reports whether b is part of a refill under a byte limit, and each cite that it lacks would become a gap.
// Nothing is then dropped in silence if its cites are not followed. To follow them would park a whole run of one author's
// messages, which are logged at once whatever the room, and would push newer messages out.
func (h *Watermark) endsLimitedStretch(b *wire.Bundle) bool {
	unlisted := func(id wire.ID) bool { return !h.regrets(id.Height) && !h.held.Satisfied(id) }
	return h.room() > 0 && h.precedesLog(b.ID) && !h.choseToSkip(b) && !slices.ContainsFunc(b.Cites, unlisted)
}

// EndsStretch reports whether id is skipped history for which a gap waits. If it does not come at once, it is the next gap, and for the same reason.
func (h *Watermark) EndsStretch(id wire.ID) (store.Reason, bool) {
	for !h.keeps() && id.Height < h.store.SkipState().SkipUnder && h.graph.Awaits(id) {
		if id = h.graph.Waiter(id).Of; h.store.GivenUp(id) {
			return h.store.Reason(id), true
		}
	}
	return store.Automatic, false
}

// endPage ends the stretches that a keeper's page has left waiting, since the member may not stay for another.
func (h *Watermark) endPage(bundles []*wire.Bundle) {
	var gaps []wire.ID
	for _, b := range bundles {
		if h.graph.Holds(b.ID) && h.regrets(b.ID.Height) && h.precedesLog(b.ID) && !h.choseToSkip(b) {
			gaps = append(gaps, b.Cites...)
		}
	}
	gaps = slices.DeleteFunc(gaps, func(id wire.ID) bool { return h.held.Satisfied(id) || h.graph.Holds(id) || h.graph.Enclosed(id) != nil })
	if slices.SortFunc(gaps, wire.ID.Compare); len(gaps) > 0 && h.store.ReadFault() == nil {
		h.store.AddSkipMarker(store.SkipMarker{Gaps: gaps, Cited: gaps, LateUnder: gaps[len(gaps)-1].Height + 1})
	}
}
