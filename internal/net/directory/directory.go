// Package directory tells each of a node's channels which introducers to use: its own, and then the node's. It keeps
// the addresses that the driver has found for their DNS names, and does no I/O itself.
package directory

import (
	"maps"
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/net/mesh"
)

// List holds introducers that are written as addresses, and those written as "host:port" with a DNS name.
// Names may also hold tunnels, which only the driver uses.
type List struct {
	Addrs []netip.AddrPort
	Names []string
}

// Introducer is the state of one address or name. A name is as reachable as the best of its addresses.
type Introducer struct {
	Name  string
	State mesh.Reachability
	// Doubted is true for a name that has no address, or whose addresses have just stopped answering.
	Doubted bool
}

// Directory holds the introducers of one node.
type Directory struct {
	// Tunnel is the one that the driver uses, if any. An entry that names it counts as reachable.
	Tunnel string

	mesh     *mesh.Node
	own      List
	channels []channel
	resolved map[string][]netip.AddrPort
}

type channel struct {
	group *mesh.Group
	list  List
}

// New returns a directory with no introducers. It calls the node's OnIntroducers when a list changes.
func New(node *mesh.Node) *Directory {
	return &Directory{mesh: node, resolved: map[string][]netip.AddrPort{}}
}

// SetOwn gives the node introducers, each as "host:port", that every channel uses after its own. They are not stored.
func (d *Directory) SetOwn(now mono.Time, list []string) error {
	addrs, names, err := hosts.ParseIntroducers(list)
	if err == nil {
		d.own = List{addrs, names}
		d.update(now, func(channel) bool { return true })
	}
	return err
}

// Own returns what SetOwn was given.
func (d *Directory) Own() ([]netip.AddrPort, []string) {
	return slices.Clone(d.own.Addrs), slices.Clone(d.own.Names)
}

// Use sets a channel's introducers.
func (d *Directory) Use(now mono.Time, group *mesh.Group, list List) {
	d.Drop(group)
	d.channels = append(d.channels, channel{group, list})
	d.update(now, func(c channel) bool { return c.group == group })
}

// Drop forgets a channel.
func (d *Directory) Drop(group *mesh.Group) {
	d.channels = slices.DeleteFunc(d.channels, func(c channel) bool { return c.group == group })
}

// Resolved gives the addresses of a name. With none, as after a failed look-up, the last ones stay in use.
func (d *Directory) Resolved(now mono.Time, name string, addrs []netip.AddrPort) {
	last, known := d.resolved[name]
	addrs = slices.SortedFunc(slices.Values(addrs), netip.AddrPort.Compare)
	if known && (len(addrs) == 0 || slices.Equal(addrs, last)) {
		return
	}
	d.resolved[name] = addrs
	d.update(now, func(c channel) bool { return slices.Contains(d.own.Names, name) || slices.Contains(c.list.Names, name) })
}

func (d *Directory) update(now mono.Time, affected func(channel) bool) {
	for _, c := range d.channels {
		if affected(c) {
			c.group.SetIntroducers(now, d.expand(c.list), d.expand(d.own))
		}
	}
	if d.mesh.OnIntroducers != nil {
		d.mesh.OnIntroducers()
	}
}

func (d *Directory) expand(list List) []mesh.Introducer {
	entries := mesh.AtAddresses(list.Addrs)
	for _, name := range list.Names {
		if !hosts.IsTunnel(name) {
			entries = append(entries, mesh.Introducer{Name: name, Addrs: d.resolved[name]})
		}
	}
	return entries
}

// Addrs returns the addresses of an introducer that All describes.
func (d *Directory) Addrs(name string) []netip.AddrPort {
	if addr, err := netip.ParseAddrPort(name); err == nil {
		return []netip.AddrPort{addr}
	}
	return slices.Clone(d.resolved[name])
}

// All describes the introducers of the node and of all its channels. It forgets the addresses of any other name.
func (d *Directory) All() []Introducer {
	addrs, names := d.Own()
	for _, c := range d.channels {
		addrs, names = append(addrs, c.list.Addrs...), append(names, c.list.Names...)
	}
	slices.SortFunc(addrs, netip.AddrPort.Compare)
	slices.Sort(names)
	maps.DeleteFunc(d.resolved, func(name string, _ []netip.AddrPort) bool { return !slices.Contains(names, name) })
	return d.Describe(List{slices.Compact(addrs), slices.Compact(names)})
}

// Describe returns the state of each introducer in a list.
func (d *Directory) Describe(list List) (described []Introducer) {
	for _, addr := range list.Addrs {
		described = append(described, Introducer{Name: addr.String(), State: d.mesh.Reachability(addr)})
	}
	for _, name := range list.Names {
		found, tried := d.resolved[name]
		state, answers := mesh.Untried, false
		if tried && len(found) == 0 {
			state = mesh.Unreachable
		} else if name == d.Tunnel {
			state = mesh.Reachable
		}
		for _, addr := range found {
			one := d.mesh.Reachability(addr)
			if one != mesh.Untried && state != mesh.Reachable {
				state = one
			}
			answers = answers || one == mesh.Reachable && !d.mesh.Doubts(addr)
		}
		doubted := !hosts.IsTunnel(name) && (!tried || state != mesh.Untried && !answers)
		described = append(described, Introducer{name, state, doubted})
	}
	return described
}
