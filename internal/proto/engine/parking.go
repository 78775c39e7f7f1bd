package engine

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/causal"
	"kestrel.example/skein/internal/proto/fetch"
)

// A branch that comes late, as after a partition, would hold up the stream for everybody who lacked it once
// anybody cited it. So while a stream flows, it stays parked and is offered to the neighbours. The carrier delivers
// it when its time is up, and all others when the stream cites it.

const (
	// lateFor is how long the carrier keeps a late bundle parked: time for offers to reach a large channel. Others
	// wait for the stream, since an author that went first would have its messages wait for the carrier. LateForOthers
	// bounds that against a carrier that never cites it.
	lateFor, lateForOthers = 2 * time.Second, 10 * time.Second
	// A long branch is timed from its end, since members fetch it at different speeds. But no bundle waits
	// longer than longestLate for that.
	longestLate = 30 * time.Second
	// releaseStep is the span of arrivals that are released together, so that a long branch takes few ticks.
	releaseStep = 50 * time.Millisecond
	// streamSilence is after how long without a bundle there is no stream to protect.
	streamSilence = 600 * time.Millisecond
	// stubborn is the longest that repair takes for one gap, in a channel with room.
	stubborn = 3 * time.Second
	// busier is how many times the messages another stream must have to be followed before its branch is here.
	busier = 1.5
	// gapsReviewed is how soon gaps that the fetcher had no room for are named again.
	gapsReviewed = time.Second
)

// doubtLimit is how many unknown cites a second the bundles that a member relays may have. Anyone can sign bundles
// that cite what does not exist, and every member that got them would ask for it.
var doubtLimit = flow.Limit{Rate: 40, Burst: 80}

// parking is the state of what waits in the graph.
type parking struct {
	// streamAt is when a bundle of the carrier's was last delivered as it came, and heardAt when one last came.
	streamAt, heardAt mono.Time
	// parkedSince is when the first came of those that have all been parked since.
	parkedSince mono.Time
	// ours and theirs are the mean messages in a bundle of that stream, and of others that cannot be delivered yet.
	ours, theirs float64
	// branchAt is when a late bundle last came with many more to follow.
	branchAt mono.Time
	doubts   flow.Bucket
	reviewAt mono.Time
}

func (c *Channel) newGraph() *causal.Graph {
	return causal.New((*deliveries)(c), c.node.config.Codec, c.ID())
}

// resetGraph drops all that is parked.
func (c *Channel) resetGraph() {
	evicted := c.graph.Evicted
	c.graph = c.newGraph()
	c.graph.Evicted = evicted
}

// carried reports whether the carrier packed b.
func (c *Channel) carried(b *wire.Bundle) bool {
	return !b.Solo() && b.Publisher == c.election.Roster().Carrier
}

// ofAnotherStream takes a bundle that has arrived, and reports whether it is packed on a branch that this member has
// yet to deliver while its own stream flows. After a partition each side so keeps its carrier until it can follow
// the other's, unless the other's bundles are much fuller.
func (c *Channel) ofAnotherStream(b *wire.Bundle) bool {
	if b.Solo() || len(b.Messages) == 0 {
		return false
	}
	if c.carried(b) {
		c.noteCarried(b)
		return false
	}
	if !c.streamFlows() || !c.late(b) && !slices.ContainsFunc(b.Parents, func(id wire.ID) bool { return !c.store.Has(id) }) {
		return false
	}
	c.theirs = smoothed(cmp.Or(c.theirs, c.ours), b)
	return c.theirs <= busier*c.ours
}

func (c *Channel) noteCarried(b *wire.Bundle) { c.ours = smoothed(c.ours, b) }

// smoothed moves a mean of messages a bundle towards b's.
func smoothed(mean float64, b *wire.Bundle) float64 { return mean + (float64(len(b.Messages))-mean)/16 }

// streamFlows reports whether the carrier's bundles are being delivered as they come.
func (c *Channel) streamFlows() bool { return c.now().Sub(c.streamAt) < streamSilence }

