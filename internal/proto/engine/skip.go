package engine

import (
	"errors"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/preview"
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
		boundary, err := q.Split(now, c.seen.Lacking)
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

func (c *Channel) skipTo(boundary *preview.Boundary, done func(error)) {
	lacks := func(id wire.ID) bool {
		return c.held.Lacks(id) && c.Unconfirmed(id) == nil
	}
	skipMarkers := boundary.SkipMarkers(c.store.FetchFrom(), lacks, c.wantedPreviews())
	if err := c.store.ReadFault(); err != nil || len(skipMarkers) == 0 { // what seems to be lacking may be here
		done(err)
		return
	}
	floor := skipMarkers[len(skipMarkers)-1].Floor
	c.logOwnUnder(floor) // those that can enter the log now get no mark
	for _, w := range skipMarkers {
		c.store.AddSkipMarker(w)
	}
	c.seen.Spare()
	c.client.SkippedAhead(c.now())
	c.writer.After(func(err error) {
		if err == nil && !slices.ContainsFunc(c.store.Unapplied(), func(w store.SkipMarker) bool { return w.Floor == floor }) {
			err = errSkipDropped
		}
		done(err)
	})
}

var errSkipDropped = errors.New("a write to the disk has failed, so nothing was skipped")

// wantedPreviews leaves out the member's own messages, which come from its outbox.
func (c *Channel) wantedPreviews() []wire.ID {
	return slices.DeleteFunc(c.seen.Wanted(), func(id wire.ID) bool { return c.Unconfirmed(id) != nil })
}

// spareFromSkip has the messages of a page fetched that a skip would leave out, if that has yet to take effect.
// It reports whether there is such a skip, and so whether the page must wait for a commit.
func (c *Channel) spareFromSkip(page *preview.Reply) bool {
	var floor uint64
	for _, w := range c.store.Unapplied() {
		if w.Reason == store.SkippedAhead {
			floor = max(floor, w.Floor)
		}
	}
	if floor == 0 {
		return false
	}
	c.seen.Spare()
	gaps := slices.DeleteFunc(c.wantedPreviews(), func(id wire.ID) bool {
		return id.Height >= floor || !slices.ContainsFunc(page.Entries, func(e store.Entry) bool { return e.Message.ID == id })
	})
	if slices.SortFunc(gaps, wire.ID.Compare); len(gaps) > 0 {
		// The skip's cut need not cover what they follow.
		c.store.AddSkipMarker(store.SkipMarker{Reason: store.Previewed, Gaps: gaps, LateUnder: gaps[len(gaps)-1].Height})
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

// resumeSkip is for a start, which may have come between the commit of a skip and that of those messages.
func (c *Channel) resumeSkip() {
	if slices.ContainsFunc(c.store.Gaps(), c.store.SkippedOver) {
		c.logOwnUnder(c.store.SkipState().SkipUnder)
	}
}

// withRestOfSkip returns the next skip marker, and the one after it if the two are a skip. Nothing may be delivered between those:
// the first gives up previewed messages, and only the second has the cut that marks their ancestors late.
func (c *Channel) withRestOfSkip(next store.SkipMarker) []store.SkipMarker {
	if all := c.store.Unapplied(); next.Reason == store.Previewed && len(all) > 1 && all[1].Reason == store.SkippedAhead {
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

// SkippedOver reports whether id is a gap that a skip has made.
func (c *Channel) SkippedOver(id wire.ID) bool { return c.store.SkippedOver(id) }
