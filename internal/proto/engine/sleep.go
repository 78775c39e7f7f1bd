package engine

import (
	"slices"

	"kestrel.example/skein/internal/proto/mono"
)

// Sleep says goodbye to all neighbours, and keeps the node silent until Wake. Send still saves.
func (n *Node) Sleep(now mono.Time) {
	n.asleep = true
	for _, c := range n.channels {
		c.woken = false
		c.emit(Event{Kind: StatusChanged})
	}
	n.connect(now)
}

// Wake ends Sleep. A node that was not told to sleep may have been frozen all the same, so it tests its links.
func (n *Node) Wake(now mono.Time) {
	if !n.asleep {
		n.NetworkChanged(now)
	}
	n.asleep = false
	n.connect(now)
}

// Asleep reports whether the node is between Sleep and Wake.
func (n *Node) Asleep() bool { return n.asleep }

// SetPaused takes the channel off the network, or puts it back, for good once it returns.
func (c *Channel) SetPaused(now mono.Time, paused bool) error {
	if err := c.amend(func(s *Settings) { s.Paused = paused }); err != nil {
		return err
	}
	c.woken = c.woken && !paused
	c.node.connect(now)
	c.emit(Event{Kind: StatusChanged})
	return nil
}

// Wake connects this one channel, though it is paused or the node sleeps, until the next pause or Sleep.
func (c *Channel) Wake(now mono.Time) {
	if c.node.now = now; c.Awake() {
		c.syncer.LostTouch(now)
		c.touch()
		c.group.Test(now)
	}
	c.woken = true
	c.node.connect(now)
}

// Awake reports whether the channel may use the network.
func (c *Channel) Awake() bool { return c.woken || !c.node.asleep && !c.settings.Paused }

// connect puts the channels that are awake on the network, and takes the others off it.
func (n *Node) connect(now mono.Time) {
	if n.asleep && !slices.ContainsFunc(n.channels, (*Channel).Awake) {
		n.tellMesh(now, n.mesh.Sleep)
		return
	}
	n.tellMesh(now, func(now mono.Time) {
		for _, c := range n.channels {
			if c.Awake() {
				c.group.Wake(now)
			} else {
				c.group.Sleep(now)
			}
		}
		n.mesh.Wake(now)
	})
}
