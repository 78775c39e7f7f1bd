package engine

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/history"
)

// Disk damage can destroy something that a saved message depends on. Such an orphan is parked, so that what
// it lacks is fetched or searched for. Until that is settled nothing new is sent, since it could be neither
// after the orphan nor before it. If nobody ever had what was lost, later messages bypass the orphans, which
// are then stranded until it turns up or the app gives it up.

// stranding is the saved messages that the log cannot take as yet.
type stranding struct {
	orphans, stranded []*wire.Bundle
}

// resumeOutbox takes up the messages that were saved before the start.
func (c *Channel) resumeOutbox() {
	for _, b := range c.store.Outbox() {
		bypassed := slices.Contains(c.settings.Bypassed, b.ID)
		if c.outbox.Restore(b, bypassed); bypassed {
			c.stranded = append(c.stranded, b)
		}
	}
	c.outbox.Committed(c.now(), nil)
	c.findOrphans(c.release)
}

// findOrphans parks the saved messages that follow something that the log lacks, and gives the others to send.
func (c *Channel) findOrphans(send func(*wire.Bundle)) {
	c.orphans = nil
	sendable := map[wire.ID]bool{}
	lacks := func(dep wire.ID) bool { return !sendable[dep] && !c.store.Has(dep) }
	for b := range c.outbox.Unlogged {
		if len(c.orphans) > 0 || slices.ContainsFunc(b.Cites, lacks) && !c.store.Has(b.ID) {
			c.orphans = append(c.orphans, b)
		} else {
			sendable[b.ID] = true
			send(b)
		}
	}
	c.parkOrphans()
}

// parkOrphans parks them, or again if they were evicted. It does the same for the messages of a member that
// has no start yet, which nothing else would bring back after a failed sync.
func (c *Channel) parkOrphans() {
	if c.choosingStart() {
		for b := range c.outbox.Unlogged {
			c.keepOwn(b)
			c.planUpkeep(diskRetry)
		}
	}
	if !c.orphaned() {
		c.orphans = nil
	}
	c.stranded = slices.DeleteFunc(c.stranded, func(b *wire.Bundle) bool { return c.Unconfirmed(b.ID) == nil })
	for _, b := range slices.Concat(c.orphans, c.stranded) {
		if !c.store.Has(b.ID) {
			c.keepOwn(b)
			c.planUpkeep(history.MissingAfter)
		}
	}
}

// orphaned reports whether the next message would depend on one that may never be delivered.
func (c *Channel) orphaned() bool {
	return len(c.orphans) > 0 && !c.store.Has(c.orphans[len(c.orphans)-1].ID)
}

// dependants returns the bundles that wait for id, lowest first, among these and the parked remnants.
func (c *Channel) dependants(id wire.ID, among []*wire.Bundle) []*wire.Bundle {
	all := slices.Clone(among)
	for _, id := range c.store.Postponed() {
		if b := c.graph.Parked(id); b != nil {
			all = append(all, b)
		}
	}
	// A bundle may be as high as a message in it, but what cites either is higher.
	slices.SortStableFunc(all, func(a, b *wire.Bundle) int { return a.ID.Compare(b.ID) })
	blocked := map[wire.ID]bool{id: true}
	return slices.DeleteFunc(all, func(b *wire.Bundle) bool {
		blocked[b.ID] = slices.ContainsFunc(b.Cites, func(dep wire.ID) bool { return blocked[dep] })
		return !blocked[b.ID]
	})
}

// strands reports whether messages were bypassed for want of id.
func (c *Channel) strands(id wire.ID) bool {
	return len(c.stranded) > 0 && slices.ContainsFunc(c.dependants(id, c.stranded), func(b *wire.Bundle) bool { return slices.Contains(c.stranded, b) })
}

// bypassOrphansOf lets later messages pass the orphans that depend on id, which nobody ever had.
func (c *Channel) bypassOrphansOf(id wire.ID) {
	waiting := c.dependants(id, c.orphans)
	from := slices.IndexFunc(c.orphans, func(b *wire.Bundle) bool { return slices.Contains(waiting, b) })
	if from < 0 {
		return
	}
	c.setStranded(slices.Concat(c.stranded, c.orphans[from:]))
	for _, b := range c.orphans[from:] {
		c.outbox.Bypass(b.ID)
	}
	c.orphans = c.orphans[:from]
}

func (c *Channel) setStranded(stranded []*wire.Bundle) {
	c.amend(func(s *Settings) {
		s.Bypassed = nil
		for _, b := range stranded {
			s.Bypassed = append(s.Bypassed, b.ID)
		}
	})
	c.stranded = stranded
}

// unstrand forgets a message that is confirmed. Its ID may stay in the settings, where it does no harm.
func (c *Channel) unstrand(id wire.ID) {
	c.stranded = slices.DeleteFunc(c.stranded, func(b *wire.Bundle) bool { return b.ID == id })
}

// discardStranded gives up the stranded messages that depend on id, and the bundles that they were packed in.
// Delivered here, they would make all that this member writes later depend on id.
func (c *Channel) discardStranded(id wire.ID) error {
	if !c.strands(id) {
		return nil
	}
	var lost []wire.ID
	for _, b := range c.dependants(id, c.stranded) {
		if b.Publisher == c.node.Key() && !slices.Contains(lost, b.ID) {
			lost = append(lost, b.ID)
		}
	}
	c.skip(lost...)
	for _, id := range lost {
		if b, _ := c.outbox.Find(id); b != nil {
			c.store.Discard(id)
			c.outbox.Discard(id)
			c.unstrand(id)
			c.counters.OutboxLost++
		}
	}
	return nil
}
