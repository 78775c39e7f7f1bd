package history

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// lookEvery is how often the awaited IDs are listed. One that is in two lists in a row is searched for, so plain
	// requests get up to 3 s before a search, which may involve the whole channel.
	lookEvery = 1500 * time.Millisecond
	// reviewEvery is how often running searches are looked at.
	reviewEvery = 150 * time.Millisecond
	// MissingAfter is how long nobody must have held an ID: time for members that were briefly away to come back.
	MissingAfter = 27 * time.Second
	// longestWait bounds how long a gap waits for others, since a liar can keep making new ones.
	longestWait = 3 * MissingAfter
	// A missing ID is searched for again after as long as it has been a gap, up to rarestSearch.
	rarestSearch = 10 * time.Minute
	// maxOpen bounds the gaps that are not missing yet. The lowest go first.
	maxOpen = 256
	// maxMissing bounds the missing IDs. They are counted apart, so that they never keep a new gap from its search.
	maxMissing = 4096
	// maxListers is how many neighbours list what they hold under a gap.
	maxListers = 16
)

// phase is how far a gap has come.
type phase uint8

const (
	// searching means that a search runs for it.
	searching phase = iota
	// waiting means that a search has found no holder, and the deciding one has yet to begin.
	waiting
	// unheld means that the deciding search has found none either.
	unheld
)

type gap struct {
	id    wire.ID
	phase phase
	// since is when it was first searched for.
	since mono.Time
	// dueAt is the earliest time for the deciding search, and decidingAt when that began, or zero.
	dueAt, decidingAt mono.Time
	finding           Finding
	// past is what a neighbour that has trimmed the ID has forgotten, once that is fetched.
	past *Past
	// remote is true once a search has found no holder nearby.
	remote  bool
	missing bool
}

type gaps struct {
	list []*gap // ascending
	// awaited is what the last look listed, ascending.
	awaited []wire.ID
	// trimmedHeads holds the latest heads that neighbours have named and no longer keep. Nothing may ever cite
	// them, so they would be lost unreported.
	trimmedHeads     []wire.ID
	lookAt, reviewAt mono.Time
	// gainingSince is since when a catch-up has put the searches off, or zero.
	gainingSince mono.Time
	// listUnder, unless zero, is the height under which this review has the neighbours list what they hold.
	listUnder uint64
}

// Watch says that something is awaited, and may still be at the next look.
func (h *History) Watch(now mono.Time) { h.lookAt = min(h.lookAt, now.Add(lookEvery)) }

func (h *History) noteTrimmedHead(now mono.Time, id wire.ID) {
	if h.member.Lacks(id) && !slices.Contains(h.trimmedHeads, id) {
		h.trimmedHeads = append(h.trimmedHeads[max(0, len(h.trimmedHeads)+1-frame.MaxSummaryHeads):], id)
		h.Watch(now)
	}
}

// noteSearch takes another member's search. If some member has trimmed the ID and none nearby holds it, it is a gap
// for everybody who never had it, though it may be a head that nothing will ever cite.
func (h *History) noteSearch(now mono.Time, f frame.Search) {
	if f.Radius >= nearby && f.Taken.With(f.Stance).Has(frame.Forgot) && h.member.Owed(f.ID) {
		h.noteTrimmedHead(now, f.ID)
	}
}

// TrimmedHeads returns the heads that neighbours have named and no longer keep, until they are found or given up.
func (h *History) TrimmedHeads() []wire.ID { return h.trimmedHeads }

// LostTouch begins the wait of each open gap again, since holders may have come and gone unseen.
func (h *History) LostTouch(now mono.Time) {
	for _, g := range h.list {
		if !g.missing {
			h.searcher.End(g.id)
			*g = gap{id: g.id, since: now, dueAt: now.Add(waitFor(g.id))}
		}
		h.reviewAt = now
	}
}

// MissingIDs returns the IDs that no connected member holds, lowest first.
func (h *History) MissingIDs() (ids []wire.ID) {
	for _, g := range h.list {
		if g.missing {
			ids = append(ids, g.id)
		}
	}
	return ids
}

// FarGap reports whether some gap has no holder nearby.
func (h *History) FarGap() bool {
	return slices.ContainsFunc(h.list, func(g *gap) bool { return g.remote })
}

func contains(sorted []wire.ID, id wire.ID) bool {
	_, found := slices.BinarySearchFunc(sorted, id, wire.ID.Compare)
	return found
}

// look opens a gap for each ID that has been awaited since the last look.
//
// Once one gap has no holder nearby, all the IDs that the parked bundles lack are listed. They then share one wait,
// and one call of GiveUp covers them.
func (h *History) look(now mono.Time) {
	all := h.FarGap()
	before := h.awaited
	h.trimmedHeads = slices.DeleteFunc(h.trimmedHeads, func(id wire.ID) bool { return !h.member.Lacks(id) })
	h.awaited = append(h.member.Awaited(all), h.trimmedHeads...)
	for _, g := range h.list {
		if g.remote && !g.missing && !isRange(g.id) {
			h.awaited = h.appendRangeUnder(h.awaited, g.id.Height)
		}
	}
	slices.SortFunc(h.awaited, wire.ID.Compare)
	h.close(func(g *gap) bool { return !g.missing && !contains(h.awaited, g.id) })

	h.Stuck = slices.ContainsFunc(h.awaited, func(id wire.ID) bool { return contains(before, id) })
	open, gaining := len(h.list)-len(h.MissingIDs()), h.gaining(now)
	for _, id := range h.awaited {
		if open >= maxOpen || gaining {
			break
		}
		at, known := slices.BinarySearchFunc(h.list, id, func(g *gap, id wire.ID) int { return g.id.Compare(id) })
		if !known && contains(before, id) && (all || slices.Contains(h.trimmedHeads, id) || h.member.Blocks(id)) {
			h.list = slices.Insert(h.list, at, &gap{id: id, since: now, dueAt: now.Add(waitFor(id))})
			open, h.reviewAt = open+1, now
		}
	}

	switch {
	case len(h.awaited) == 0 && open == 0:
		h.lookAt = mono.Never
	case open == 0 && all && slices.Equal(before, h.awaited):
		h.lookAt = now.Add(MissingAfter / 4)
	default:
		h.lookAt = now.Add(lookEvery)
	}
}