// silentAt returns when there is no stream to protect, unless another bundle comes. A gap does not end a stream.
func (c *Channel) silentAt() mono.Time { return max(c.streamAt, c.heardAt).Add(streamSilence) }

// farUnder reports whether a height lies many bundles under the log's top.
func (c *Channel) farUnder(height uint64) bool {
	return c.bundlesIn(c.store.Top()-min(height, c.store.Top())) >= farBehind
}

// parkedFor returns for how long the carrier's bundles have been coming with none delivered, or 0 if none come.
func (c *Channel) parkedFor() time.Duration {
	if c.now().Sub(c.heardAt) >= streamSilence {
		return 0
	}
	return c.heardAt.Sub(c.parkedSince)
}

// stuck reports whether that has gone on for long, with no catch-up under way that would help.
func (c *Channel) stuck() bool { return c.parkedFor() > stubborn && c.fetcher.Behind() < outrunQueue }

// awaitsRepair reports whether the member cannot judge the carrier by its own log. It is far behind, or waits at a
// gap that repair may yet fill, or that the carrier will make way over.
func (c *Channel) awaitsRepair() bool {
	return c.lacksMuch() || c.parkedFor() > streamSilence && c.parkedFor() < 2*stubborn
}

// arrived takes a verified bundle.
func (c *Channel) arrived(a *fetch.Arrival) {
	b := a.Bundle
	c.noticeOwn(b)
	switch {
	case c.discarded(b):
		return
	case c.damaged(b.ID):
		c.mend(b)
		return
	case c.holds(b.ID):
		if c.graph.Awaits(b.ID) && c.store.Has(b.ID) {
			c.planRecheck()
		}
		return
	case c.store.Old(b):
		c.arrivedOld(a)
		return
	case !c.admits(*a):
		c.planReview()
		return
	}
	if a.Holders = c.server.Obtained(c.now(), b, a.Holders); c.relays(a) {
		c.relay(*a)
	}
	c.arrivedCarrying(b)
	c.summaries.Arrived(c.now(), a.Asked)
	if a.Asked {
		c.counters.Repaired++
		c.emit(Event{Kind: Repaired, ID: b.ID, From: a.From.Key})
	}
	c.keep(a)
}

// relays reports whether a is live traffic. Neighbours fetch history and missing parents for themselves.
func (c *Channel) relays(a *fetch.Arrival) bool {
	if a.History || a.Striped {
		return !a.History
	}
	if a.Hop == frame.FarHop && c.graph.Awaits(a.Bundle.ID) {
		return false
	}
	unknown := 0
	for _, id := range a.Bundle.Parents {
		if !c.holds(id) {
			unknown++
		}
	}
	return unknown == 0 || c.doubts.Take(c.now(), doubtLimit, unknown)
}

// continuesStream reports whether a goes on where the carrier has paused, with others' messages. It is then a standby's,
// whose roster spreads more slowly than its first bundles.
func (c *Channel) continuesStream(a *fetch.Arrival) bool {
	b := a.Bundle
	carries := !a.History && len(b.Messages) > 0 && b.Messages[0].Author != b.Publisher
	return carries && c.graph.Oldest() != mono.Never && c.now().Sub(c.heardAt) > streamSilence/4 &&
		!c.farUnder(b.ID.Height) && !c.farAbove(b.ID.Height)
}

