// Package testnet is an impaired IP network beneath the kernel's TCP and UDP. Each node of a scenario
// gets a network namespace with a TUN device, and a forwarder moves packets between the devices through
// the lab's model of a phone's link. It needs Linux and root.
package testnet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/skein/internal/mono"
	"kestrel.example/skein/lab/impair"
	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

// subnet holds the nodes' addresses, which exist only inside the namespaces.
var subnet = netip.MustParsePrefix("10.128.0.0/9")

const (
	// port is where every node listens.
	port = 7000
	// nodesPerWorker keeps a worker below a core when each node has a busy channel over TCP.
	nodesPerWorker = 25
)

// Machines spreads the nodes over several machines. The zero value keeps all on this one.
type Machines struct {
	// Tunnels has the UDP address of each machine's forwarder, and Self is this machine's place in it.
	Tunnels []netip.AddrPort
	Self    int
	// Of returns the machine that runs a node.
	Of func(node int) int
}

// Network is this machine's part of the network.
type Network struct {
	machines Machines
	nodes    []*node // nil for those on other machines
	tunnel   int     // the UDP socket to the other machines, or -1
	workers  []*worker
	history  atomic.Pointer[plan.History]
	zero     time.Time
	stopping atomic.Bool
	running  sync.WaitGroup

	overflows uint64 // at the devices, counted by Close
}

type node struct {
	namespace
	mu      sync.Mutex
	link    *impair.Link
	traffic *judge.Recorder
}

// New makes the namespaces. No packet moves before Begin.
func New(p *plan.Plan, machines Machines) (*Network, error) {
	if err := supported(p.Scenario); err != nil {
		return nil, err
	}
	n := &Network{machines: machines, nodes: make([]*node, p.Nodes()), tunnel: -1}
	n.history.Store(plan.NewHistory(p.Nodes(), nil))
	if err := n.open(p); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func supported(s *scenario.Scenario) error {
	if s.Network.NAT > 0 {
		return errors.New("network.nat: the namespace network has no NAT")
	}
	for i, fault := range s.Faults {
		if fault.Kind == scenario.Readdress {
			return fmt.Errorf("faults[%d]: addresses in the namespace network are fixed", i)
		}
	}
	return nil
}

func (n *Network) open(p *plan.Plan) error {
	var local []int
	for i := range n.nodes {
		if len(n.machines.Tunnels) > 0 && n.machines.Of(i) != n.machines.Self {
			continue
		}
		space, err := newNamespace(n.Addr(i).Addr())
		if err != nil {
			return err
		}
		n.nodes[i] = &node{namespace: space, link: p.NewLink(i), traffic: judge.NewRecorder(p.Scenario.Start(), p.Scenario.End())}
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
	n.tunnel, err = openTunnel(n.machines.Tunnels[n.machines.Self].Port())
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

// Begin starts forwarding. zero is when the scenario's warm-up starts.
func (n *Network) Begin(zero time.Time) {
	n.zero = zero
	for _, w := range n.workers {
		n.running.Go(w.run)
	}
}

func (n *Network) now() mono.Time { return mono.Time(time.Since(n.zero)) }

// AddHits tells the network of faults, of which it applies those that cut nodes off. Calls must not overlap.
func (n *Network) AddHits(hits ...plan.Hit) {
	next := plan.NewHistory(len(n.nodes), n.history.Load().Hits)
	next.Add(hits...)
	n.history.Store(next)
}

// RecentUpload returns the bytes that a node sent in the last five seconds.
func (n *Network) RecentUpload(node int) uint64 {
	at := n.nodes[node]
	at.mu.Lock()
	defer at.mu.Unlock()
	return at.traffic.RecentUpload(n.now())
}

// Take returns a node's traffic since the last call, as a piece of its log for the judge.
func (n *Network) Take(node int) []byte {
	at := n.nodes[node]
	at.mu.Lock()
	defer at.mu.Unlock()
	return at.traffic.Take()
}

// Close stops forwarding and lets go of the namespaces.
func (n *Network) Close() error {
	n.stopping.Store(true)
	n.running.Wait()
	var err error
	for _, w := range n.workers {
		err = errors.Join(err, w.err)
	}
	for _, at := range n.nodes {
		if at != nil {
			count, countErr := at.overflows()
			n.overflows += count
			err = errors.Join(err, countErr)
			at.close()
		}
	}
	_ = unix.Close(n.tunnel)
	return err
}
