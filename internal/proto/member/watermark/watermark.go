// Package watermark keeps delivery exactly-once for bundles that are older than a member remembers. The watermark is the
// height under which the member has forgotten the IDs that it has trimmed. Every member and keeper that trims or skips
// history runs it.
//
// Under its watermark a member cannot tell by an ID whether it has had a bundle. It fetches the bundle, and goes by
// its own cut: a message is new if it is higher, or dated later, than all that the member has trimmed of its chain.
package watermark

import (
	"errors"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/causal"
	"kestrel.example/skein/internal/proto/member/holdings"
	"kestrel.example/skein/internal/store"
)

const (
	// Up to maxRefetched trimmed bundles that were fetched again, of refetchedBytes in all, are kept for neighbours.
	maxRefetched, refetchedBytes = 256, 512 << 10
	// longestRun is how many messages of one author are followed back into skipped history.
	longestRun = 256
)

// ErrSkipping refuses a bundle until a commit has stored the report of what it leaves out.
var ErrSkipping = errors.New("a gap is being stored")

// Neighbours is what a Watermark asks about other members.
type Neighbours interface {
	// NeighbourKeeps reports whether some neighbour's history reaches down to a height.
	NeighbourKeeps(height uint64) bool
}

// Watermark is one member's.
type Watermark struct {
	store      *store.Store
	graph      *causal.Graph
	held       *holdings.Holdings
	settings   *folder.Settings
	neighbours Neighbours
	room       func() int64
	// lastRoom is what room returned to NoteRoom.
	lastRoom int64

	// refetched holds the latest trimmed bundles that were fetched again to be recognised.
	refetched []*wire.Bundle
	low       lowBranch
	holes     holes
	siblings  siblingTops
	search    holeSearch
	// refillsUntil is when a refill counts as over, if nothing more comes for it.
	refillsUntil mono.Time
}

// New returns the watermark of a store. Room returns how large the log may grow, or 0 for any size.
func New(s *store.Store, graph *causal.Graph, held *holdings.Holdings, settings *folder.Settings, neighbours Neighbours, room func() int64) *Watermark {
	return &Watermark{store: s, graph: graph, held: held, settings: settings, neighbours: neighbours, room: room}
}

// Append logs b, or counts it as delivered if it was trimmed here. Whatever that may leave undelivered is
// reported first, so that nothing comes twice and nothing is dropped in silence. It reports whether b lies under the
// watermark, and its IDs are now known again.
func (h *Watermark) Append(b *wire.Bundle) (recognised bool, err error) {
	if start := h.settings.Start; start != nil && b.Contents.Low < start.Height && h.store.WholeFrom() < start.Height {
		// The store has lost its record of the start, so any lower message may precede what the log has. A folder of
		// format 1 never had one: its log holds those messages, ahead of the app's first entry.
		w := store.SkipMarker{Start: start.Height}
		if start.Index == 0 || h.store.End().Index < start.Index {
			w.LateUnder = start.Height
		}
		return false, h.skipFirst(w)
	}
	if h.givesUp(b) {
		return false, ErrSkipping
	}
	uncovered := h.rateLimited(b.ID.Height) && !h.store.InSkipped(b) && h.skips(b)
	if b.Contents.Low >= h.store.FetchFrom() && !uncovered {
		return false, h.log(b)
	}
	w := h.store.SkipMarkerFor(b)
	if h.store.SkipsAncestors(b) || uncovered && b.ID.Height > h.store.SkipState().LateUnder {
		w.LateUnder = max(w.LateUnder, b.ID.Height)
	}
	next := h.owedCites(b)
	if h.precedesLog(b.ID) {
		w.Cited = next
	}
	if w.Gaps = append(w.Gaps, next...); w.Marks() {
		if err := h.store.ReadFault(); err != nil { // what seems to be lacking may be here
			return false, err
		}
		return false, h.skipFirst(w)
	}
	if !h.store.Old(b) {
		if err := h.log(b); err != nil {
			return false, err
		}
	}
	h.store.Recognise(b)
	return true, nil
}

// givesUp reports whether b, or a message in it, is about to be reported as given up. It must then come after that, and be marked late.
func (h *Watermark) givesUp(b *wire.Bundle) bool {
	return slices.ContainsFunc(h.store.Unapplied(), func(w store.SkipMarker) bool {
		return slices.ContainsFunc(w.Gaps, func(id wire.ID) bool { return id == b.ID || slices.Contains(b.Contents.Messages, id) })
	})
}

