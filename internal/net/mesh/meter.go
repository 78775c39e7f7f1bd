package mesh

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// rateMemory is about how far back a link's rates look.
const rateMemory = 5 * time.Second

const (
	// A loss is measured over the last recentPackets, to about 1.5 points at 15%, and over the last usualPackets.
	recentPackets, usualPackets = 1024, 8192
	// The network has changed if the two measures are changedBy standard deviations apart.
	changedBy = 4
	// outageRun is the packets lost in a row beyond which a gap says nothing more about the usual loss.
	outageRun = 32
)

// lossMeter measures the loss of link packets.
type lossMeter struct {
	recent, usual arrivals
	total         Packets
}

// arrivals counts the packets that were expected and those that arrived. Older ones count for less.
type arrivals struct{ expected, arrived float32 }

// Packets counts a neighbour's packets to this node. The counts wrap, and leave out what an outage loses.
type Packets struct{ Sent, Arrived uint32 }

// count takes a packet that has advanced its link's counter by so much.
func (m *lossMeter) count(advance uint32) {
	if advance <= outageRun/2 {
		m.total = Packets{m.total.Sent + advance, m.total.Arrived + 1}
	}
	m.recent.count(advance, recentPackets)
	m.usual.count(advance, usualPackets)
	recent, usual := m.recent.loss(), m.usual.loss()
	variance := max(usual*(1-usual), 0.01) / float64(m.recent.expected)
	if (recent-usual)*(recent-usual) > changedBy*changedBy*variance {
		m.usual = m.recent
	}
}

// share returns the usual loss. Parity follows it, and an error either way costs bytes or requests.
func (m *lossMeter) share() float64 { return m.usual.loss() }

func (a *arrivals) count(advance uint32, memory float32) {
	a.arrived++
	if a.expected += float32(min(advance, outageRun)); a.expected > memory {
		a.expected, a.arrived = a.expected/2, a.arrived/2
	}
}

func (a *arrivals) loss() float64 {
	if a.arrived >= a.expected {
		return 0
	}
	return float64(1 - a.arrived/a.expected)
}

// LossIn returns the share of link packets to this node that are lost.
func (g *Group) LossIn() float64 { return g.loss.share() }

// LossIn returns the share of the neighbour's packets that are lost.
func (p *Peer) LossIn() float64 { return p.loss.share() }

// PacketsIn returns how many packets the neighbour has sent on this link, and how many of them arrived.
func (p *Peer) PacketsIn() Packets { return p.loss.total }

// Rates returns the bytes a second that the link has lately carried to and from this node.
func (p *Peer) Rates(now mono.Time) (in, out float64) {
	return p.received.Rate(now, rateMemory), p.sent.Rate(now, rateMemory)
}
