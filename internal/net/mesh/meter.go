package mesh

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// rateMemory is about how far back a link's rates look.
const rateMemory = 5 * time.Second

// lossMeter counts the link packets that were expected and those that arrived. Older ones count for less.
type lossMeter struct {
	expected, arrived float32
	total             Packets
}

// Packets counts a neighbour's packets to this node. The counts wrap, and leave out what an outage loses.
type Packets struct{ Sent, Arrived uint32 }

// count takes a packet that has advanced its link's counter by so much.
func (m *lossMeter) count(advance uint32) {
	const (
		memory = 1024 // packets: within about 1.5 points at 15% loss
		outage = 32   // packets in a row; a longer gap says nothing more about the usual loss
	)
	if advance <= outage/2 {
		m.total = Packets{m.total.Sent + advance, m.total.Arrived + 1}
	}
	m.arrived++
	m.expected += float32(min(advance, outage))
	if m.expected > memory {
		m.expected, m.arrived = m.expected/2, m.arrived/2
	}
}

func (m *lossMeter) share() float64 {
	if m.arrived >= m.expected {
		return 0
	}
	return float64(1 - m.arrived/m.expected)
}

// LossIn returns the share of the last few hundred link packets to this node that were lost.
func (g *Group) LossIn() float64 { return g.loss.share() }

// LossIn returns the share of the neighbour's last few hundred packets that were lost.
func (p *Peer) LossIn() float64 { return p.loss.share() }

// PacketsIn returns how many packets the neighbour has sent on this link, and how many of them arrived.
func (p *Peer) PacketsIn() Packets { return p.loss.total }

// Rates returns the bytes a second that the link has lately carried to and from this node.
func (p *Peer) Rates(now mono.Time) (in, out float64) {
	return p.received.Rate(now, rateMemory), p.sent.Rate(now, rateMemory)
}
