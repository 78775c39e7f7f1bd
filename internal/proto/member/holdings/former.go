package holdings

import (
	"math"
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/recovery"
)

// A member that leaves keeps the heads of its log, which cover all that its app has sent or read. If it joins again it
// recovers until it has them back, so that its next message follows the old ones.

const (
	// maxFollows bounds the former heads that a message cites besides those of the log.
	maxFollows = 64
	// maxFormerHeads bounds those that are waited for. Honest members fold more.
	maxFormerHeads = 1024
)

// Departure is what a member knows of the others as it leaves.
type Departure struct {
	Self wire.Key
	// Matched is true if a neighbour has the same heads, and LastCopy if no member stays.
	Matched, LastCopy bool
}

// Former returns what the folder keeps when it leaves, but for its keys and the members that may hold its heads.
func (h *Holdings) Former(d Departure) folder.Former {
	former, heads, recovering := h.settings.Former(), h.spreadHeads(d), h.settings.Recovery.Running()
	former.KnowsLast = !recovering || h.settings.Recovery.KnowsLast
	former.Dropped = h.outbox.Unconfirmed() > 0 || former.Dropped && recovering
	if id, ok := h.outbox.LastEarly(); ok { // the keepers have it, though no head of the log covers it
		heads = recovery.Highest(math.MaxInt, heads, []wire.ID{id})
	}
	readElsewhere := slices.Concat(h.settings.PreviewedHeads(), slices.DeleteFunc(slices.Clone(h.settings.Pushed), h.store.GivenUp))
	heads = recovery.Highest(math.MaxInt, heads, slices.DeleteFunc(readElsewhere, h.store.Had))
	if d.LastCopy {
		former.GoneUnder = max(former.GoneUnder, h.store.Top()+1)
		// A member that is leaving too may yet have the others, so they are searched for. What has expired is not cited.
		heads = slices.DeleteFunc(heads, h.Trimmed)
	} else if !recovering { // heights have begun again since, and these are not gone
		former.GoneUnder = 0
	}
	former.Follows = recovery.Highest(maxFollows, heads, h.Follows())
	former.Expired = slices.DeleteFunc(slices.Clone(former.Follows), func(id wire.ID) bool {
		return !h.Trimmed(id) && (h.store.Has(id) || !slices.Contains(former.Expired, id))
	})
	former.Awaited = slices.DeleteFunc(recovery.Highest(maxFormerHeads, heads, former.Awaited, former.Expired), func(id wire.ID) bool {
		return h.store.GivenUp(id) && !h.store.Has(id)
	})
	return former
}

// spreadHeads returns IDs that cover the log, but for what nobody else may have: to wait for that could be in vain. A bundle
// that the member has packed gives way to its messages, which their authors publish again if it did not get out.
func (h *Holdings) spreadHeads(d Departure) (heads []wire.ID) {
	if h.outbox.Last() == nil && d.Matched {
		return slices.Clone(h.store.DurableHeads())
	}
	covered := map[wire.ID]bool{}
	// The highest comes first, so whatever covers an ID has been seen before it.
	for open := recovery.Highest(math.MaxInt, h.store.DurableHeads()); len(open) > 0; {
		id := open[len(open)-1]
		open = open[:len(open)-1]
		b, _ := h.outbox.Find(id)
		if b == nil {
			b = h.store.Get(id)
		}
		if b != nil && !covered[id] && h.mayBeOnlyHere(b, d.Self) {
			inside := slices.DeleteFunc(slices.Clone(b.Contents.Messages), func(m wire.ID) bool { return m == id })
			open = recovery.Highest(math.MaxInt, open, b.Cites, inside)
			continue
		}
		if !covered[id] {
			heads = append(heads, id)
		}
		if b != nil {
			for _, under := range slices.Concat(b.Cites, b.Contents.Messages) {
				covered[under] = true
			}
		}
	}
	return heads
}

// mayBeOnlyHere reports whether b is an unconfirmed message of this member's, or a bundle that it has packed.
func (h *Holdings) mayBeOnlyHere(b *wire.Bundle, self wire.Key) bool {
	return b.Publisher == self && (!b.Solo() || h.InOutbox(b.ID) != nil)
}

// Follows returns the former heads that a new message must cite, since the log's own do not cover them. One that was
// given up is cited only if a neighbour's cut shows that members have had it. Otherwise all would wait for it.
func (h *Holdings) Follows() []wire.ID {
	if h.settings.Sent { // its first message has cited them
		return nil
	}
	return slices.DeleteFunc(slices.Clone(h.settings.Follows), func(id wire.ID) bool {
		return h.store.Durable(id) || h.store.GivenUp(id) && h.store.SkipState().Cut.Top() < id.Height
	})
}
