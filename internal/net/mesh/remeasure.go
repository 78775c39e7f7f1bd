package mesh

import "time"

// Remeasure forgets the link's least delay, since its route has become longer. It would pass for a queue for 20 s.
func (p *Peer) Remeasure() { p.timing.Reset() }

// RemeasureAll does so for all links of p's node.
func (p *Peer) RemeasureAll() {
	for _, g := range p.group.node.groups {
		for _, other := range g.peers {
			other.Remeasure()
		}
	}
}

// NewJammedPeer is NewPeer for a link whose round trip also waits so long in queues.
func NewJammedPeer(slot int, rtt, queued time.Duration) *Peer {
	p := NewPeer(slot, rtt)
	p.timing.RTT += queued
	return p
}
