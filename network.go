package skein

import (
	"net"
	"net/netip"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/directory"
	"kestrel.example/skein/internal/proto/engine"
)

// Conn is a packet socket, such as a [net.UDPConn]. A write must not block or keep its slice. One
// goroutine reads, and Close must end a read in progress.
type Conn interface {
	ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort([]byte, netip.AddrPort) (int, error)
	LocalAddr() net.Addr
	Close() error
}

// LocalAddr returns the address of the node's socket.
func (n *Node) LocalAddr() netip.AddrPort { return n.driver.LocalAddr() }

// PublicAddr returns the node's address as other members see it, if known, and whether strangers have
// been seen to reach it there.
func (n *Node) PublicAddr() (addr netip.AddrPort, reachable bool) {
	n.driver.Mu.Lock()
	defer n.driver.Mu.Unlock()
	return n.driver.Engine.Addr()
}

// Traffic counts packets and their bytes, without the headers of IP, UDP or a tunnel.
type Traffic struct {
	PacketsIn, PacketsOut uint64
	BytesIn, BytesOut     uint64
	// WriteErrors counts packets that the operating system refused, as it does with no network, or that found a tunnel full.
	WriteErrors uint64
}

// Traffic returns what the node has sent and received since it was opened.
func (n *Node) Traffic() Traffic { return Traffic(n.driver.Traffic()) }

// SetMetered tells the node that data or battery is dear, so that it relays as little as it can. It
// still gets every message.
func (n *Node) SetMetered(metered bool) { n.driver.SetMetered(metered) }

// NetworkChanged tells the node that its address may have changed, so that it tells its neighbours at
// once. Without it the node recovers too, but later.
func (n *Node) NetworkChanged() { n.driver.NetworkChanged() }

// Way says how a node's packets travel.
type Way struct {
	// State is "udp", "tunnel", or "blocked" while nobody answers over UDP and no tunnel opens.
	State string
	// Tunnel is the one in use, as "wss://host". A node that sleeps tries it first when it wakes.
	Tunnel string
	// Error says why each tunnel has failed, while no introducer or keeper answers over UDP.
	Error string
}

// SetProxy replaces [Options.Proxy], as when the device is on another network. A tunnel that works stays open.
func (n *Node) SetProxy(url string) error { return n.driver.SetProxy(url) }

// IntroducerStatus says whether one introducer answers this node.
type IntroducerStatus struct {
	// Name is "host:port", with an address or a DNS name, or a tunnel's "wss://host".
	Name string
	// State is "reachable", "unreachable", or "untried" before its first answer and while it is held in reserve.
	State string
}

func publicIntroducer(in directory.Introducer) IntroducerStatus {
	return IntroducerStatus{in.Name, in.State.String()}
}

// SetIntroducers gives the node introducers, each as "host:port" with an address or a DNS name. New channels
// take them unless they are given others, and every channel falls back on them. They last until Close.
func (n *Node) SetIntroducers(list ...string) error {
	err := ErrClosed
	n.driver.Step(func(e *engine.Node, now mono.Time) { err = e.Directory.SetOwn(now, list) })
	return err
}

// SetIntroducers replaces the channel's introducers, each as "host:port" with an address or a DNS name. It returns
// once that is on disk. Every member follows as soon as it has a link, and later invites name the new ones.
func (c *Channel) SetIntroducers(list ...string) error {
	if c.owned {
		return c.Admin().move(list)
	}
	return c.durably(func(now mono.Time) error { return c.inner.SetIntroducers(now, list) })
}
