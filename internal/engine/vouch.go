package engine

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/frame"
	"kestrel.example/skein/internal/mono"
	"kestrel.example/skein/internal/neighbour"
	"kestrel.example/skein/internal/wire"
)

// A member takes what lies under its floor as delivered. But a new bundle may cite something there that only
// its publisher ever had. If that disk is lost, members that keep everything can never deliver the bundle, nor
// anything that this member writes after it. So such a bundle waits until another member has delivered it.

const (
	// maxDoubts is how many such bundles are asked about at once.
	maxDoubts = 64
	// Two neighbours are asked each time, at gaps of half the time waited so far, within these bounds.
	leastDoubtGap, mostDoubtGap = 200 * time.Millisecond, time.Minute
)

// doubt is a bundle that waits for another member's receipt.
type doubt struct {
	id         wire.ID
	publisher  wire.Key
	since, due mono.Time
	vouched    bool
}

func (d *deliveries) Withholds(b *wire.Bundle) bool {
	c := (*Channel)(d)
	if !c.doubtful(b) {
		return false
	}
	now, at := c.links.Now, slices.IndexFunc(c.doubts, func(d doubt) bool { return d.id == b.ID })
	if at < 0 && len(c.doubts) < maxDoubts {
		c.doubts = append(c.doubts, doubt{id: b.ID, publisher: b.Publisher, since: now, due: now})
		c.planUpkeep(0)
	}
	return at < 0 || !c.doubts[at].vouched
}

// doubtful reports whether b cites something under the floor that a neighbour would need for it.
func (c *Channel) doubtful(b *wire.Bundle) bool {
	for _, id := range b.Cites {
		if id.Height >= c.store.Floor() || b.Publisher == c.node.Key() {
			break
		}
		needs := func(link *neighbour.Link) bool {
			return link.Key != b.Publisher && link.Known && link.Floor <= id.Height
		}
		if !slices.Contains(c.store.Heads(), id) && slices.ContainsFunc(c.links.All, needs) {
			return true
		}
	}
	return false
}

// vouch takes a neighbour's word that it has delivered id.
func (c *Channel) vouch(from *neighbour.Link, id wire.ID) {
	for i := range c.doubts {
		if d := &c.doubts[i]; d.id == id && from.Key != d.publisher {
			d.vouched = true
			c.planUpkeep(0)
		}
	}
}

// settleDoubts delivers what has been vouched for, or needs it no more, and asks about the rest.
func (c *Channel) settleDoubts() {
	if len(c.doubts) == 0 {
		return
	}
	c.retryLaterIf(c.graph.Reconsider())
	c.doubts = slices.DeleteFunc(c.doubts, func(d doubt) bool { return c.graph.Parked(d.id.Ref()) == nil })
	c.retryLaterIf(c.graph.Reconsider()) // those that there was no room to ask about
	now := c.links.Now
	for i := range c.doubts {
		d := &c.doubts[i]
		if d.due <= now {
			d.due = now.Add(max(leastDoubtGap, min(now.Sub(d.since)/2, mostDoubtGap)))
			c.askAbout(d)
		}
		c.planUpkeep(d.due.Sub(now))
	}
}

func (c *Channel) askAbout(d *doubt) {
	var asked neighbour.Mask
	for range 2 {
		link := c.links.Best(func(link *neighbour.Link) int {
			switch {
			case link.Key == d.publisher || asked.Has(link):
				return 0
			case link.Top >= d.id.Height-1:
				return 2
			}
			return 1
		})
		if link != nil {
			asked |= link.Mask()
			link.Put(frame.AppendQuery(c.links.Scratch(), d.id))
		}
	}
}
