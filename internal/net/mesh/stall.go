package mesh

import "time"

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
