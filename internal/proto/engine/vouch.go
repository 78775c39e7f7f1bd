package engine

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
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

// keeper is a former neighbour, and the height from which it kept history.
type keeper struct {
	key   wire.Key
	floor uint64
}

// vouching is what a member with a floor knows of what lies under it.
type vouching struct {
	doubts  []doubt
	keepers []keeper  // those that kept most
	cited   []wire.ID // by the latest bundles that were delivered
}

func (d *deliveries) Withholds(b *wire.Bundle) bool {
	c := (*Channel)(d)
	if !c.doubtful(b) {
		return false
	}
	now, at := c.links.Now, slices.IndexFunc(c.vouching.doubts, func(d doubt) bool { return d.id == b.ID })
	if at < 0 && len(c.vouching.doubts) < maxDoubts {
		c.vouching.doubts = append(c.vouching.doubts, doubt{id: b.ID, publisher: b.Publisher, since: now, due: now})
		c.planUpkeep(0)
	}
	return at < 0 || !c.vouching.doubts[at].vouched
}

// doubtful reports whether b cites something under the floor that another member would need for it.
func (c *Channel) doubtful(b *wire.Bundle) bool {
	for _, id := range b.Cites {
		if id.Height >= c.store.Floor() || b.Publisher == c.node.Key() {
			break
		}
		if !slices.Contains(c.store.Heads(), id) && !slices.Contains(c.vouching.cited, id) && c.keptByOther(id.Height, b.Publisher) {
			return true
		}
	}
	return false
}

// keptByOther reports whether a neighbour besides the publisher keeps history as low as height. A member
// that is cut off from all such neighbours goes by those that it had.
func (c *Channel) keptByOther(height uint64, publisher wire.Key) bool {
	alone := true
	for _, link := range c.links.All {
		if link.Known && link.Key != publisher {
			if alone = false; link.Floor <= height {
				return true
			}
		}
	}
	return alone && slices.ContainsFunc(c.vouching.keepers, func(k keeper) bool { return k.key != publisher && k.floor <= height })
}

// noteKeeper takes a neighbour that has left. Two are enough for one to be another than any publisher.
func (v *vouching) noteKeeper(link *neighbour.Link) {
	v.keepers = append(slices.DeleteFunc(v.keepers, func(k keeper) bool { return k.key == link.Key }), keeper{link.Key, link.Floor})
	slices.SortStableFunc(v.keepers, func(a, b keeper) int { return cmp.Compare(a.floor, b.floor) })
	v.keepers = v.keepers[:min(len(v.keepers), 2)]
}

// noteCited takes a bundle that was delivered. What it cites needs no further word.
func (v *vouching) noteCited(b *wire.Bundle, floor uint64) {
	for _, id := range b.Cites {
		if id.Height < floor && !slices.Contains(v.cited, id) {
			v.cited = append(v.cited[max(0, len(v.cited)-maxDoubts):], id)
		}
	}
}

// vouch takes a neighbour's word that it has delivered id.
func (c *Channel) vouch(from *neighbour.Link, id wire.ID) {
	for i := range c.vouching.doubts {
		if d := &c.vouching.doubts[i]; d.id == id && from.Key != d.publisher {
			d.vouched = true
			c.planUpkeep(0)
		}
	}
}

// settleDoubts delivers what has been vouched for, or needs it no more, and asks about the rest.
func (c *Channel) settleDoubts() {
	if len(c.vouching.doubts) == 0 {
		return
	}
	c.retryLaterIf(c.graph.Reconsider())
	c.vouching.doubts = slices.DeleteFunc(c.vouching.doubts, func(d doubt) bool { return c.graph.Parked(d.id) == nil })
	c.retryLaterIf(c.graph.Reconsider()) // those that there was no room to ask about
	now := c.links.Now
	for i := range c.vouching.doubts {
		d := &c.vouching.doubts[i]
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
