package history

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/store"
)

const (
	// lookEvery is how often the awaited IDs are listed. One that is in two lists in a row is searched for, so plain
	// requests get up to 3 s before a search, which may involve the whole channel.
	lookEvery = 1500 * time.Millisecond
	// A look takes time for each ID. So while all may only be late, it is rarer for each manyAwaited of them, down to rarestLook.
	// A member that is far behind needs its processor to catch up.
	manyAwaited, rarestLook = 512, 12 * time.Second
	// sharedWait is how long a gap whose search has ended waits for the other gaps, so that one call of GiveUp covers them.
	// A member with a full buffer does not, since its neighbours would trim what it has no room for. Nor does one whose
	// wait was interrupted, since it may not stay that long.
	sharedWait = 15 * time.Second
	// Settings give no gap up while a lower ID may still come, since that may bring its ancestors. It is reported
	// if that takes longestWait.
	longestWait = time.Minute
	// A missing ID is searched for again after as long as it has been a gap, up to rarestSearch.
	rarestSearch = 10 * time.Minute
	// maxOpen bounds the gaps that are not missing yet. The lowest go first. An offered head does not wait for room.
	maxOpen = 256
	// maxMissing bounds the missing IDs, and maxRechecks those of them that are searched for at once. They are counted
	// apart, so that they never keep a new gap from its search.
	maxMissing, maxRechecks = 4096, 64
	// firstSearches is how many searches a member begins with. Each that gets past its neighbours lets it begin two more.
	// In a congested channel everything seems to be lacking, and searching for all of it would keep it congested.
	firstSearches = 3
	// offerTime is how long an offer may take once its member has the head: two looks there, the way, and a look here.
	offerTime = 3*lookEvery + crossing
	// maxUncited bounds the trimmed IDs that a member waits for although nothing cites them.
	maxUncited = 64
)

type gap struct {
	id wire.ID
	// since is when it was first searched for, and endedAt when the present search ended, or zero.
	since, endedAt mono.Time
	// decidedAt is when a search last ended with a report or a skip marker.
	decidedAt mono.Time
	// withheldUntil is until when a keeper counts as holding the ID.
	withheldUntil mono.Time
	// restUntil is when the next search may begin.
	restUntil mono.Time
	finding   Finding
	// past is what a neighbour that has trimmed the ID has forgotten, once that is fetched. Those in asked sent none.
	past  *Past
	asked []*mesh.Peer
	wait  folder.GapWait
	// missing is true once it is reported, and unheld once a search has ended with no holder.
	missing, unheld bool
	// unspread is true if that search found nobody who may have had the ID.
	unspread bool
	// reason is Declined once the app has given the ID up although its settings would have waited, or that of the gap that waits for it.
	reason store.Reason
	expiry expiry
	// expired is true if a keeper's sibling has said that its retention has removed the ID.
	expired bool
	// owed is true if all members are owed what is parked behind it.
	owed bool
	// deferred is true if only a lower ID has kept it from being given up.
	deferred bool
	// lapsed is true if a search has failed after the time that the app allows it to be missing.
	lapsed bool
	// swept is true if a sweep in this stay has found no holder, after the wait was served.
	swept bool
}

// undecided reports whether it is still open whether anybody holds the ID.
func (g *gap) undecided() bool { return !g.unheld && !g.finding.Ended }

type gaps struct {
	list []*gap // ascending
	// awaited is what the last look listed, ascending.
	awaited []wire.ID
	// uncited holds the latest lacking IDs that the member has only heard of. Nothing may ever cite them, so they would
	// be lost unreported.
	uncited []wire.ID
	// offered holds the lacking heads that others have offered. They are kept apart, so that word of IDs that nobody
	// holds never displaces one that can be had.
	offered []wire.ID
	// owed holds the latest IDs that neighbours have named in a frame.Owed.
	owed []wire.ID
	// disclaimed holds the lacking IDs that a keeper's clients have disclaimed. Their deposits wait, even if no message does.
	disclaimed []wire.ID
	// oldHeads holds this member's heads under trimmedUnder, which is the greatest floor that a neighbour has named.
	oldHeads         []wire.ID
	trimmedUnder     uint64
	lookAt, reviewAt mono.Time
	// lastGiven stands in for the gaps that were given up last, while offers of their ancestors may be on their way.
	lastGiven givenGaps
}

// givenGaps says which offered heads are taken, and until when.
type givenGaps struct {
	from, under uint64
	until       mono.Time
}

