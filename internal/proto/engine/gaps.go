package engine

import (
	"math"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/search"
	"kestrel.example/skein/internal/store"
)

// An ID that has been waited for too long is searched for. If nobody holds it, it is reported missing, which
// releases nothing.

const (
	// searchAfter is how long plain requests get before a search, which may involve the whole channel.
	searchAfter = 3 * time.Second
	// missingAfter is the least time that an ID is searched for before it is missing: time for members that
	// were briefly away to come back.
	missingAfter = 27 * time.Second
	// A missing ID is searched for again after as long as it has been missing, up to rarestSearch.
	rarestSearch = 10 * time.Minute
	// gapReview is how often the searches are looked at.
	gapReview = 150 * time.Millisecond
	// nearby is the radius that is searched for an ID that lies in history which the member has given up already.
	nearby = 3
	// maxGaps bounds the IDs that are searched for or missing. The lowest are kept.
	maxGaps = 256
)

type gap struct {
	id wire.ID
	// since is when it was first searched for, and searchAt when it is next.
	since, searchAt mono.Time
	// readyAt is when it could first have been given up, or zero.
	readyAt mono.Time
	// missing is true once it has been reported, and given once the app has then given it up.
	missing, given bool
	// cut is a neighbour's cut of the history that holds id, once fetched. Tried counts the neighbours that gave none.
	cut   *cut.Cut
	tried int
}

type gaps struct {
	list []*gap // ascending
	due  mono.Time
	// awaited is what parked bundles waited for at the last look, in ascending order. The next is at lookAt.
	awaited []wire.ID
	lookAt  mono.Time
	// deferredAt is since when searches have waited for a catch-up, or 0.
	deferredAt mono.Time
	// trimmedHeads holds the latest heads that a neighbour has named and no longer keeps.
	trimmedHeads []wire.ID
	// consent is the height under which the app's last call of GiveUp covers gaps that are found later.
	consent uint64
	// At sweptAt the neighbours were last asked to list what they hold up to sweptUpTo.
	sweptAt   mono.Time
	sweptUpTo uint64
	// unpack is true if an ID has been found missing in this review.
	unpack bool
	// top is the log's greatest height, since toppedAt.
	top      uint64
	toppedAt mono.Time
}

// Serves reports whether the member would answer a request for id.
func (h *history) Serves(id wire.ID) bool { return (*member)(h).Servable(id) != nil }

// Stance returns what the member knows of an ID that it does not serve.
func (h *history) Stance(id wire.ID) frame.Stance {
	switch verdict := h.store.Lookup(id); {
	case verdict == store.Forgotten:
		return frame.Forgot
	case verdict == store.Unsure:
		return frame.Unsure
	case verdict == store.Absent && !(*Channel)(h).trims() && !h.settings.Joining:
		return frame.Insists
	case verdict == store.Absent && id.Height < h.store.Floor():
		return frame.NeverHad
	}
	return frame.Unaware
}

// watchGaps says that something is waited for, and may still be at the next look.
func (c *Channel) watchGaps() {
	if g := &c.gaps; g.lookAt == mono.Never {
		g.lookAt, g.awaited = c.now().Add(searchAfter/2), nil
	}
}

// lookForGaps searches for what has been waited for since the last look, unless a catch-up may yet bring it.
func (c *Channel) lookForGaps() {
	g, before := &c.gaps, c.gaps.awaited
	g.trimmedHeads = slices.DeleteFunc(g.trimmedHeads, c.holds)
	g.lookAt, g.awaited = mono.Never, slices.Concat(c.graph.Gaps(), c.wanted(), g.trimmedHeads)
	if len(g.awaited) == 0 {
		return
	}
	slices.SortFunc(g.awaited, wire.ID.Compare)
	g.lookAt = c.now().Add(searchAfter / 2)
	if len(g.list) > 0 && !slices.ContainsFunc(g.list, func(g *gap) bool { return !g.missing }) && slices.Equal(before, g.awaited) {
		g.lookAt = c.now().Add(missingAfter / 4)
	}
	if c.defers() {
		return
	}
	for _, id := range g.awaited[:min(len(g.awaited), maxGaps)] {
		if _, found := slices.BinarySearchFunc(before, id, wire.ID.Compare); found && !c.gaining() {
			c.unanswered(id)
		}
	}
}