// gaining notes whether a catch-up puts the searches off. A neighbour can keep history coming for ever, so that ends.
func (h *History) gaining(now mono.Time) bool {
	if !h.member.Gaining() {
		h.gainingSince = 0
		return false
	}
	h.gainingSince = cmp.Or(h.gainingSince, now)
	return now.Sub(h.gainingSince) < longestWait
}

// close forgets the gaps for which done is true.
func (h *History) close(done func(*gap) bool) {
	h.list = slices.DeleteFunc(h.list, func(g *gap) bool {
		if !done(g) {
			return false
		}
		h.searcher.End(g.id)
		return true
	})
}

// Changed closes the gaps that have been filled, and withdraws their reports.
func (h *History) Changed() {
	h.close(func(g *gap) bool {
		filled := !isRange(g.id) && !h.member.Lacks(g.id)
		if filled && g.missing {
			h.Found = append(h.Found, g.id)
		}
		return filled
	})
}

// GivenUp closes the gaps of IDs whose waiver has taken effect.
func (h *History) GivenUp(ids []wire.ID) {
	h.close(func(g *gap) bool { return slices.Contains(ids, g.id) })
}

// review moves each gap on to its next phase.
func (h *History) review(now mono.Time) {
	h.Changed()
	// Open gaps are decided together, so that none is given up while a lower one may still bring its ancestors.
	together, rechecking := mono.LongAgo, false
	for _, g := range h.list {
		if !g.missing {
			together = max(together, g.dueAt)
		}
		rechecking = rechecking || g.missing && g.phase == searching && !g.finding.Claimed
	}
	h.reviewAt = mono.Never
	gaining := h.gaining(now)
	for _, g := range h.list {
		due := max(g.dueAt, min(together, g.since.Add(longestWait)))
		// Missing IDs are searched for one at a time, which leaves the searcher's room to new gaps.
		if g.phase == waiting && due <= now && !gaining && (!g.missing || !rechecking) {
			g.phase, g.decidingAt, rechecking = searching, now, rechecking || g.missing
			if !g.missing {
				h.listUnder = max(h.listUnder, g.id.Height)
			}
		}
		if g.phase == searching {
			h.followSearch(now, g)
		}
		if g.phase != waiting {
			due = now
		}
		h.reviewAt = min(h.reviewAt, max(due, now.Add(reviewEvery)))
	}
	peers := h.member.Peers()
	if len(peers) == 0 {
		h.reviewAt = mono.Never // until Up
		return
	}
	if h.listUnder > 0 {
		for _, p := range peers[:min(len(peers), maxListers)] {
			h.Listers = append(h.Listers, Offer{p, wire.ID{Height: h.listUnder}})
		}
		h.listUnder = 0
	}
	h.decide(now)
}

func (h *History) followSearch(now mono.Time, g *gap) {
	h.searcher.Begin(now, g.id)
	g.finding = h.searcher.Finding(now, g.id, h.member.Peers())
	g.remote = g.remote || g.finding.Radius >= nearby || g.finding.Ended
	switch {
	case g.finding.Claimed:
		g.dueAt, g.decidingAt = now.Add(waitFor(g.id)), 0
	case !g.finding.Ended:
	case g.decidingAt == 0:
		h.searcher.End(g.id)
		g.phase, h.listUnder = waiting, max(h.listUnder, g.id.Height)
	default:
		h.searcher.End(g.id)
		g.phase = unheld
	}
}

// decide reports or gives up the unheld gaps, once all that were searched for with them are unheld too.
func (h *History) decide(now mono.Time) {
	running := mono.Never
	for _, g := range h.list {
		if g.phase == searching && g.decidingAt != 0 && !g.missing && now.Sub(g.decidingAt) < longestWait {
			running = min(running, g.decidingAt)
		}
	}
	ready := slices.DeleteFunc(slices.Clone(h.list), func(g *gap) bool { return g.phase != unheld || g.decidingAt >= running || isRange(g.id) })
	if !h.hasCuts(now, ready) {
		return
	}
	var given []*gap
	for _, g := range ready {
		// If its waiver cannot be stored, this has it decided again.
		g.phase, g.decidingAt, g.dueAt = waiting, 0, now.Add(min(now.Sub(g.since), rarestSearch))
		switch {
		case h.member.Consents(g.id) && h.mayGiveUp(g.id) && wasTrimmed(g.finding, h.member.Stance(g.id)):
			given = append(given, g)
		case !g.missing:
			g.missing = true
			h.Missing = append(h.Missing, g.id)
		}
	}
	h.giveUp(given, h.member.Joining())
	if missing := h.MissingIDs(); len(missing) > maxMissing {
		dropped := missing[:len(missing)-maxMissing]
		h.close(func(g *gap) bool { return contains(dropped, g.id) })
		h.Dropped = append(h.Dropped, dropped...)
	}
}
