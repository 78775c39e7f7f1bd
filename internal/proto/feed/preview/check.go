package preview

import (
	"maps"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

const (
	// A member first lets the keeper list firstAhead IDs under those that it asks about, and then four times as many in each round.
	firstAhead = 32
	// maxRoots bounds the IDs that one request asks about.
	maxRoots = 256
	// maxChecked is after how many listed messages that it lacks a member stops asking. Those cost about 25 bytes each.
	maxChecked = 16 << 10
)

// Check is a member's part in the count of a summary. count.go describes the whole.
type Check struct {
	asked Request
	lacks func(*Listed) bool
	// above is the sum of the tallies, and last is the last of those that have read on in the log.
	above int
	last  Tally
	// counted holds the listed messages that the member lacks, and mentions all that mention it.
	counted  map[wire.ID]bool
	mentions []wire.ID
	// roots holds the IDs that it lacks and has yet to ask about.
	roots map[wire.ID]bool
	ahead int
}

// NewCheck begins the check of a request. Lacks reports whether the member has neither had nor declined something. Buried holds
// the IDs that it lacks beneath others which it has or has declined, where no walk from the keeper's heads would find them.
func NewCheck(asked Request, buried []wire.ID, lacks func(*Listed) bool) *Check {
	c := &Check{asked: asked, lacks: lacks, counted: map[wire.ID]bool{}, roots: map[wire.ID]bool{}, ahead: firstAhead}
	for _, id := range buried {
		c.roots[id] = true
	}
	return c
}

// Take adds the answer to the first request, or to one that Next has returned.
func (c *Check) Take(q *Request, t *Tally) {
	if len(q.Roots) == 0 {
		c.above, c.last, c.mentions = c.above+t.Above, *t, append(c.mentions, t.Mentions.IDs...)
	} else {
		c.ahead = min(4*c.ahead, maxCounted)
	}
	for _, id := range q.Roots {
		delete(c.roots, id)
	}
	for i := range t.Listed {
		l := &t.Listed[i]
		if c.counted[l.ID] || !c.lacks(l) {
			continue
		}
		if l.Mentions {
			c.mentions = append(c.mentions, l.ID)
		}
		if l.Open {
			c.roots[l.ID] = true
		} else if l.Counts {
			c.counted[l.ID] = true
			delete(c.roots, l.ID)
		}
	}
}

// Next returns the next request for the same keeper, or nil once the count is done.
func (c *Check) Next() *Request {
	q := &Request{Span: Further, Limit: 1, Floor: c.asked.Floor, Top: c.asked.Top}
	switch {
	case c.last.Next != wire.ID{} && c.above < Enough:
		q.ID, q.Landmarks, q.Enough = c.last.Next, c.asked.Landmarks, Enough-c.above
	case len(c.roots) > 0 && len(c.counted) < maxChecked:
		q.Roots, q.Enough = newest(slices.Collect(maps.Keys(c.roots)), maxRoots), c.ahead
		slices.Reverse(q.Roots) // the keeper begins with the first, and a high one may lead to the others
	default:
		return nil
	}
	return q
}

// Finish puts the count into the summary. The log may have caught up while the keeper was counting.
func (c *Check) Finish(summary *Reply) {
	if summary.Tally != nil {
		summary.New, summary.Mentions = c.result()
	}
	if len(c.counted) == 0 && !slices.ContainsFunc(summary.Heads, func(id wire.ID) bool { return c.lacks(&Listed{ID: id}) }) {
		summary.New, summary.Mentions = 0, Mentions{Complete: true}
	}
}

func (c *Check) result() (int, Mentions) {
	all := ascending(slices.Clone(c.mentions))
	complete := c.last.Mentions.Complete && len(all) <= MaxMentions && len(c.roots) == 0
	return c.above + c.last.Rest + len(c.counted), Mentions{newest(all, MaxMentions), complete}
}

// newest sorts some IDs, and returns up to so many of the highest.
func newest(ids []wire.ID, limit int) []wire.ID {
	ids = ascending(ids)
	return ids[max(0, len(ids)-limit):]
}
