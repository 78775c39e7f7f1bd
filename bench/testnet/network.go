// Package testnet is an impaired IP network beneath the kernel's TCP and UDP. Each node of a scenario
// gets a network namespace with a TUN device, and a forwarder moves packets between the devices through
// the lab's model of a phone's link. It needs Linux and root.
package testnet

import (
	"context"
	"encoding/binary"
	"errors"
	"net/netip"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/impair"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/swarm"
	"kestrel.example/skein/lab/swarm/record"
)

// subnet holds the nodes' addresses, which exist only inside the namespaces.
var subnet = netip.MustParsePrefix("10.128.0.0/9")

const (
	// port is where every node listens.
	port = 7000
	// nodesPerWorker keeps a worker to a quarter of a core when each node has a busy channel over TCP.
	nodesPerWorker = 10
)

// Machines spreads the nodes over several machines, dealing them in turn as [swarm.RunSlice] does.
// The zero value keeps all on this one.
type Machines struct {
	// Tunnels has the UDP address of each machine's forwarder, and Self is this machine's place in it.
	Tunnels []netip.AddrPort
	Self    int
}

func (m Machines) of(node int) int { return node % max(1, len(m.Tunnels)) }

// Network is this machine's part of the network. It implements [swarm.Network].
type Network struct {
	machines Machines
	nodes    []*node // nil for those on other machines
	tunnel   int     // the UDP socket to the other machines, or -1
	workers  []*worker
	zero     time.Time
	history  func() *plan.History
}

var _ swarm.Network = (*Network)(nil)

type node struct {
	namespace
	meter *record.Meter
	// One worker uses link's sending side. Any may use its receiving side, under the lock.
	link      *impair.Link
	receiving sync.Mutex
}

// New makes the namespaces. No packet moves before Carry.
func New(p *plan.Plan, machines Machines) (*Network, error) {
	if p.Scenario.Network.NAT > 0 {
		return nil, errors.New("network.nat: the namespace network has no NAT")
	}
	n := &Network{machines: machines, nodes: make([]*node, p.Nodes()), tunnel: -1}
	if err := n.open(p); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Network) open(p *plan.Plan) error {
	var local []int
	for i := range n.nodes {
		if n.machines.of(i) != n.machines.Self {
			continue
		}
		space, err := newNamespace(n.Addr(i).Addr())
		if err != nil {
			return err
		}
		n.nodes[i] = &node{namespace: space, link: p.NewLink(i)}
		local = append(local, i)
	}
	for range min(1+len(local)/nodesPerWorker, runtime.NumCPU()) {
		n.workers = append(n.workers, &worker{network: n})
	}
	for turn, i := range local {
		n.workers[turn%len(n.workers)].watch(n.nodes[i].tun, i)
	}
	if len(n.machines.Tunnels) == 0 {
		return nil
	}
	var err error
	n.tunnel, err = openTunnel(n.machines.Tunnels[n.machines.Self])
	far := &worker{network: n}
	far.watch(n.tunnel, fromTunnel)
	n.workers = append(n.workers, far)
	return err
}

// Addr returns where a node listens, on whichever machine it runs.
func (n *Network) Addr(node int) netip.AddrPort {
	var ip [4]byte
	binary.BigEndian.PutUint32(ip[:], firstAddress+uint32(node))
	return netip.AddrPortFrom(netip.AddrFrom4(ip), port)
}

var firstAddress = binary.BigEndian.Uint32(subnet.Addr().Next().AsSlice())

// Start starts a node's process inside its namespace.
func (n *Network) Start(node int, cmd *exec.Cmd) error { return n.nodes[node].do(cmd.Start) }

// Do runs f inside a node's namespace, where the sockets that it opens stay.
func (n *Network) Do(node int, f func() error) error { return n.nodes[node].do(f) }

// Carry forwards packets and counts them into the nodes' meters, until ctx ends.
func (n *Network) Carry(ctx context.Context, zero time.Time, meter func(int) *record.Meter, history func() *plan.History) error {
	n.zero, n.history = zero, history
	for i, at := range n.nodes {
		if at != nil {
			at.meter = meter(i)
		}
	}
	all, ctx := errgroup.WithContext(ctx)
	for _, w := range n.workers {
		all.Go(func() error { return w.run(ctx) })
	}
	return all.Wait()
}

func (n *Network) now() mono.Time { return mono.Time(time.Since(n.zero)) }

// Close lets go of the namespaces.
func (n *Network) Close() {
	for _, at := range n.nodes {
		if at != nil {
			at.close()
		}
	}
	_ = unix.Close(n.tunnel)
}