// lowestOffer returns the height from which offered heads may be ancestors that are worth having, given the lowest gap.
// One under the member's start counts only if that is there too.
func (h *History) lowestOffer(lowest *gap) uint64 {
	if start := h.member.Start(); lowest.id.Height >= start {
		return start
	}
	return 0
}

// Watch says that something is awaited, and may still be at the next look.
func (h *History) Watch(now mono.Time) {
	if len(h.awaited) <= manyAwaited {
		h.lookAt = min(h.lookAt, now.Add(lookEvery))
	}
}

// absent reports whether id is lacking, and is no message inside a parked bundle either.
func (h *History) absent(id wire.ID) bool { return h.member.Lacks(id) && !h.member.Serves(id) }

// note adds an absent ID to a list that keeps the latest, up to limit.
func (h *History) note(now mono.Time, id wire.ID, list *[]wire.ID, limit int) {
	if h.absent(id) && !slices.Contains(*list, id) {
		*list = append((*list)[max(0, len(*list)+1-limit):], id)
		h.Watch(now)
	}
}

// Uncited returns up to maxUncited lacking IDs that the member has only heard of, until they are found or given up.
func (h *History) Uncited() []wire.ID {
	ids := slices.DeleteFunc(slices.Clone(h.uncited), func(id wire.ID) bool { return slices.Contains(h.offered, id) })
	ids = append(ids, h.offered...)
	return ids[max(0, len(ids)-maxUncited):]
}

// LostTouch begins the search for each open gap again, since holders may have come unseen.
func (h *History) LostTouch(now mono.Time) {
	h.interrupted()
	h.dropOwnSweeps()
	for _, g := range h.list {
		h.searcher.End(g.id)
		g.finding, g.endedAt, g.swept, h.reviewAt = Finding{}, 0, false, now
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

// MissingHistory returns those of them that members have had and trimmed.
func (h *History) MissingHistory() (ids []wire.ID) {
	for _, g := range h.list {
		if g.missing && g.unheld && !g.unspread {
			ids = append(ids, g.id)
		}
	}
	return ids
}

// GapIDs returns the lowest IDs that are searched for, missing or not, up to limit.
func (h *History) GapIDs(limit int) (ids []wire.ID) {
	for _, g := range h.list[:min(len(h.list), limit)] {
		ids = append(ids, g.id)
	}
	return ids
}

// Sought returns up to limit IDs that this member or another searches for, and of which no holder is known.
func (h *History) Sought(limit int) (ids []wire.ID) {
	for _, q := range h.searcher.running {
		if q.flags&frame.SearchWanted != 0 && !q.held && q.lead == nil && len(ids) < limit {
			ids = append(ids, q.id)
		}
	}
	return ids
}

func (h *History) find(id wire.ID) (at int, found bool) {
	return slices.BinarySearchFunc(h.list, id, func(g *gap, id wire.ID) int { return g.id.Compare(id) })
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
	h.Changed()
	all := slices.ContainsFunc(h.list, func(g *gap) bool { return g.missing || g.finding.Remote })
	h.offerHeads(now)
	h.learnFromSearches(now, all)
	before := h.awaited
	present := func(id wire.ID) bool { return !h.absent(id) }
	h.uncited, h.offered = slices.DeleteFunc(h.uncited, present), slices.DeleteFunc(h.offered, present)
	h.disclaimed = slices.DeleteFunc(h.disclaimed, present)
	h.awaited = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(h.member.Awaited(all), h.uncited, h.offered, h.disclaimed, h.stillDenied())), wire.ID.Compare))
	h.close(func(g *gap) bool {
		unwanted := !g.missing && !contains(h.awaited, g.id)
		if unwanted {
			h.setAside(g.wait)
		}
		return unwanted
	})
	h.withdrawIdle()
	h.planLastSearches(now) // the setting or the clock may have changed

	open := len(h.list) - len(h.MissingIDs())
	stuck := slices.ContainsFunc(h.awaited, func(id wire.ID) bool { return contains(before, id) })
	h.Unpack = stuck && (open < len(h.list) || !slices.ContainsFunc(h.awaited, h.absent))
	for _, id := range h.awaited {
		at, known := h.find(id)
		if known || !contains(before, id) {
			continue
		}
		if slices.Contains(h.offered, id) || open < maxOpen && (all || slices.Contains(h.uncited, id) || slices.Contains(h.disclaimed, id) || h.member.Blocks(id)) {
			h.list = slices.Insert(h.list, at, &gap{id: id, since: now, wait: h.waitOf(id)})
			open, h.reviewAt = open+1, now
			h.AskKeepers = h.AskKeepers || len(h.member.Peers()) == 0 && h.member.IsBygone(id) && !contains(h.denied, id)
		}
	}

	switch {
	case (!all || h.searcher.rateLimited(now)) && len(h.awaited) > manyAwaited:
		h.lookAt = now.Add(min(lookEvery*time.Duration(len(h.awaited))/manyAwaited, rarestLook))
	case open > 0 || h.searcher.Deadline() != mono.Never:
		h.lookAt = now.Add(lookEvery)
	case len(h.awaited) == 0:
		h.lookAt = mono.Never
	case all && slices.Equal(before, h.awaited):
		h.lookAt = now.Add(MissingAfter / 4)
	default:
		h.lookAt = now.Add(lookEvery)
	}
}

