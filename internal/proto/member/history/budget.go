package history

import (
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/mesh"
)

// A search crosses every link, so in a jam or a large stream many searches would take the packets that repair needs. There
// they have a budget. A member that has long been out of it cannot pass searches on in time, so it refuses them all, and
// none ends.

// rateLimitedFrames bounds the frames a second that a member sends unasked: once for the searches that have spread, and once for
// its own first questions. Over a jammed link a frame counts jammedCost times, and from a node that lags laggingCost times.
var rateLimitedFrames = flow.Limit{Rate: 200, Burst: 2000}

const jammedCost, laggingCost = 8, 64

// overloadMemory is how long a member's own findings are in doubt after it has been unable to keep up with the searches.
const overloadMemory = 10 * time.Second

type budget struct {
	// The budget holds until rateLimitedUntil.
	rateLimitedUntil mono.Time
	spread, first    flow.Bucket
	// Every round since starvedAt has held frames back, unless that is 0.
	starvedAt, overloadedUntil mono.Time
}

// RateLimit holds the searches to their budget for a while.
func (b *budget) RateLimit(now mono.Time) { b.rateLimitedUntil = now.Add(crossing) }

func (b *budget) rateLimited(now mono.Time) bool { return now < b.rateLimitedUntil }

// Overloaded reports whether searches have lately been unable to get out.
func (b *budget) Overloaded(now mono.Time) bool { return now < b.overloadedUntil }

func (b *budget) bucketOf(q *search) *flow.Bucket {
	if q.own && !q.spread {
		return &b.first
	}
	return &b.spread
}

func (b *budget) allows(now mono.Time, q *search, to *mesh.Peer) bool {
	cost := 1
	if to.Lag() > 0 {
		cost = laggingCost
	} else if to.Jam() > 0 {
		cost = jammedCost
	}
	return !b.rateLimited(now) || b.bucketOf(q).Take(now, rateLimitedFrames, cost)
}

// endRound reports whether frames have been held back for longer than a search may take to cross the channel.
func (b *budget) endRound(now mono.Time, starved bool) (overloaded bool) {
	switch {
	case !starved || !b.rateLimited(now):
		b.starvedAt = 0
	case b.starvedAt == 0:
		b.starvedAt = now
	case now.Sub(b.starvedAt) >= crossing:
		b.overloadedUntil = now.Add(overloadMemory)
		return true
	}
	return false
}

// narrow ends all searches but those for the lowest few open gaps, once the member has been overloaded and for as long as the
// budget holds. Otherwise their renewals could keep the channel overloaded, and none would ever end.
func (h *History) narrow(now mono.Time) {
	if h.narrowed = h.searcher.Overloaded(now) || h.narrowed && h.searcher.rateLimited(now) && len(h.list) > firstSearches; !h.narrowed {
		return
	}
	room := firstSearches
	for _, missing := range [...]bool{false, true} {
		for _, g := range h.list {
			if g.missing != missing || missing && g.restUntil > now.Add(round) {
				continue
			}
			if room--; room < 0 {
				h.rest(now, g, max(round, g.restUntil.Sub(now)))
			}
		}
	}
}
