package engine

import (
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/net/mesh"
)

// directory is what a node knows of introducers, apart from each channel's own.
type directory struct {
	// addrs and names are the node's introducers.
	addrs []netip.AddrPort
	names []string
	// resolved holds what the driver has found for the names in use.
	resolved map[string][]netip.AddrPort
}

// Introducer is one address or name of an introducer. A name is as reachable as the best of its addresses.
type Introducer struct {
	Name  string
	State mesh.Reachability
	// Doubted is true for a name that has no address, or whose addresses have just stopped answering.
	Doubted bool
}

// SetIntroducers gives the node introducers, each as "host:port", that every channel uses after its own.
// They are not stored.
func (n *Node) SetIntroducers(now mono.Time, list []string) error {
	addrs, names, err := hosts.ParseIntroducers(list)
	if err == nil {
		n.directory.addrs, n.directory.names = addrs, names
		n.useIntroducers(now, func(*Channel) bool { return true })
	}
	return err
}

// OwnIntroducers returns what SetIntroducers was given.
func (n *Node) OwnIntroducers() ([]netip.AddrPort, []string) {
	return slices.Clone(n.directory.addrs), slices.Clone(n.directory.names)
}

// Names returns the DNS names that the driver is to look up, and forgets the addresses of all others.
func (n *Node) Names() []string {
	names := slices.Clone(n.directory.names)
	for _, c := range n.channels {
		names = append(names, c.settings.IntroducerNames...)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	for name := range n.directory.resolved {
		if _, used := slices.BinarySearch(names, name); !used {
			delete(n.directory.resolved, name)
		}
	}
	return names
}

// Resolved gives the addresses of a name. With none, as after a failed look-up, the last ones stay in use.
func (n *Node) Resolved(now mono.Time, name string, addrs []netip.AddrPort) {
	d := &n.directory
	last, known := d.resolved[name]
	addrs = slices.SortedFunc(slices.Values(addrs), netip.AddrPort.Compare)
	if known && (len(addrs) == 0 || slices.Equal(addrs, last)) {
		return
	}
	if d.resolved == nil {
		d.resolved = map[string][]netip.AddrPort{}
	}
	d.resolved[name] = addrs
	n.useIntroducers(now, func(c *Channel) bool {
		return slices.Contains(d.names, name) || slices.Contains(c.settings.IntroducerNames, name)
	})
}

func (n *Node) useIntroducers(now mono.Time, affected func(*Channel) bool) {
	n.tellMesh(now, func(mono.Time) {
		for _, c := range n.channels {
			if affected(c) {
				c.useIntroducers()
			}
		}
	})
	n.introducersChanged()
}

func (n *Node) introducersChanged() {
	if n.config.OnIntroducers != nil {
		n.config.OnIntroducers()
	}
}

func (c *Channel) useIntroducers() {
	d := &c.node.directory
	c.group.SetIntroducers(c.now(), d.expand(c.settings.Introducers, c.settings.IntroducerNames), d.expand(d.addrs, d.names))
	c.node.introducersChanged()
}

func (d *directory) expand(addrs []netip.AddrPort, names []string) []mesh.Introducer {
	list := mesh.AtAddresses(addrs)
	for _, name := range names {
		list = append(list, mesh.Introducer{Name: name, Addrs: d.resolved[name]})
	}
	return list
}

// Advertise replaces the address at which anybody can reach the node.
func (n *Node) Advertise(now mono.Time, addr netip.AddrPort) {
	n.tellMesh(now, func(mono.Time) { n.mesh.Advertise(addr) })
}

// Introducers returns those of the node and of all its channels.
func (n *Node) Introducers() []Introducer {
	addrs := slices.Clone(n.directory.addrs)
	for _, c := range n.channels {
		addrs = append(addrs, c.settings.Introducers...)
	}
	slices.SortFunc(addrs, netip.AddrPort.Compare)
	return n.describe(slices.Compact(addrs), n.Names())
}

// Introducers returns the channel's own.
func (c *Channel) Introducers() []Introducer {
	return c.node.describe(c.settings.Introducers, c.settings.IntroducerNames)
}

func (n *Node) describe(addrs []netip.AddrPort, names []string) (list []Introducer) {
	for _, addr := range addrs {
		list = append(list, Introducer{Name: addr.String(), State: n.mesh.Reachability(addr)})
	}
	for _, name := range names {
		found, tried := n.directory.resolved[name]
		state := mesh.Untried
		if tried && len(found) == 0 {
			state = mesh.Unreachable
		}
		for _, addr := range found {
			if one := n.mesh.Reachability(addr); one != mesh.Untried && state != mesh.Reachable {
				state = one
			}
		}
		answers := func(addr netip.AddrPort) bool {
			return n.mesh.Reachability(addr) == mesh.Reachable && !n.mesh.Doubts(addr)
		}
		list = append(list, Introducer{name, state, state != mesh.Untried && !slices.ContainsFunc(found, answers)})
	}
	return list
}

// Alone reports whether the node has no neighbour in any channel.
func (n *Node) Alone() bool {
	return !slices.ContainsFunc(n.channels, func(c *Channel) bool { return len(c.group.Peers()) > 0 })
}