// keep delivers or parks a bundle that has arrived.
func (c *Channel) keep(a *fetch.Arrival) {
	b, now := a.Bundle, c.now()
	carried := c.carried(b)
	origin := causal.Origin{Source: causal.Source(a.From.Slot), At: now, History: a.History, Delayed: a.History && c.late(b), Urgent: carried || c.continuesStream(a)}
	if origin.Delayed && c.fetcher.Behind() >= farBehind {
		c.branchAt = now
	}
	origin.Delayed = origin.Delayed || now < c.silentAt() && c.farUnder(b.ID.Height) // however it came
	evicted := c.graph.Evicted
	c.retryLaterIf(c.graph.Add(b, origin))
	if carried && !a.History {
		if !c.graph.Holds(b.ID) && c.graph.Evicted == evicted {
			c.streamAt = now
		}
		if c.streamAt == now || now.Sub(c.heardAt) > stubborn {
			c.parkedSince = now
		}
		c.heardAt = now
	}
	if c.needOpened(a); c.graph.Evicted > evicted {
		c.planReview()
	}
	if !a.History {
		c.streamed += len(b.Messages)
	}
	if a.History || c.parkedFor() > stubborn/2 {
		c.noteClaim()
	}
}

// late reports whether fetched history is of a branch that few have. What lies near the top of the log was only
// missed here, and others cite it already.
func (c *Channel) late(b *wire.Bundle) bool {
	apart := max(b.ID.Height, c.store.Top()) - min(b.ID.Height, c.store.Top())
	return c.streamFlows() && (c.bundlesIn(apart) >= farBehind || c.branchAt != 0 && c.now().Sub(c.branchAt) < lateFor)
}

// keepOwn delivers or parks a bundle that this member has made.
func (c *Channel) keepOwn(b *wire.Bundle) {
	c.retryLaterIf(c.graph.Add(b, causal.Origin{Source: causal.Own, At: c.now()}))
}

// needOpened has the gaps fetched that have opened, perhaps by an arrival.
func (c *Channel) needOpened(a *fetch.Arrival) {
	for _, gap := range c.graph.Opened {
		c.watchGaps()
		by := a
		if a != nil && gap.Of != a.Bundle.ID {
			by = nil
		}
		if c.graph.Awaits(gap.ID) && !c.graph.Holds(gap.ID) || gap.Foreseen && !c.holds(gap.ID) {
			c.fetcher.Need(c.now(), gap.ID, int(gap.Source), by)
		}
	}
	c.graph.Opened = c.graph.Opened[:0]
}

func (c *Channel) planReview() { c.reviewAt = min(c.reviewAt, c.now().Add(gapsReviewed)) }

// releaseAt returns when the late bundles that came at that time are delivered, unless the stream cites them.
func (c *Channel) releaseAt(came mono.Time) mono.Time {
	if came == mono.Never {
		return mono.Never
	}
	if c.graph.Crowded() {
		return came
	}
	wait := lateForOthers
	if c.election.Carrying() {
		wait = lateFor
	}
	return min(max(came, c.branchAt).Add(wait), came.Add(longestLate+wait), c.silentAt())
}

func (c *Channel) parkingDeadline() mono.Time { return min(c.releaseAt(c.graph.Oldest()), c.reviewAt) }

func (c *Channel) tickParking() {
	now := c.now()
	for c.releaseAt(c.graph.Oldest()) <= now {
		c.retryLaterIf(c.graph.Release(c.graph.Oldest().Add(releaseStep)))
	}
	if c.reviewAt <= now {
		c.reviewAt = mono.Never
		for _, id := range slices.DeleteFunc(c.graph.Gaps(), c.fetcher.Wants) {
			c.graph.Opened = append(c.graph.Opened, c.graph.Waiter(id))
		}
	}
}

// deliveries is a channel's log as its causal graph sees it.
type deliveries Channel

func (d *deliveries) Has(id wire.ID) bool { return d.store.Has(id) }

func (d *deliveries) Satisfied(id wire.ID) bool { return (*Channel)(d).satisfied(id) }

func (d *deliveries) Append(b *wire.Bundle) error {
	c, top := (*Channel)(d), d.store.Top()
	if err := c.appendToLog(b); err != nil {
		return err
	}
	c.noteProgress(b, top)
	c.delivered(b)
	return nil
}

// delivered follows each delivery.
func (c *Channel) delivered(b *wire.Bundle) {
	c.counters.Delivered++
	c.deliveredCarrying(b)
}
