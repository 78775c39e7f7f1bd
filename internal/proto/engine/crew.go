package engine

import (
	"net/netip"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// diskDoubt is how long after a failed write a member does not carry.
	diskDoubt = time.Second
)

// crewman is a channel as its carrier sees it.
type crewman Channel

func (m *crewman) Has(id wire.ID) bool { return m.store.Has(id) }

func (m *crewman) Delivered(ref wire.ID) bool { return m.store.Has(ref) }

func (m *crewman) Heads() []wire.ID { return m.store.Heads() }

func (m *crewman) Top() uint64 { return (*member)(m).Top() }

func (m *crewman) Reachable() (netip.AddrPort, bool) { return m.node.mesh.Public() }

func (m *crewman) Able() bool {
	c := (*Channel)(m)
	return !m.node.config.NoCarriers && c.informed() && !c.stale() && !c.choosingStart() &&
		m.links.Now.Sub(m.diskFailedAt) > diskDoubt
}

func (m *crewman) Behind() bool { return (*Channel)(m).catchingUp() }

func (m *crewman) AtDeadEnd() bool { return len(m.gaps.list) > 0 }

func (m *crewman) Pack(heads []wire.ID, messages []*wire.Message) *wire.Bundle {
	return wire.NewPacked(m.links.Channel, m.node.key, heads, messages)
}

func (m *crewman) Carry(b *wire.Bundle) error {
	c := (*Channel)(m)
	err := c.publishOnceSynced(b)
	if c.retryLaterIf(err); err == nil {
		c.noteActivity(b, true)
	}
	return err
}

func (m *crewman) RosterChanged() {
	m.links.Counters.Rosters++
	m.summaries.NoticeChanged(true)
	(*Channel)(m).setDemand()
}

func (c *Channel) receiveNotice(notice *frame.Notice) {
	if notice.Epoch <= c.lastEpoch() && c.census.Hear(c.now(), notice.Epoch, notice.Census) {
		c.links.Members = c.census.Members(c.now())
		c.summaries.NoticeChanged(false)
		c.setDemand()
	}
	c.carrier.Hear(&notice.Roster)
}

// lastEpoch grows with the log, so that a liar cannot name an epoch that has no next.
func (c *Channel) lastEpoch() uint64 { return 1<<16 + c.store.Top() }

// deliveredCarrying takes each bundle that enters the log.
func (c *Channel) deliveredCarrying(b *wire.Bundle) {
	c.authors.Delivered(c.now(), b)
	if c.census.Renew(c.now(), c.lastEpoch()) {
		c.summaries.NoticeChanged(false)
	}
	c.links.Members = c.census.Members(c.now())
}
