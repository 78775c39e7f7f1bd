package engine

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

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

// Before a cut is adopted, up to maxSwept neighbours list what they hold under it, for at most longestSweep.
const maxSwept, longestSweep = 16, 8 * time.Second

// consents reports whether the app's choices cover giving up an ID that nobody holds. They cover only history
// that members have had and forgotten. Past a message that never spread, this member's own messages would
// depend on what those who keep everything can never get.
func (c *Channel) consents(id wire.ID, f search.Finding, forgone bool) bool {
	switch {
	case !c.mayGiveUp(id) || c.damaged(id):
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

// mayGiveUp is false of what the log has whole, and of a height that no channel reaches.
func (c *Channel) mayGiveUp(id wire.ID) bool {
	return c.damaged(id) || !c.store.Has(id) && id.Height <= min(max(c.store.Top(), c.store.Horizon())+maxLeap, wire.MaxHeight/2)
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
	given := slices.DeleteFunc(slices.Clone(c.gaps.list), func(g *gap) bool { return !g.missing || !c.mayGiveUp(g.id) })
	if len(given) == 0 {
		c.abandonRecovery()
		return nil
	}
	// The work may wait for lower gaps, and its record for a commit. The app's word outlasts a crash meanwhile.
	c.amend(func(s *Settings) {
		s.GivenUp = slices.DeleteFunc(slices.Clone(s.GivenUp), c.log().Settled)
		for _, g := range given {
			if !slices.Contains(s.GivenUp, g.id) {
				s.GivenUp = append(s.GivenUp, g.id)
			}
		}
		s.GivenUp = s.GivenUp[max(0, len(s.GivenUp)-maxGaps):]
	})
	for _, g := range given {
		if !slices.Contains(c.gaps.list, g) {
			continue
		}
		c.give(g)
		if _, err := c.giveUp(g); err != nil {
			return fmt.Errorf("giving up %v: %w", g.id, err)
		}
	}
	return nil
}

// give notes that the app has given g up, with all that its cut covers.
func (c *Channel) give(g *gap) {
	if g.given = true; g.cut != nil {
		c.gaps.consent = max(c.gaps.consent, g.cut.Top()+1)
	}
}

// giveUp adopts a cut of all that may precede g, so that none of it is delivered after what follows. The
// messages that this member holds of that stretch are delivered first, so it waits while they have gaps of their own.
func (c *Channel) giveUp(g *gap) (done bool, err error) {
	if !c.gaveUp(g.id, g.cut != nil) {
		c.gaps.due = c.now().Add(gapReview)
		return false, nil
	}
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
	// A message or its dep may be lower than g, and so fall under the cut, while the bundle that it came in is higher.
	under := func(dep wire.ID) bool { return dep != g.id && dep.Height <= g.id.Height && !c.holds(dep) }
	for _, m := range blocked {
		if (m.ID.Height <= g.id.Height || slices.ContainsFunc(m.Deps, under)) && !c.holds(m.ID) {
			c.keepOwn(m.Alone())
		}
	}
	if c.searchesUnder(g) || c.mayYetArrive(g) {
		if c.gaps.due = c.now().Add(gapReview); g.cut != nil {
			c.gaps.consent = max(c.gaps.consent, g.id.Height+1)
		}
		return false, nil
	}
	if err := c.store.Adopt(before, nil); err != nil {
		return false, err
	}
	if err := c.skip(g.id); err != nil {
		return false, err
	}
	if c.searcher.End(g.id); slices.Contains(c.gaps.trimmedHeads, g.id) {
		c.searcher.Announce(c.now(), g.id, c.peers())
	}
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

// mayYetArrive reports whether a message that the cut for g covers could still come in a higher bundle: history is
// being listed or is arriving, or a bundle that the cut's owner may have trimmed has yet to be looked for nearby.
func (c *Channel) mayYetArrive(g *gap) (waits bool) {
	now, top := c.now(), g.id.Height
	if g.cut != nil {
		top = max(top, g.cut.Top())
	}
	if g.readyAt = cmp.Or(g.readyAt, now); now.Sub(g.readyAt) > longestSweep {
		return false
	}
	// Neighbours trim at different times, so one may still hold part of what another has forgotten.
	if s := &c.gaps; g.cut != nil && (g.id.Height > s.sweptUpTo || now.Sub(s.sweptAt) > missingAfter) {
		s.sweptUpTo, s.sweptAt = top, now
		peers := c.peers()
		for _, i := range c.node.rand.Perm(len(peers))[:min(len(peers), maxSwept)] {
			c.reconciler.Lead(peers[i], wire.ID{Height: s.sweptUpTo + 1})
		}
	}
	arriving := c.reconciler.Deadline() != mono.Never || c.fetcher.Behind() > 0 || now.Sub(c.fetcher.FruitAt()) < searchAfter/2
	waits = arriving && now.Sub(c.gaps.sweptAt) < longestSweep
	for _, id := range c.graph.Gaps() {
		if id.Compare(g.id) <= 0 || id.Height > top {
			continue
		}
		c.unanswered(id)
		waits = waits || slices.ContainsFunc(c.gaps.list, func(higher *gap) bool {
			if age := now.Sub(higher.since); higher.id != id || age > longestSweep {
				return false
			} else if age < gapReview {
				return true
			}
			f := c.searcher.Finding(id, nil)
			return f.Running && f.Radius < nearby
		})
	}
	return waits
}

// holdsUp reports whether higher gaps must wait for this one. Not for ever, since a liar may claim to hold it.
func (g *gap) holdsUp(now mono.Time) bool {
	return g.given || !g.missing && now.Sub(g.since) < 3*missingAfter
}

// historyGivenUp delivers what waited for history that now counts as delivered.
func (c *Channel) historyGivenUp() {
	c.retryLaterIf(c.graph.Recheck())
	c.committedFetching()
	c.settled()
	c.emit(Event{Kind: StatusChanged})
}
