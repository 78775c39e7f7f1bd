package engine

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/introducer"
	"kestrel.example/skein/internal/net/mesh"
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
// It keeps what it knows of its line, which a node that is often frozen would never have the time to learn again.
func (n *Node) Wake(now mono.Time) {
	if !n.asleep {
		n.lostTouch(now)
		n.tellMesh(now, n.mesh.NetworkChanged)
	}
	n.asleep = false
	n.connect(now)
}

// Asleep reports whether the node is between Sleep and Wake.
func (n *Node) Asleep() bool { return n.asleep }

// SetPaused takes the channel off the network, or puts it back. The next commit makes that durable.
func (c *Channel) SetPaused(now mono.Time, paused bool) {
	c.fleetClient.SetPaused(paused)
	c.woken = c.woken && !paused
	c.node.connect(now)
	c.emit(Event{Kind: StatusChanged})
}

// Wake connects this one channel, though it is paused or the node sleeps, until the next pause or Sleep.
func (c *Channel) Wake(now mono.Time) {
	if c.node.now = now; c.Awake() {
		c.lostTouch(now)
	}
	if c.meshed() {
		c.group.Test(now)
	}
	c.woken = true
	c.node.connect(now)
}

// Awake reports whether the channel may use the network.
func (c *Channel) Awake() bool { return c.woken || !c.node.asleep && !c.settings.Paused }

// connect puts the channels that are awake on the network, and takes the others off it.
func (n *Node) connect(now mono.Time) {
	n.now = now
	for _, c := range n.channels {
		if c.followSleep(now); !c.Awake() { // no link may be left whose end would say so
			c.syncer.LostTouch(now)
		}
	}
	if n.asleep && !slices.ContainsFunc(n.channels, (*Channel).Awake) {
		n.hangUp(now)
	}
	n.tellMesh(now, n.placeGroups)
}

// placeGroups lets the mesh run for the channels that are to have links, and no others.
func (n *Node) placeGroups(now mono.Time) {
	visits := slices.ContainsFunc(n.channels, func(c *Channel) bool { return c.onVisit })
	if (n.asleep || visits) && !slices.ContainsFunc(n.channels, func(c *Channel) bool { return c.meshed() || c.listens }) {
		n.mesh.Sleep(now)
		return
	}
	for _, c := range n.channels {
		switch {
		case c.listens && !c.barred:
			c.group.Listen(now)
		case c.meshed() && !c.barred:
			c.group.Wake(now)
		default:
			c.group.Sleep(now)
		}
	}
	n.mesh.Wake(now)
	if n.config.OnIntroducers != nil { // names are looked up only while a channel is awake
		n.config.OnIntroducers()
	}
}

// longPause is how late a node must be woken for it to doubt that it is up to date.
const longPause = 2 * time.Second

// A phone that pauses again within pausesApart is taken to be short of CPU, and not to have been frozen.
const pausesApart = 20 * time.Second

// compareAgain has every channel compare with its neighbours again.
func (n *Node) compareAgain(now mono.Time) {
	for _, c := range n.channels {
		c.revisitInTunnel(now)
		c.lostTouch(now)
		c.emit(Event{Kind: StatusChanged})
	}
}

// lostTouch also ends the node's sessions, since it may have another address.
func (n *Node) lostTouch(now mono.Time) {
	n.compareAgain(now)
	n.hangUp(now)
	if n.endpoint != nil || n.mesh.Stall() > 0 { // the next sessions may go through a tunnel, or no longer
		n.sessions().SetStall(n.mesh.Stall())
	}
}

func (c *Channel) lostTouch(now mono.Time) {
	if c.syncer.LostTouch(now); c.client != nil && c.Awake() {
		c.client.LostTouch(now)
		c.planner.Reset(now)
	}
	c.touch()
}

// Thawed says that the process has been frozen, so that every channel has to compare with its neighbours again.
func (n *Node) Thawed(now mono.Time) {
	n.ranAt = now
	n.tellMesh(now, n.thawed)
}

// thawed is lostTouch after a time in which the node did not run. A phone that is short of CPU keeps its sessions and its hellos.
// Their answers lie unread in its socket, and those to any new hellos would too.
func (n *Node) thawed(now mono.Time) {
	if now < n.pausingUntil && n.keeper == nil {
		n.compareAgain(now)
	} else {
		n.lostTouch(now)
	}
	n.pausingUntil = now.Add(pausesApart)
	for _, c := range n.channels {
		c.history.Thawed(now)
		c.outbox.Thawed(now)
	}
}

// NoticeSleep looks for a pause since the last input, and reports whether the whole machine has slept. A driver calls
// it before every call that reads the node's state, since such a call may run before the overdue Tick.
//
// A frozen process misses its deadline, and takes no input either. A deadline alone proves nothing, since work that has
// just become possible may have been due for long. Sleep stops the monotonic clock but not the wall clock. Setting the wall
// clock forward looks like a sleep, and costs only a test of the links.
func (n *Node) NoticeSleep(now mono.Time) bool {
	idle := now.Sub(n.ranAt)
	if n.ranAt = now; idle > longPause && n.Deadline() < now.Add(-longPause) {
		n.thawed(now)
		n.thawKeeper(now, 0)
	}
	before := n.started
	n.started = n.config.Wall().Round(0).Add(-time.Duration(now))
	slept := n.started.Sub(before)
	if before.IsZero() || slept <= longPause {
		return false
	}
	n.tellMesh(now, func(now mono.Time) {
		n.pausingUntil = 0 // the sessions' timers have stood still
		n.thawed(now)
		if n.thawKeeper(now, slept); slept > mesh.LongPause {
			n.mesh.Returned(now, min(slept, introducer.Refresh))
		} else {
			n.mesh.Dozed(now, slept)
		}
	})
	return true
}
