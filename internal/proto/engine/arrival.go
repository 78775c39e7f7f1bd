package engine

import (
	"slices"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/branch"
	"kestrel.example/skein/internal/proto/member/causal"
	"kestrel.example/skein/internal/proto/member/fetch"
	"kestrel.example/skein/internal/proto/member/progress"
	"kestrel.example/skein/internal/store"
)

// This file follows a verified bundle until it is delivered or parked.

// fewNeighbours is up to how many neighbours a member may have nobody but an author to get its history from.
const fewNeighbours = 3

// unknownCiteLimit is how many unknown cites a second the bundles that a member relays may have. Anyone can sign bundles
// that cite what does not exist, and every member that got them would ask for it.
var unknownCiteLimit = flow.Limit{Rate: 40, Burst: 80}

// arrived takes a verified bundle.
func (c *Channel) arrived(a *fetch.Arrival) {
	if !c.takes(a) {
		return
	}
	// It is passed on in the form in which it came.
	b, passed := a.Bundle, *a
	passed.Bundle = c.merge.InConvoy(b)
	passed.Holders = c.server.Obtained(c.now(), passed.Bundle, a.Holders)
	live := c.relays(a)
	if live {
		c.relay(passed)
	}
	// In a crowd the carrier passes such a bundle on, and a member that is catching up fetches bundles that all others have.
	if a.Asked && !b.Solo() && a.From.Key == b.Publisher && c.members < branch.Crowd && c.phase() < phaseCatchingUp {
		c.spreader.RelievePublisher(c.now(), a.From, b.ID, passed.Holders)
	}
	c.arrivedCarrying(b)
	c.syncer.Arrived(c.now(), a.Asked)
	if a.Asked {
		c.counters.Repaired++
		c.emit(Event{Kind: Repaired, ID: b.ID, From: a.From.Key})
	}
	c.keep(a, live)
}

func (s *services) Arrived(a *fetch.Arrival) { (*Channel)(s).arrived(a) }

// takes reports whether a verified bundle is new, and is let in. It deals with any other.
func (c *Channel) takes(a *fetch.Arrival) bool {
	b := a.Bundle
	c.noticeOwn(b)
	c.keys.Arrived(a.Bundle)
	switch {
	case c.precedesStart(b):
	case !c.owned.Accepts(b, a.From):
		c.planReview()
	case c.damaged(b.ID):
		c.mender.Mend(c.now(), b)
	case c.holds(b.ID):
		c.watermark.Reread(b, c.amend)
		if c.graph.Awaits(b.ID) && c.store.Has(b.ID) {
			c.planRecheck()
		}
	case c.leavesOut(b):
	case c.doubts.Holds(c.now(), a):
	case c.history.MayPrecedeJoin(c.now(), a.From, b.ID, c.watermark.DoubtedCites(b)):
		c.planUpkeep(0)
	case c.store.Old(b):
		c.arrivedOld(a)
	case !c.admits(*a):
		c.planReview()
	default:
		c.store.RecogniseOmitted(b)
		return true
	}
	return false
}

// admits holds a bundle's publisher to its limit. Only what comes from the publisher itself is turned away:
// what another member has let in, others' messages will cite. That still counts against its publisher, so
// all its neighbours together let in no more than one would.
func (c *Channel) admits(a fetch.Arrival) bool {
	b, now := a.Bundle, c.now()
	firstHand := a.From.Key == b.Publisher
	if a.History && (!firstHand || len(c.peers()) <= fewNeighbours) {
		return true
	}
	if firstHand && c.overLimit(b) {
		c.counters.Throttled++
		return false
	}
	c.authors.Charge(now, b)
	return true
}

// overLimit reports whether the publisher of b has used up its limit. A seat has none: it holds each of its clients to theirs,
// and all later messages cite what it has packed, so turning that away would only make it come again.
func (c *Channel) overLimit(b *wire.Bundle) bool {
	return c.authors.Over(c.now(), b) && c.seatOf(b.Publisher) < 0
}

