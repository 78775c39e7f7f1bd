package engine

import (
	"errors"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/preview"
	"kestrel.example/skein/internal/proto/member/watermark"
	"kestrel.example/skein/internal/store"
)

// SkipToNow gives up the history between the log and the keepers' newest messages, even while the channel sleeps. It calls done once
// the gap is on disk. Done must not call the node. Stop ends the wait.
func (c *Channel) SkipToNow(now mono.Time, done func(error)) (stop func()) {
	c.node.now = now
	defer c.node.settle()
	return c.skip(forApp(done))
}

func (c *Channel) skip(done func(error)) (stop func()) {
	if err := c.checkSkip(); err != nil {
		done(err)
		return func() {}
	}
	q := &query{fail: done}
	q.tick = func(now mono.Time) bool {
		boundary, err := q.Split(now, c.namedInSkip)
		if err == nil && boundary != nil {
			err = c.checkSkip()
		}
		if err != nil {
			done(err)
		} else if boundary != nil {
			c.skipTo(boundary, done)
		}
		return err != nil || boundary != nil
	}
	return c.startQuery(q, preview.Request{Span: preview.Newest})
}

// checkSkip refuses while the member may have to get its own messages back, since those may lie in what it would skip.
func (c *Channel) checkSkip() error {
	switch {
	case c.left:
		return ErrLeft
	case c.client == nil:
		return ErrNoFleet
	case c.cutting || c.isRecovering() || c.mender.Mending() || c.mender.Orphaned():
		return fmt.Errorf("%w: the node is getting back messages that it has lost, and cannot skip them", ErrBusy)
	case c.choosingStart():
		return fmt.Errorf("%w: the node has joined from now, and has yet to find its start: wake and sync first", ErrBusy)
	}
	return nil
}

// namedInSkip returns the lacking IDs that the member would otherwise go on waiting for, so that the keeper says which of them are skipped.
func (c *Channel) namedInSkip() []wire.ID {
	ids := slices.Concat(c.composer.Pushed(), c.seen.Lacking())
	return ids[:min(len(ids), preview.MaxIDs)]
}

// skipTo stores a skip. That takes a commit even if it gives nothing up, since what was previewed must outlast later skips.
func (c *Channel) skipTo(boundary *preview.Boundary, done func(error)) {
	lacks := func(id wire.ID) bool {
		return c.held.Lacks(id) && c.InOutbox(id) == nil
	}
	previewed := c.wantedPreviews()
	skipMarkers := boundary.SkipMarkers(c.store.FetchFrom(), lacks, previewed)
	if len(skipMarkers) == 0 {
		skipMarkers = c.previewedGaps(previewed)
	}
	skipMarkers = slices.Concat(c.lostPreviews(boundary, skipMarkers), skipMarkers)
	if err := c.store.ReadFault(); err != nil { // what seems to be lacking may be here
		done(err)
		return
	}
	c.seen.Spare()
	if len(skipMarkers) == 0 {
		c.writer.After(done)
		return
	}
	last := skipMarkers[len(skipMarkers)-1]
	c.logOwnUnder(last.Floor) // those that can enter the log now get no mark
	for _, w := range skipMarkers {
		c.store.AddSkipMarker(w)
	}
	c.client.SkippedAhead(c.now())
	c.writer.After(func(err error) {
		isLast := func(w store.SkipMarker) bool { return w.Reason == last.Reason && w.Floor == last.Floor }
		if err == nil && !slices.ContainsFunc(c.store.Unapplied(), isLast) {
			err = errSkipDropped
		}
		done(err)
	})
}

// lostPreviews returns the skip marker, if one is needed, for the previewed heads that the keepers have lost and the skip would pass. Nothing that
// the member reads afterwards follows those, so its next message must still cite them.
func (c *Channel) lostPreviews(boundary *preview.Boundary, skip []store.SkipMarker) []store.SkipMarker {
	lost := slices.DeleteFunc(c.seen.Heads(), func(id wire.ID) bool {
		return !slices.Contains(boundary.Lost, id) || len(skip) == 0 || id.Height >= skip[len(skip)-1].Floor || c.held.Satisfied(id) || c.InOutbox(id) != nil
	})
	if len(lost) == 0 {
		return nil
	}
	return []store.SkipMarker{{Reason: store.Unspread, Gaps: lost, LateUnder: lost[len(lost)-1].Height}}
}

var errSkipDropped = errors.New("a write to the disk has failed, so nothing was skipped")

// wantedPreviews leaves out the member's own messages, which come from its outbox.
func (c *Channel) wantedPreviews() []wire.ID {
	return slices.DeleteFunc(c.seen.Wanted(), func(id wire.ID) bool { return c.InOutbox(id) != nil })
}

// previewedGaps returns the skip marker, if one is needed, that has the previewed messages fetched which earlier skips may have left out.
func (c *Channel) previewedGaps(previewed []wire.ID) []store.SkipMarker {
	under := c.store.FetchFrom()
	for _, w := range c.store.Unapplied() {
		under = max(under, w.SkipUnder)
	}
	gaps := slices.DeleteFunc(slices.Clone(previewed), func(id wire.ID) bool { return id.Height >= under || c.store.Reason(id) == store.Previewed })
	if len(gaps) == 0 {
		return nil
	}
	gaps = slices.Compact(slices.SortedFunc(slices.Values(gaps), wire.ID.Compare))
	// The cuts of those skips need not cover what they follow.
	return []store.SkipMarker{{Reason: store.Previewed, Gaps: gaps, LateUnder: gaps[len(gaps)-1].Height}}
}

