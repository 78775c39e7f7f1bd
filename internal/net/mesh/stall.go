package mesh

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// SetStall says for how long the node's way may hold packets back with no queue behind them, as TCP does while it repairs
// a loss. Only the delay beyond that counts as a queue, at either end of a link, and dials repeat their hellos more rarely.
func (n *Node) SetStall(stall time.Duration) { n.stall = stall }

// Stall returns that time.
func (n *Node) Stall() time.Duration { return n.stall }

// Stall returns that of the peer's node.
func (p *Peer) Stall() time.Duration {
	if p.group == nil {
		return 0
	}
	return p.group.node.stall
}

// restartRequestsInTunnel repeats the unanswered requests to introducers at once. They were dropped while the tunnel was
// opening, so the pauses between them say nothing of the introducer.
func (n *Node) restartRequestsInTunnel(now mono.Time) {
	for _, g := range n.groups {
		for i := range g.rendezvous.visits {
			if v := &g.rendezvous.visits[i]; n.stall > 0 && (v.unanswered > 0 || v.held) && !v.failing() {
				v.dueAt, v.nextAt, v.silent = now, now, 0
			}
		}
	}
}
