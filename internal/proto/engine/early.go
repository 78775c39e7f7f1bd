package engine

import (
	"cmp"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// An older copy may send before it learns what it is. Those messages may repeat heights of their chain.

// earlySends is what a member keeps until it knows whether it is such a copy.
type earlySends struct {
	// early holds the messages that it has sent before it first compared with its neighbours, ascending. The first
	// savedBefore are from before the start.
	early       []*wire.Bundle
	savedBefore int
	// upgraded is true if an earlier release may have saved some of those.
	upgraded bool
	// topAtStart is the greatest height that the log had then. No message that the folder had sent and confirmed is higher.
	topAtStart uint64
	// citedAt holds, for those from before the start, the height of the lowest bundle that has come and cites or holds one.
	citedAt map[wire.ID]uint64
	// forgottenTop and forgottenDate are the greatest among the messages of their chain that the folder has forgotten.
	forgottenTop, forgottenDate uint64
}

// compareEarly notes what a bundle that has arrived shows of the early messages.
func (c *Channel) compareEarly(b *wire.Bundle) {
	if len(c.early) == 0 {
		return
	}
	key := c.node.Key()
	for i := range b.Messages {
		m := &b.Messages[i]
		sameChain := m.Chain() == c.early[0].Chain()
		if !sameChain && !c.settings.Wrote(m, key) || !c.forgot(m.ID) {
			continue
		}
		if c.forgottenTop = max(c.forgottenTop, m.ID.Height); sameChain {
			c.forgottenDate = max(c.forgottenDate, m.Date)
		}
	}
	if c.Unconfirmed(b.ID) != nil || c.store.Has(b.ID) { // it may be one of them
		return
	}
	for _, id := range slices.Concat(b.Cites, b.Contents.Messages) {
		if _, saved := slices.BinarySearchFunc(c.early[:c.savedBefore], id, func(own *wire.Bundle, id wire.ID) int { return own.ID.Compare(id) }); saved {
			if c.citedAt == nil {
				c.citedAt = map[wire.ID]uint64{}
			}
			c.citedAt[id] = min(cmp.Or(c.citedAt[id], b.ID.Height), b.ID.Height)
		}
	}
}

// unshared returns the early messages without those that were in the outbox when the copy was made. The folder went on to
// deliver those, so they are cited no higher than its later messages.
func (c *Channel) unshared() []*wire.Bundle {
	for i, b := range slices.Backward(c.early) {
		if at, cited := c.citedAt[b.ID]; cited && at <= c.forgottenTop {
			return c.early[i+1:]
		}
	}
	return c.early
}

// noteSent keeps a new message for republishEarly, while the member cannot yet know whether it is an older copy.
func (c *Channel) noteSent(b *wire.Bundle) {
	if !c.syncer.Finished(1) && len(c.early) < defaultOutboxLimit {
		c.early = append(c.early, b)
	}
}

// republishEarly packs the messages that an older copy sent before it knew itself for one. If its clock was set back
// too, or they have no date, readers have taken them for history. One from now fetches this bundle and delivers them, and
// one that has trimmed that far reports them.
func (c *Channel) republishEarly() {
	early := slices.DeleteFunc(c.unshared(), func(b *wire.Bundle) bool { return !c.store.Durable(b.ID) || len(b.Raw) > wire.MaxPayload })
	// This release leaves out the date only while it follows a stream, and so repeats no height.
	mayRepeat := func(b *wire.Bundle) bool {
		date := b.Messages[0].Date
		return date == 0 && c.upgraded || date > 0 && date <= c.forgottenDate
	}
	c.early, c.savedBefore, c.packed, c.packedAt = nil, 0, wire.ID{}, mono.LongAgo
	for len(early) > 0 {
		count := fitting(early)
		b := c.pack(nil, early[:count])
		if slices.ContainsFunc(early[:count], mayRepeat) {
			b = wire.Repeating.Pack(c.ID(), c.node.key, b.Parents, messagesOf(early[:count]))
		}
		c.retryLaterIf(c.publishOnceSynced(b))
		c.packed, c.packedAt, early = b.ID, c.now(), early[count:]
	}
}

// fitting returns how many of the messages go in one packed bundle, with room to spare for its parents.
func fitting(messages []*wire.Bundle) (count int) {
	bytes, cites := 0, 0
	for _, b := range messages[:min(len(messages), wire.MaxMessages)] {
		bytes, cites = bytes+len(b.Raw), cites+len(b.Cites)
		if count > 0 && (bytes > wire.MaxBundle/4 || cites > wire.MaxCites/2) {
			break
		}
		count++
	}
	return count
}