// spareFromSkip has the messages of a page fetched that a skip would leave out, if that has yet to take effect.
// It reports whether there is such a skip, and so whether the page must wait for a commit.
func (c *Channel) spareFromSkip(page *preview.Reply) bool {
	if !slices.ContainsFunc(c.store.Unapplied(), func(w store.SkipMarker) bool { return w.Reason == store.SkippedAhead }) {
		return false
	}
	c.seen.Spare()
	previewed := slices.DeleteFunc(c.wantedPreviews(), func(id wire.ID) bool {
		return !slices.ContainsFunc(page.Entries, func(e store.Entry) bool { return e.Message.ID == id })
	})
	for _, w := range c.previewedGaps(previewed) {
		c.store.AddSkipMarker(w)
	}
	return true
}

// logOwnUnder delivers or parks the member's saved messages under a height. The bundles that would have brought them back may be
// skipped, and their answers must not get into the log first.
func (c *Channel) logOwnUnder(height uint64) {
	for _, b := range slices.Collect(c.outbox.Unlogged) {
		if b.ID.Height < height && c.watermark.IgnoresCites(b) { // if it is parked, it still waits for what is now skipped
			c.graph.Unpark(b.ID)
		}
		if b.ID.Height < height && !c.holds(b.ID) {
			c.keepOwn(b)
		}
	}
}

// ownUnderSkip returns the first of the member's saved messages that logOwnUnder has yet to deal with after a skip, or nil. A start
// may have come between the commit of the skip and that of those messages, or the second commit may have failed.
func (c *Channel) ownUnderSkip() *wire.Bundle {
	for b := range c.outbox.Unlogged {
		if b.ID.Height >= c.store.SkipState().SkipUnder {
			break
		}
		refused := c.graph.Holds(b.ID) && c.watermark.IgnoresCites(b) // it waits for nothing but the disk
		if (refused || !c.holds(b.ID)) && slices.ContainsFunc(c.store.Gaps(), c.store.SkippedOver) {
			return b
		}
	}
	return nil
}

// resumeSkip logs such messages. After a failed write it first lets the disk rest.
func (c *Channel) resumeSkip() {
	if c.ownUnderSkip() == nil {
		return
	}
	if rest := c.diskFailedAt.Add(diskRetry); c.now() < rest {
		c.planUpkeep(rest.Sub(c.now()))
		return
	}
	c.logOwnUnder(c.store.SkipState().SkipUnder)
}

// awaitOwnUnderSkip refuses any other bundle until then, since it may answer one of them.
func (c *Channel) awaitOwnUnderSkip(b *wire.Bundle) error {
	if first := c.ownUnderSkip(); first == nil || first.ID == b.ID || c.InOutbox(b.ID) != nil && b.ID.Height < first.ID.Height {
		return nil
	}
	c.planUpkeep(diskRetry / 10) // never at once, since the upkeep tries this bundle again
	return watermark.ErrSkipping
}

// withRestOfSkip returns the next skip marker, and the one after it if the two are a skip. Nothing may be delivered between those:
// the first gives up previewed messages, and only the second has the cut that marks their ancestors late.
func (c *Channel) withRestOfSkip(next store.SkipMarker) []store.SkipMarker {
	if all := c.store.Unapplied(); next.Reason == store.Previewed && len(all) > 1 && all[1].Reason == store.SkippedAhead && all[1].Floor > 0 {
		return all[:2]
	}
	return []store.SkipMarker{next}
}

// skippedAhead follows each skip marker that takes effect.
func (c *Channel) skippedAhead(w store.SkipMarker) {
	if !w.Reason.OfSkip() {
		return
	}
	if c.logOwnUnder(w.Floor); c.client != nil {
		c.client.SkippedAhead(c.now())
	}
}

// dropSkipped follows a whole skip. What was parked or being fetched before it may now be declined. If a low bundle that is
// no longer fetched is new after all, a neighbour names it as a head, or a later message cites it.
func (c *Channel) dropSkipped() {
	for _, b := range c.watermark.UnparkSkipped() {
		c.keepOwn(b)
	}
	c.fetcher.DropUnder(c.store.SkipState().SkipUnder, func(id wire.ID) bool { return c.watermark.Needs(id) || c.mender.Wants(id) })
}

// leavesOut reports whether b is dropped, since it holds skipped messages. If it also has other uses, it is fetched again once those are gaps.
func (c *Channel) leavesOut(b *wire.Bundle) bool {
	if c.mender.Mending() {
		return false
	}
	gaps := c.watermark.SkippedIn(b)
	whole := slices.Contains(gaps, b.ID)
	if gaps = slices.DeleteFunc(gaps, c.store.GivenUp); len(gaps) == 0 {
		return whole
	}
	if w := (store.SkipMarker{Reason: store.SkippedAhead, Gaps: gaps}); !c.alreadySkips(w) {
		c.store.AddSkipMarker(w)
	}
	c.planReview()
	return true
}

// SkippedOver reports whether id is a gap that a skip has made.
func (c *Channel) SkippedOver(id wire.ID) bool { return c.store.SkippedOver(id) }

// Overlooks reports whether id has certainly never been delivered here, and is no gap either.
func (c *Channel) Overlooks(id wire.ID) bool {
	return c.store.Lookup(id) == store.Absent && !c.store.GivenUp(id)
}