// gaining reports whether a catch-up has delivered something lately.
func (c *Channel) gaining() bool {
	return c.catchingUp() && c.now().Sub(c.gaps.toppedAt) < searchAfter
}

// defers reports whether searches wait at this look, because history has just arrived and more is queued. A gap may
// then only be waiting its turn, and on a congested line a search would take the packets that fill it. A neighbour
// can keep history coming for ever, so searches wait for missingAfter at most.
func (c *Channel) defers() bool {
	g, now, fruitAt := &c.gaps, c.now(), c.fetcher.FruitAt()
	if c.fetcher.Behind() == 0 || fruitAt == 0 || now.Sub(fruitAt) >= searchAfter || g.deferredAt != 0 && now.Sub(g.deferredAt) >= missingAfter {
		g.deferredAt = 0
	} else if g.deferredAt == 0 {
		g.deferredAt = now
	}
	return g.deferredAt != 0
}

// unanswered takes an ID that is waited for, and that no neighbour has answered for.
func (c *Channel) unanswered(id wire.ID) {
	g := &c.gaps
	at, found := slices.BinarySearchFunc(g.list, id, func(g *gap, id wire.ID) int { return g.id.Compare(id) })
	if found || !c.waitsFor(id) {
		return
	}
	g.list, g.due = slices.Insert(g.list, at, &gap{id: id, since: c.now(), searchAt: c.now()}), c.now()
	if len(g.list) > maxGaps {
		at := slices.IndexFunc(g.list, func(old *gap) bool { return !c.waitsFor(old.id) })
		if at < 0 {
			at = maxGaps
		}
		c.searcher.End(g.list[at].id)
		g.list = slices.Delete(g.list, at, at+1)
	}
}

// waitsFor reports whether a message, a damaged record or a Sync waits for id, or a neighbour has trimmed it unseen.
func (c *Channel) waitsFor(id wire.ID) bool {
	m := (*member)(c)
	return m.Needs(id) && m.Blocks(id) || c.namedAsHead(id) && !m.Holds(id)
}

func (c *Channel) namedAsHead(id wire.ID) bool {
	return c.syncer.Awaits(id) || slices.Contains(c.gaps.trimmedHeads, id)
}

// noteTrimmedHeads searches for the heads of a neighbour that lie under its floor and are lacking here. Nothing
// may ever cite them, and they would be lost in silence.
func (c *Channel) noteTrimmedHeads(heads []wire.ID, floor uint64) {
	g := &c.gaps
	for _, id := range heads {
		if id.Height < floor && !c.holds(id) && !slices.Contains(g.trimmedHeads, id) {
			g.trimmedHeads = append(g.trimmedHeads[max(0, len(g.trimmedHeads)+1-frame.MaxSummaryHeads):], id)
			c.watchGaps()
		}
	}
}

func (c *Channel) follow(e search.Effects) {
	for _, offer := range e.Offers {
		c.heldBy(offer.From, offer.ID)
	}
	for _, dial := range e.Dials {
		c.group.Approach(c.now(), dial.To, dial.Via)
	}
}

// reviewGaps closes the gaps that have been filled, and acts on the searches that have ended.
func (c *Channel) reviewGaps() {
	g, now := &c.gaps, c.now()
	patient := !c.informed() || c.gaining()
	g.due = mono.Never
	g.list = slices.DeleteFunc(g.list, c.closeIfFilled)
	// Ancestors are lower. So giving up from the bottom delivers all that can be had, in order.
	lowest := true
	for _, open := range slices.Clone(g.list) {
		if open.given && lowest {
			done, err := c.giveUp(open)
			if c.retryLaterIf(err); done {
				continue
			}
		}
		if open.given {
			lowest, g.due = false, min(g.due, now.Add(gapReview))
		} else if open.searchAt <= now {
			if c.searcher.Begin(now, open.id); !patient && c.conclude(open, lowest) {
				continue
			}
			lowest = lowest && !open.holdsUp(now)
		}
		g.due = min(g.due, max(open.searchAt, now.Add(gapReview)))
	}
	if g.unpack {
		g.unpack = false
		c.unpackFree()
	}
}

