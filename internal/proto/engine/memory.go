package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/proto/causal"
)

// All channels together park no more than two full buffers, or on a server 32.
const phoneParking, serverParking = 2 * causal.Room, 32 * causal.Room

// parkingBudget divides that among the channels, as the disk's budget is: only those that take most are held back.
type parkingBudget struct {
	// used is the sum of what each channel last took. The budget is divided again at shareAt, or once that has reached strain.
	used, strain int64
	shareAt      mono.Time
}

// chargeParking takes what the channel has parked now.
func (c *Channel) chargeParking() {
	n, b, used := c.node, &c.node.parkingBudget, c.graph.Used()
	b.used, c.charged = b.used+used-c.charged, used
	budget := int64(phoneParking)
	if n.config.Server {
		budget = serverParking
	}
	if b.used > max(budget, b.strain) || b.strain > 0 && n.now >= b.shareAt {
		n.shareParking(budget)
	}
}

func (n *Node) shareParking(budget int64) {
	sizes := make([]int64, len(n.channels))
	for i, c := range n.channels {
		sizes[i] = c.graph.Used()
	}
	share, b := folder.FairShare(budget, sizes), parkingBudget{shareAt: n.now.Add(shareEvery)}
	for i, c := range n.channels {
		c.graph.SetRoom(share)
		if c.charged = c.graph.Used(); c.charged < sizes[i] {
			c.planReview()
			c.touch()
		}
		b.used += c.charged
	}
	if share < causal.Room {
		b.strain = max(budget, b.used) + budget/16
	}
	n.parkingBudget = b
}
