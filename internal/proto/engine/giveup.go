package engine

import (
	"fmt"
	"math"
	"slices"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/search"
)

// An ID that nobody holds is given up only with the app's consent: a call of GiveUp, a retention limit, a start
// from now above it, or a first join, which starts at the oldest history that there is.

// maxLeap is how far above its log a member follows a cite that nobody holds: seven years of the busiest
// channel. So no liar can use up the heights.
const maxLeap = 1 << 36

// consents reports whether the app's choices cover giving up an ID that nobody holds. They cover only history
// that members have had and forgotten. Past a message that never spread, this member's own messages would
// depend on what those who keep everything can never get.
func (c *Channel) consents(id wire.ID, f search.Finding, forgone bool) bool {
	switch {
	case !c.mayGiveUp(id) || c.strands(id):
		return false
	case c.settings.Joining && len(f.Forgetful) > 0:
		return true
	case !forgone && !c.trims():
		return false
	}
	// Without one that remembers it, those that would remember it outweigh those that cannot.
	votes, own := f.Stances, c.log().Stance(id)
	against := votes[frame.Insists]
	if votes[frame.Forgot] == 0 {
		if against += votes[frame.NeverHad]; own == frame.NeverHad {
			against++
		}
	}
	return len(f.Forgetful) >= against && (len(f.Forgetful) > 0 || own == frame.Unsure)
}

// mayGiveUp is false of a damaged record, which has its place in the log, and of a height that no channel reaches.
func (c *Channel) mayGiveUp(id wire.ID) bool {
	return !c.store.Has(id) && id.Height <= min(max(c.store.Top(), c.store.Horizon())+maxLeap, wire.MaxHeight/2)
}

// GiveUp gives up every ID that is missing, with whatever it follows that the log lacks. What waited for
// them is delivered, and they never are.
func (c *Channel) GiveUp(now mono.Time) error {
	if c.left {
		return ErrLeft
	}
	c.node.now = now
	defer c.node.settle()
	c.touch()
	for _, g := range slices.Clone(c.gaps.list) {
		if !g.missing || !c.mayGiveUp(g.id) {
			continue
		}
		if g.given = true; g.cut != nil {
			c.gaps.consent = max(c.gaps.consent, g.cut.Top()+1)
		}
		if _, err := c.giveUp(g); err != nil {
			return fmt.Errorf("giving up %v: %w", g.id, err)
		}
	}
	return nil
}

// giveUp adopts a cut of all that may precede g, so that none of it is delivered after what follows. The
// messages that this member holds of that stretch are delivered first, so it waits while they have gaps of their own.
func (c *Channel) giveUp(g *gap) (done bool, err error) {
	var before cut.Cut
	if g.cut != nil {
		before = g.cut.Capped(g.id.Height)
	}
	blocked := c.Blocked(math.MaxInt)
	for _, m := range blocked {
		if slices.Contains(m.Deps, g.id) {
			before.Add(m.Chain(), g.id.Height)
		}
	}
	// A message may be lower than g, and so fall under the cut, while the bundle that it came in is higher.
	for _, m := range blocked {
		if m.ID.Height <= g.id.Height && !c.holds(m.ID) {
			c.keepOwn(m.Alone())
		}
	}
	if c.searchesUnder(g) {
		if c.gaps.due = c.now().Add(gapReview); g.cut != nil {
			c.gaps.consent = max(c.gaps.consent, g.id.Height+1)
		}
		return false, nil
	}
	if err := c.discardStranded(g.id); err != nil {
		return false, err
	}
	if err := c.store.Adopt(before, nil); err != nil {
		return false, err
	}
	if err := c.skip(g.id); err != nil {
		return false, err
	}
	c.searcher.End(g.id)
	c.gaps.list = slices.DeleteFunc(c.gaps.list, func(other *gap) bool { return other == g })
	c.historyGivenUp()
	return true, nil
}

// searchesUnder searches for all that is waited for and lower than g, and reports whether any of it holds g up.
func (c *Channel) searchesUnder(g *gap) (waits bool) {
	for _, id := range c.graph.Gaps() {
		if id.Compare(g.id) >= 0 {
			break
		}
		c.unanswered(id)
		waits = waits || slices.ContainsFunc(c.gaps.list, func(lower *gap) bool { return lower.id == id && lower.holdsUp(c.now()) })
	}
	return waits
}

// holdsUp reports whether higher gaps must wait for this one. Not for ever, since a liar may claim to hold it.
func (g *gap) holdsUp(now mono.Time) bool {
	return g.given || !g.missing && now.Sub(g.since) < 3*missingAfter
}

// historyGivenUp delivers what waited for history that now counts as delivered.
func (c *Channel) historyGivenUp() {
	c.passOwnDeps()
	c.retryLaterIf(c.graph.Recheck())
	c.committedFetching()
	c.settled()
	c.emit(Event{Kind: StatusChanged})
}
