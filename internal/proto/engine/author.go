package engine

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
)

// A member's own messages go from the outbox to the crew, or straight to the neighbours.

const (
	// startWait is how long a node that starts, or has its network back, waits for neighbours before it publishes.
	startWait = time.Second
	// A member that hears nothing for deafAfter, while stripes flowed, keeps its messages for at most adriftFor.
	deafAfter, adriftFor = 1500 * time.Millisecond, 45 * time.Second
)

func (m *member) Durable(id wire.ID) bool { return m.store.Durable(id) }

func (m *member) Settled(id wire.ID) bool { return (*history)(m).Settled(id) }

func (m *member) HoldsBack() bool {
	c := (*Channel)(m)
	return m.links.Now < m.expectsUntil && !c.informed() || c.choosingStart()
}

// Adrift reports whether the member has lost the network in the middle of a stream, or only just has it
// back. Published alone meanwhile, its messages would form a branch that everybody had to fetch from it.
func (m *member) Adrift() bool {
	now := m.links.Now
	deaf := !slices.ContainsFunc(m.links.All, func(link *neighbour.Link) bool { return now.Sub(link.Heard) < deafAfter })
	if deaf && m.carrier.Staffed() && m.spreader.StreamedWithin(now, adriftFor) {
		m.adriftUntil = now.Add(startWait)
	}
	return now < m.adriftUntil
}

func (m *member) Lags() bool { return m.CatchingUp() || m.carrier.Congested() }

func (m *member) Carriable(b *wire.Bundle, since mono.Time) bool {
	return m.mayHand(b) && m.carrier.Takes(b, since)
}

func (m *member) Rations(b *wire.Bundle, behind bool) (waits, crewed bool) {
	// A member that is far behind publishes nothing itself. But the crew has all that its messages cite, and
	// if it kept them, its later ones would queue behind them when it has caught up.
	if c := (*Channel)(m); c.stale() || c.catchingUp() && m.Carriable(b, mono.Never) {
		return true, m.Carriable(b, mono.Never)
	}
	return m.mayHand(b) && m.carrier.Rations(b, behind), m.carrier.Staffed() && !m.carrier.Shunned()
}

func (m *member) mayHand(b *wire.Bundle) bool {
	return !m.node.config.NoCarriers && len(m.links.All) > 0 &&
		!slices.ContainsFunc(m.folds, b.Covers) // a carrier could not get them
}

func (m *member) Hand(messages []*wire.Bundle, waited time.Duration) time.Duration {
	return m.carrier.Hand(messages, waited)
}

func (m *member) Publish(b *wire.Bundle) {
	c := (*Channel)(m)
	if !m.Holds(b.ID) {
		c.carrier.Copy(b)
		c.announce(b)
		c.noteActivity(b, len(c.links.All) > 0)
		c.keepOwn(b)
	}
}

// supplyCarrier answers a carrier's request for a dep. One that came in a packed bundle it must get that way.
func (c *Channel) supplyCarrier(ref wire.ID) {
	m := (*member)(c)
	if _, inside := m.store.Enclosing(ref); inside {
		return
	}
	if b := m.Servable(ref); b != nil {
		c.carrier.Supply(b)
	}
}