// Withdraw withdraws the report of a missing ID that the member no longer has a use for.
func (h *History) Withdraw(id wire.ID) {
	h.Found = append(h.Found, id)
	h.close(func(g *gap) bool { return g.id == id })
}

// withdrawIdle withdraws the reports of IDs behind which only messages are parked that have come another way.
func (h *History) withdrawIdle() {
	h.close(func(g *gap) bool {
		idle := g.missing && !contains(h.awaited, g.id) && !h.member.Blocks(g.id)
		if idle {
			h.Found, h.Dropped = append(h.Found, g.id), append(h.Dropped, g.id)
		}
		return idle
	})
}

// offerHeads tells the channel of this member's old heads while some member finds no holder of a higher ID.
//
// Nothing names the ancestors of an ID that nobody holds, yet a member that is behind may hold some. Its heads lead to
// all that it holds, but neighbours that have trimmed them do not pass them on, and no summary names a parked one.
func (h *History) offerHeads(now mono.Time) {
	under := min(h.searcher.HighestUnheld(now), h.trimmedUnder)
	before := h.oldHeads
	h.oldHeads = nil
	if under == 0 {
		return
	}
	h.oldHeads = h.member.HeadsUnder(under)
	// The heads of a member that is catching up change all the time, and whoever serves it holds them too.
	heads := slices.DeleteFunc(before, func(id wire.ID) bool { return !contains(h.oldHeads, id) || !h.member.Serves(id) })
	for _, id := range heads[max(0, len(heads)-maxOffers):] {
		h.searcher.Offer(now, id, len(h.member.Peers()))
	}
}

// learnFromSearches waits for two kinds of ID that other members name. One is a head that is offered while this member
// has a gap: however high that head is, its ancestors may be the gap's too. Just after a give-up a lower one still counts, and comes late.
// The other is an ID that some member has trimmed and none nearby holds, which is a gap for all who never had it.
// Under a member's start that goes only for a head, which may have been written after the start, as if a neighbour had named it.
func (h *History) learnFromSearches(now mono.Time, hasGap bool) {
	given := h.lastGiven
	offered := func(id wire.ID, _ frame.SearchFlags, _ bool) bool {
		return hasGap && id.Height >= h.lowestOffer(h.list[0]) || now < given.until && given.from <= id.Height && id.Height < given.under
	}
	for _, id := range h.searcher.Take(now, frame.SearchOffered, offered) {
		h.note(now, id, &h.offered, maxJoined)
	}
	trimmed := func(id wire.ID, flags frame.SearchFlags, remote bool) bool {
		return remote && flags&frame.SearchOffered == 0 && (h.member.Owed(id) || flags&frame.SearchHead != 0 && !h.member.ChoosingStart())
	}
	for _, id := range h.searcher.Take(now, frame.SearchForgot, trimmed) {
		h.note(now, id, &h.uncited, maxUncited)
	}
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

// Changed closes the gaps that have been filled, and withdraws their reports. A missing message that turns up inside a
// parked bundle counts too: it is that bundle's gaps that hold it up now.
func (h *History) Changed() {
	h.close(func(g *gap) bool {
		filled := !h.member.Lacks(g.id) || g.missing && h.member.Serves(g.id)
		if filled && g.missing {
			h.Found = append(h.Found, g.id)
		}
		h.filled = h.filled || filled
		return filled
	})
	h.endWaits()
}

// GivenUp closes the gaps of IDs whose skip marker has taken effect.
func (h *History) GivenUp(now mono.Time, ids []wire.ID) {
	if len(ids) > 0 && h.askPause != firstAsk {
		h.beginAsking(now)
	}
	h.askFillers(now, ids)
	h.close(func(g *gap) bool { return slices.Contains(ids, g.id) })
}
