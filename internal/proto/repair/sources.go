package repair

import (
	"cmp"
	"time"

	"kestrel.example/skein/internal/proto/neighbour"
)

// A sweep chooses its neighbours by cost: how much each has been asked for already, times a factor for
// each reason to doubt that it will answer.
const (
	// guessed is the factor for a neighbour whose last summary was too low, but is older than summaryLife.
	// In a quiet channel most neighbours send one only twice a minute.
	guessed     = 4
	summaryLife = 1500 * time.Millisecond
	// level is the factor for one that has come no further than this member, and so may lack the same side branch.
	level = 16
	// mute is the factor for one that has left requests unanswered and has sent nothing for muteAfter.
	mute      = 64
	muteAfter = 250 * time.Millisecond
	// tried is the factor for the one that has just failed to answer the same request.
	tried = 16
	// sparing is the factor for one that has no upload to spare.
	sparing = 256
	// maxCost is above every cost.
	maxCost = 1 << 30
)

// doubt returns the factor for asking link about a height, or 0 if it cannot have that. Sure says that
// it is known to.
func (f *Fetcher) doubt(link *neighbour.Link, height uint64, sure bool) int {
	now, factor := f.links.Now, 1
	switch {
	case sure:
	case link.Floor > height || link.Top < height && now.Sub(link.KnownAt) < summaryLife:
		return 0
	case link.Top < height:
		factor = guessed
	case link.Top <= f.host.Top():
		factor = level
	}
	if f.standings.At(link).strikes > 0 && now.Sub(link.Heard) > muteAfter {
		factor *= mute
	}
	if link.Spent() {
		factor *= sparing
	}
	return factor
}

// likelyHolders returns the neighbours that have come as far as height. That says little of a bundle under this
// member's top, which holds up all who lack it. Then those that have come further than this member are likely.
func (f *Fetcher) likelyHolders(height uint64) neighbour.Mask {
	var reached, ahead neighbour.Mask
	top := f.host.Top()
	for _, link := range f.links.All {
		if link.Top >= height {
			if reached |= link.Mask(); link.Top > top {
				ahead |= link.Mask()
			}
		}
	}
	return cmp.Or(ahead, reached)
}

// tripTo returns how long a round trip to link is given. A link that came up while one end was paused has
// measured seconds, and then the others are a better guide.
func (f *Fetcher) tripTo(link *neighbour.Link) time.Duration {
	const farthest = 400 * time.Millisecond // what distance alone can add
	trip := link.RTT()
	if trip > farthest {
		for _, other := range f.links.All {
			trip = min(trip, 3*other.RTT()+farthest)
		}
	}
	return trip
}

// chooseServer spreads catch-up over the neighbours that have come as far as height.
func (f *Fetcher) chooseServer(height uint64, holders, failed neighbour.Mask) *neighbour.Link {
	return f.links.Best(func(link *neighbour.Link) int {
		standing := f.standings.At(link)
		cost := min(standing.flying+1, 256) << standing.strikes / 2
		if failed.Has(link) {
			cost *= tried
		}
		doubt := f.doubt(link, height, holders.Has(link))
		if doubt == 0 {
			return 0
		}
		return int(max(1, maxCost-int64(cost+1)*int64(doubt)))
	})
}

// chooseAgain chooses for history that was asked for in vain. A neighbour that has come as far may be on
// another branch, so every second time it is a known holder's turn, whatever it costs.
func (f *Fetcher) chooseAgain(w *want) *neighbour.Link {
	if w.silences%2 == 0 && w.silences > 0 && w.holders != 0 && w.awaited == 0 {
		return f.links.Any(w.holders)
	}
	failed := w.awaited
	if w.server != nil {
		failed |= w.server.Mask()
	}
	return f.chooseServer(w.ref.Height, w.holders, failed)
}

// list asks for the rest of r, preferring neighbours whose heads began the sweep.
func (f *Fetcher) list(r *heights) {
	s := &f.sweep
	r.tries++
	lister := f.chooseLister(r, nil)
	r.due = f.links.Now.Add(heldBackoff)
	if lister == nil || len(r.refs) > maxListed {
		return
	}
	// The first range holds up all the others, and a late one soon will, so their requests go twice.
	if r == s.ranges[0] || r.tries > 1 {
		lister.Put(r.rest.Append(f.links.Scratch()))
		f.links.Flush()
		if second := f.chooseLister(r, lister); second != nil && f.lively(second.Heard) && !s.sounding {
			lister = second // an outage would take both copies to one neighbour
		}
	}
	lister.Put(r.rest.Append(f.links.Scratch()))
	r.due = f.links.Now.Add(f.tripTo(lister) + s.window.delay + 2*answerSlack)
}

func (f *Fetcher) chooseLister(r *heights, but *neighbour.Link) *neighbour.Link {
	s := &f.sweep
	return f.links.Best(func(link *neighbour.Link) int {
		if link == but {
			return 0
		}
		points := 1
		if f.lively(link.Heard) {
			points += 3
		}
		if link.Top+1 >= r.rest.Below {
			points += 4
		}
		if link.Floor <= r.rest.From.Height {
			points += 2
		}
		if s.guides.Has(link) && r.tries%4 != 0 {
			points += 4
		}
		return points
	})
}
