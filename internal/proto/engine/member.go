package engine

import (
	"slices"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/causal"
	"kestrel.example/skein/internal/proto/neighbour"
	"kestrel.example/skein/internal/proto/repair"
)

// farBehind is how many bundles a member must lack to count as catching up: about a second's worth.
const farBehind = 24

// member is a channel as its repair sees it. author.go has what its outbox needs besides.
type member Channel

func (m *member) Holds(id wire.ID) bool {
	if b := m.graph.Parked(id); b != nil && b.ID == id {
		return true
	}
	if stashed, raw := m.stash.Find(id); raw != nil && stashed == id {
		return true
	}
	return m.store.Has(id)
}

func (m *member) HoldsRef(ref wire.ID) bool {
	return m.graph.Parked(ref) != nil || m.Stashed(ref) || m.store.Has(ref)
}

func (m *member) Stashed(ref wire.ID) bool {
	_, raw := m.stash.Find(ref)
	return raw != nil
}

func (m *member) Delivered(ref wire.ID) bool { return m.store.Has(ref) }

func (m *member) Top() uint64 { return max(m.store.Top(), max(m.store.Floor(), 1)-1) }

func (m *member) Floor() uint64 { return m.store.Floor() }

func (m *member) Needs(id wire.ID) bool {
	if !m.graph.Awaits(id) {
		return m.damaged(id)
	}
	if m.store.Has(id) { // damage or a failed read hid it when it was first looked for
		(*Channel)(m).planRecheck()
	}
	return !m.Holds(id) || m.damaged(id)
}

func (m *member) Blocks(id wire.ID) bool {
	_, message := m.graph.Enclosing(id)
	return m.damaged(id) || (message == nil || message.ID != id) && m.graph.Blocks(id)
}

func (m *member) Abandon(id wire.ID) bool { return m.graph.Abandon(id) }

func (m *member) damaged(id wire.ID) bool { return slices.Contains(m.store.Damaged(), id) }

func (m *member) List(from wire.ID, below uint64, into []wire.ID) []wire.ID {
	return m.store.List(from, below, into)
}

func (m *member) Enclosing(ref wire.ID) (wire.ID, bool) {
	if bundle, inside := m.store.Enclosing(ref); inside || m.HoldsRef(ref) {
		return bundle, inside
	}
	if b, _ := m.graph.Enclosing(ref); b != nil {
		return b.ID, true
	}
	return wire.ID{}, false
}

func (m *member) Servable(ref wire.ID) *wire.Bundle {
	if slices.ContainsFunc(m.unpublished, func(own *wire.Bundle) bool { return own.ID == ref }) {
		return nil
	}
	if b := m.graph.Parked(ref); b != nil {
		return b
	}
	if _, raw := m.stash.Find(ref); raw != nil {
		return (*Channel)(m).reparse(raw)
	}
	if b, saved := m.outbox.Find(ref); saved {
		return b
	}
	if b := m.store.Get(ref); b != nil {
		return b
	}
	if len(m.store.Damaged()) > 0 {
		(*Channel)(m).planUpkeep(0)
	}
	if _, message := m.graph.Enclosing(ref); message != nil {
		return message.Alone()
	}
	return nil
}

func (m *member) Arrived(a repair.Arrival) {
	c, b := (*Channel)(m), a.Bundle
	if m.damaged(b.ID) {
		c.mend(b)
		return
	}
	if m.Holds(b.ID) {
		if m.graph.Awaits(b.ID) && m.store.Has(b.ID) {
			c.planRecheck()
		}
		return
	}
	if c.forgoes(b) || !c.admits(a) {
		return
	}
	c.relay(a, c.server.Obtained(b))
	c.handover.Returned(b)
	if a.Asked {
		c.links.Counters.Repaired++
		c.emit(Event{Kind: Repaired, ID: b.ID, From: a.From.Key})
	}
	c.keep(b, causal.Source(a.From.Slot), a.History)
	c.reseed(a)
}

func (m *member) Unanswered(id wire.ID) { (*Channel)(m).unanswered(id) }

func (m *member) Pressed() bool { return m.carrier.Pressed() }

func (m *member) AwaitedUpTo(id wire.ID, height uint64) bool { return m.graph.AwaitedUpTo(id, height) }

func (m *member) Shadowed(id wire.ID) bool { return m.graph.Shadowed(id) }

func (m *member) DurableHeads() []wire.ID { return (*Channel)(m).shownHeads() }

func (m *member) Notice() frame.Notice {
	epoch, sketch := m.census.Current()
	return frame.Notice{Epoch: epoch, Census: sketch, Roster: m.carrier.Roster()}
}

func (m *member) Streaming() bool { return m.spreader.Streaming(m.links.Now) }

// informed reports whether a neighbour has said how far the channel has come.
func (c *Channel) informed() bool {
	return slices.ContainsFunc(c.links.All, func(link *neighbour.Link) bool { return link.Known })
}

// stale reports whether the member is in the catch-up that follows its start. Later ones, as when a split
// heals, hold nothing back: all members are in them at once.
func (c *Channel) stale() bool {
	if !c.started && c.informed() && !c.catchingUp() {
		c.started = true
	}
	return !c.started && c.catchingUp()
}

// catchingUp reports whether the member is far behind. Then it does not carry, so one neighbour's word
// is not enough where there are several.
func (c *Channel) catchingUp() bool {
	if c.fetcher.Behind() < farBehind {
		return false
	}
	known, ahead := 0, 0
	for _, link := range c.links.All {
		if link.Known {
			if known++; link.Top > (*member)(c).Top() {
				ahead++
			}
		}
	}
	return 2*ahead > known || c.fetcher.Lags() || known <= fewNeighbours && ahead > 0
}

// deliveries is a channel as its causal graph sees it.
type deliveries Channel

func (d *deliveries) Delivered(b *wire.Bundle) {
	d.links.Counters.Delivered++
	(*Channel)(d).deliveredCarrying(b)
	d.perBundle += (float64(len(b.Messages)) - d.perBundle) / 16
}

func (d *deliveries) Needed(id wire.ID) {
	d.fetcher.Need(id)
}

func (d *deliveries) Evicted(b *wire.Bundle) {
	d.links.Counters.Evicted++
	d.fetcher.Evicted(b.ID.Height)
}