// IsPast reports whether id was given up, and the lower messages which that has released are on disk.
func (h *Watermark) IsPast(id wire.ID) bool {
	return h.store.GivenUp(id) && !slices.ContainsFunc(h.store.Heads(), func(head wire.ID) bool { return head.Height < id.Height && h.store.Unsynced(head) })
}

// skipFirst has the next commit store w, and refuses a bundle until then.
func (h *Watermark) skipFirst(w store.SkipMarker) error {
	if !h.store.Skipping() {
		h.store.AddSkipMarker(w)
	}
	return ErrSkipping
}

// IgnoresCites reports whether b is part of history that the member does not wait for.
//
// A copy of a folder forks its chain, and the borrowed cut then also covers lone messages that are no part of its history. Their
// ancestors may be new. So the cites of a lone message that something waits for are followed, unless the cut names it exactly or
// its author's run has grown long.
// If it is only here because another author cites it, that must be a new message, and the cites worth following.
func (h *Watermark) IgnoresCites(b *wire.Bundle) bool {
	if !h.skips(b) {
		return false
	}
	if h.store.SkippedOver(b.ID) { // the app has declined all that it follows
		return true
	}
	if !b.Solo() || h.store.Old(b) || h.store.SkipState().Cut.Names(&b.Messages[0]) || h.endsLimitedStretch(b) {
		return true
	}
	// A head or a gap that nothing waits for brings no run, unless it is under a start from now, or has never spread and is above all skips.
	mayBeForked := h.choseToSkip(b) || h.Wants(b.ID) == AsMessage && b.ID.Height >= h.store.DeclinedUnder()
	if !h.graph.Awaits(b.ID) && !mayBeForked {
		return true
	}
	if h.room() > 0 && int64(h.graph.Bytes()) >= h.stretchLimit() && h.choseToSkip(b) { // the run would push newer messages out
		return true
	}
	for id, run := b.ID, 0; h.graph.Awaits(id); run++ {
		citer := h.graph.Parked(h.graph.Waiter(id).Of)
		byAuthor := slices.ContainsFunc(citer.Messages, func(m wire.Message) bool { return m.Chain() == b.Chain() && slices.Contains(m.Deps, id) })
		if !byAuthor || run == longestRun {
			return run == 0 && (h.store.InSkipped(citer) || !h.worthFollowing(b)) || byAuthor
		}
		id = citer.ID
	}
	return false
}

// DoubtedCites returns the cites that the member would fetch for b, if that is a head which its join from now covers.
func (h *Watermark) DoubtedCites(b *wire.Bundle) []wire.ID {
	if !h.choseToSkip(b) || h.graph.Awaits(b.ID) || h.store.GivenUp(b.ID) || h.IgnoresCites(b) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(b.Cites), h.held.Satisfied)
}

// worthFollowing reports whether to follow the cites of an old, lone message that a new one cites. Dates have told a copy's
// messages apart for as long as that is likely to matter. And the new one's author keeps only what it cites itself, so a neighbour must keep the rest.
func (h *Watermark) worthFollowing(b *wire.Bundle) bool {
	gone := func(id wire.ID) bool { return !h.held.Satisfied(id) && !h.neighbours.NeighbourKeeps(id.Height) }
	return b.Messages[0].Date == 0 && !slices.ContainsFunc(b.Cites, gone)
}

// KeepRefetched keeps a trimmed bundle for a while. Something new cites it, so every neighbour with as short a memory
// must see it too. Its last holder may trim it as soon as this member has given a receipt.
func (h *Watermark) KeepRefetched(b *wire.Bundle) {
	h.refetched = append(h.refetched, b)
	from, room := len(h.refetched), refetchedBytes
	for ; from > max(0, len(h.refetched)-maxRefetched) && room > 0; from-- {
		room -= len(h.refetched[from-1].Raw)
	}
	h.refetched = slices.Delete(h.refetched, 0, from)
}

// Refetched returns a trimmed bundle that was fetched again lately, or a message of one, or nil.
func (h *Watermark) Refetched(id wire.ID) *wire.Bundle {
	if at := slices.IndexFunc(h.refetched, func(b *wire.Bundle) bool { return b.ID == id }); at >= 0 {
		return h.refetched[at]
	}
	for _, b := range h.refetched {
		if m := b.Find(id); m != nil {
			return m.Alone()
		}
	}
	return nil
}

// WithoutOld removes from a neighbour's offer of history what this member may have had, or has skipped. Whatever is new
// among that will be cited, or named as a head.
func (h *Watermark) WithoutOld(offer frame.Offer) frame.Offer {
	offer.IDs = slices.DeleteFunc(offer.IDs, func(id wire.ID) bool { return id.Height < h.listsFrom() })
	return offer
}