// precedesStart takes a former head that a member from now has fetched, if that is part of the history which it skips.
// The fetch has shown that it can be cited, and the app must not get it.
func (c *Channel) precedesStart(b *wire.Bundle) bool {
	if !c.settings.FromNow || b.ID.Height >= c.store.SkipState().Start {
		return false
	}
	ids := slices.DeleteFunc(append([]wire.ID{b.ID}, b.Contents.Messages...), func(id wire.ID) bool { return !c.recovery.IsFormerHead(id) || c.store.Has(id) })
	if len(ids) == 0 || len(b.Messages) > 0 && !c.store.InSkipped(b) {
		return false
	}
	if !c.store.Skipping() {
		c.store.AddSkipMarker(store.SkipMarker{Before: ids})
	}
	c.planUpkeep(statusEvery)
	return true
}

// arrivedOld takes a bundle that the member's own cut covers. Nearly always something cites or names it.
func (c *Channel) arrivedOld(a *fetch.Arrival) {
	awaited := c.graph.Awaits(a.Bundle.ID) || slices.ContainsFunc(a.Bundle.Contents.Messages, c.graph.Awaits)
	if c.history.Recognised(c.now(), a.Bundle) && !awaited { // it was fetched only to be looked at
		for _, id := range a.Bundle.Contents.Messages {
			c.fetcher.Drop(id)
		}
		return
	}
	if c.watermark.KeepRefetched(a.Bundle); !a.History {
		c.history.AnnounceRefetched(c.now(), a.Bundle.ID, c.server.Obtained(c.now(), a.Bundle, a.Holders), c.node.rand)
	}
	c.retryLaterIf(c.graph.Add(a.Bundle, causal.Origin{Source: causal.Source(a.From.Slot), At: c.now()}))
}

// relays reports whether a is live traffic. Neighbours fetch history and missing parents for themselves.
func (c *Channel) relays(a *fetch.Arrival) bool {
	if a.History || a.Striped {
		return !a.History
	}
	if a.Hop == frame.FarHop && c.graph.Awaits(a.Bundle.ID) {
		return false
	}
	// So do members of a crowd that catch up together. What one has asked for by name is in the stream already.
	if a.Hop == frame.FarHop && c.members >= branch.Crowd && c.now() < c.stream.SilentAt() && c.phase() >= phaseCatchingUp {
		return false
	}
	unknown := 0
	for _, id := range a.Bundle.Parents {
		if !c.holds(id) {
			unknown++
		}
	}
	// What had to be asked for by name, and rests on more that is lacking, may be the end of an outbox. Everybody would walk it.
	return unknown == 0 || a.Hop != frame.FarHop && c.unknownCites.Take(c.now(), unknownCiteLimit, unknown)
}

// keep delivers or parks a bundle that has arrived.
func (c *Channel) keep(a *fetch.Arrival, live bool) {
	b, now := a.Bundle, c.now()
	carried := c.carried(b)
	origin := causal.Origin{Source: causal.Source(a.From.Slot), At: now, History: a.History, Delayed: c.delays(a, live), Urgent: carried}
	rival := c.ofAnotherStream(b)
	if live && (rival || carried) {
		c.merge.Live(now, len(b.Messages), carried)
	}
	if rival && (!a.History || !c.farUnder(b.ID.Height)) {
		c.merge.Rival(now, float64(len(b.Messages))/c.scale.PerBundle())
	}
	if origin.Delayed {
		c.merge.Parked(now, b, c.fetcher.Behind() >= farBehind)
	}
	evicted := c.graph.Evicted
	c.retryLaterIf(c.graph.Add(c.watermark.WithoutSkipped(b), origin))
	if carried && !a.History {
		// One that was known of for long shows only that the member trails the stream.
		c.stream.Heard(now, !c.graph.Holds(b.ID) && c.graph.Evicted == evicted && a.Age < progress.Silence)
		if c.members >= largeChannel {
			c.history.Streaming(now)
		}
	}
	if c.needOpened(a); c.graph.Evicted > evicted {
		c.planReview()
	}
	c.gauge.Arrived(len(b.Messages), a.History)
	if a.History || c.parkedFor() > progress.Stubborn/2 {
		c.followPhase()
	}
}