func (c *Channel) closeIfFilled(g *gap) bool {
	m := (*member)(c)
	filled := m.Holds(g.id) && !m.Needs(g.id)
	if !filled && (g.missing || m.Needs(g.id) || c.namedAsHead(g.id)) {
		return false
	}
	if c.searcher.End(g.id); g.missing {
		c.emit(Event{Kind: Found, ID: g.id})
	}
	return true
}

// conclude acts on the search for g if that has gone far enough, and reports whether it has given g up.
func (c *Channel) conclude(g *gap, lowest bool) bool {
	now, f := c.now(), c.searcher.Finding(g.id, c.peers())
	forgone := g.id.Height < max(c.store.WholeFrom(), c.gaps.consent)
	if g.tried >= len(f.Forgetful) && g.cut == nil && g.tried > 0 {
		f.Forgetful = nil // none of them could back its word
	}
	consents := c.consents(g.id, f, forgone)
	// The app has given it up before a restart.
	resumed := slices.Contains(c.settings.GivenUp, g.id) && c.mayGiveUp(g.id)
	if resumed {
		consents, forgone = true, true
	}
	// A known member that is out of reach may be the one that holds it.
	prompt := consents && (forgone || c.settings.Joining || !c.unreached())
	switch {
	case f.Radius < search.Everywhere && (f.Radius < nearby || !forgone || !consents):
	case !prompt && now.Sub(g.since) < missingAfter:
	case !c.waitsFor(g.id):
		c.searcher.End(g.id)
		g.searchAt = now.Add(missingAfter)
	case g.cut == nil && g.tried < len(f.Forgetful):
		c.fetchCut(f.Forgetful[g.tried], frame.CutForgotten)
	case resumed:
		c.give(g)
	case consents && lowest:
		done, err := c.giveUp(g)
		c.retryLaterIf(err)
		return done
	case !consents:
		c.searcher.End(g.id)
		g.searchAt, g.tried = now.Add(min(now.Sub(g.since), rarestSearch)), 0
		c.declareMissing(g)
		// The app has given up a higher gap with all that it follows, and that has waited for this search.
		if c.mayGiveUp(g.id) && !c.damaged(g.id) && slices.ContainsFunc(c.gaps.list, func(higher *gap) bool { return higher.given && higher.id.Height > g.id.Height }) {
			c.give(g)
		}
	}
	return false
}

func (c *Channel) declareMissing(g *gap) {
	c.foundMissing(g.id)
	if !g.missing {
		g.missing = true
		c.emit(Event{Kind: Missing, ID: g.id})
	}
	c.gaps.unpack = true
}

// unpackFree delivers the messages that wait only because they came in one bundle with what follows a missing ID.
func (c *Channel) unpackFree() {
	for _, m := range c.Blocked(math.MaxInt) {
		if !c.holds(m.ID) && !slices.ContainsFunc(m.Deps, func(dep wire.ID) bool { return !c.store.Has(dep) }) {
			c.keepOwn(m.Alone())
		}
	}
}

// cutFetched gives a neighbour's forgotten cut to the gaps that it has said it forgot. Nil says that it gave none.
func (c *Channel) cutFetched(from *mesh.Peer, forgotten *cut.Cut) {
	for _, g := range c.gaps.list {
		if g.cut == nil && slices.Contains(c.searcher.Finding(g.id, c.peers()).Forgetful, from) {
			if g.cut = forgotten; forgotten == nil {
				g.tried++
			}
			c.gaps.due = c.now()
		}
	}
}

// missing returns the IDs that no connected member holds.
func (c *Channel) missing() (ids []wire.ID) {
	for _, g := range c.gaps.list {
		if g.missing && !g.given {
			ids = append(ids, g.id)
		}
	}
	return ids
}
