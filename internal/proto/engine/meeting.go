package engine

import "kestrel.example/skein/internal/net/mesh"

// hasKeepers reports whether the channel has a fleet, or its app is attaching one.
func (c *Channel) hasKeepers() bool { return c.Fleet() != nil || len(c.errands) > 0 }

// meetKeepers makes a phone's keepers known to the mesh. An introducer names them too, so with one the phone dials a single
// keeper, in case they use other introducers.
func (c *Channel) meetKeepers() {
	addrs := c.keeperAddrs()
	if c.group.Reserve(addrs); len(c.Introducers()) > 0 {
		addrs = addrs[c.group.Colour()%len(addrs):][:1]
	}
	c.group.AddSeeds(c.now(), mesh.Seeds{Members: addrs})
}
