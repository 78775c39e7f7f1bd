package testnet

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/impair"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm/record"
)

// patience only bounds a test that would otherwise hang.
const patience = time.Minute

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func planOf(network string) *plan.Plan {
	return plan.New(must(scenario.Parse(fmt.Appendf(nil, `
duration = "1h"
participants = 3
introducers = 0
[network]
jitter = "0s"
uplink_mbit = [1000, 1000]
downlink_mbit = [1000, 1000]
%s
[[channels]]
members = [3, 3]
rate = [0.001, 0.001]`, network))))
}

func begin(t *testing.T, network string, machines Machines, hits ...plan.Hit) *Network {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	p, dir := planOf(network), t.TempDir()
	n, history := must(New(p, machines)), plan.NewHistory(p.Nodes(), hits)
	meter := func(node int) *record.Meter {
		return must(record.OpenMeter(filepath.Join(dir, fmt.Sprint(node)), 0, mono.Time(time.Hour)))
	}
	ended := make(chan error)
	go func() { ended <- n.Carry(t.Context(), time.Now(), meter, func() *plan.History { return history }) }()
	t.Cleanup(func() {
		if err := <-ended; err != nil {
			t.Error(err)
		}
		if health := must(n.Health()); health.Overflows > 0 || health.Sent+health.Arrived == 0 {
			t.Errorf("the forwarder reports %+v", health)
		}
		n.Close()
	})
	return n
}

func inside[T io.Closer](t *testing.T, n *Network, node int, open func() (T, error)) (socket T) {
	t.Helper()
	if err := n.nodes[node].do(func() (err error) { socket, err = open(); return err }); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func listenUDP(t *testing.T, n *Network, node int) *net.UDPConn {
	t.Helper()
	conn := inside(t, n, node, func() (*net.UDPConn, error) {
		return net.ListenUDP("udp4", net.UDPAddrFromAddrPort(n.Addr(node)))
	})
	_ = conn.SetReadBuffer(4 << 20)
	_ = conn.SetDeadline(time.Now().Add(patience))
	return conn
}

func read(conn *net.UDPConn) string {
	buffer := make([]byte, impair.MaxPacket)
	return string(buffer[:must(conn.Read(buffer))])
}

// checkLink sends 1,000 packets of 128 IP bytes from node 0 to node 1, over 20% loss and 30 ms of delay each.
func checkLink(t *testing.T, sending, receiving *Network) {
	t.Helper()
	const packets, markers = 1000, 20
	from, to := listenUDP(t, sending, 0), listenUDP(t, receiving, 1)
	start := time.Now()
	must(from.WriteToUDPAddrPort([]byte("lost or first"), sending.Addr(1)))
	for i := range packets + markers {
		must(from.WriteToUDPAddrPort(fmt.Appendf(nil, "%-100t", i < packets), sending.Addr(1)))
		if i == markers {
			read(to)
			if took := time.Since(start); took < 60*time.Millisecond {
				t.Errorf("a packet took %v, less than the two delays", took)
			}
		}
	}
	arrived := 0
	for strings.HasPrefix(read(to), "true") {
		arrived++
	}
	if arrived < 750 || arrived > 850 {
		t.Errorf("%d of %d packets arrived at 20%% loss", arrived, packets)
	}
}

const lossy = `loss_in = [0.2, 0.2]
delay = ["30ms", "30ms"]`

func TestLossAndDelay(t *testing.T) {
	n := begin(t, lossy, Machines{})
	checkLink(t, n, n)
}

func TestTwoMachinesHaveTheSameLossAndDelay(t *testing.T) {
	tunnels := make([]netip.AddrPort, 2)
	free := make([]*net.UDPConn, len(tunnels))
	for i := range tunnels {
		free[i] = must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		tunnels[i] = free[i].LocalAddr().(*net.UDPAddr).AddrPort()
	}
	machines := make([]*Network, len(tunnels))
	for i := range machines {
		_ = free[i].Close()
		machines[i] = begin(t, lossy, Machines{Tunnels: tunnels, Self: i})
	}
	checkLink(t, machines[0], machines[1])
}

func TestAnOfflineNodeIsNotHeardButItsBytesCount(t *testing.T) {
	n := begin(t, `loss_in = [0.0, 0.0]
delay = ["0s", "0s"]`, Machines{}, plan.Hit{Node: 0, Kind: scenario.Offline, End: mono.Never})
	listener := listenUDP(t, n, 1)
	must(listenUDP(t, n, 0).WriteToUDPAddrPort([]byte("offline"), n.Addr(1)))
	must(listenUDP(t, n, 2).WriteToUDPAddrPort([]byte("online"), n.Addr(1)))
	if got := read(listener); got != "online" {
		t.Errorf("heard %q", got)
	}
	if got, want := n.nodes[0].meter.Load(n.now()).Uploaded, uint64(len("offline")+impair.HeaderBytes); got != want {
		t.Errorf("counted %d bytes, want %d", got, want)
	}
}

// A segment above the MTU would be cut short by the worker's buffer, and the transfer would never end.
func TestTCPUsesBBRAndSurvivesLoss(t *testing.T) {
	n := begin(t, `loss_in = [0.05, 0.05]
delay = ["1ms", "1ms"]`, Machines{})
	addr := net.TCPAddrFromAddrPort(n.Addr(1))
	listener := inside(t, n, 1, func() (*net.TCPListener, error) { return net.ListenTCP("tcp4", addr) })
	client := inside(t, n, 0, func() (*net.TCPConn, error) { return net.DialTCP("tcp4", nil, addr) })
	sent := make([]byte, 200_000)
	must(rand.Read(sent))
	go func() {
		_, _ = client.Write(sent)
		_ = client.CloseWrite()
	}()
	server := must(listener.AcceptTCP())
	defer func() { _ = server.Close() }()
	_ = server.SetDeadline(time.Now().Add(patience))
	if !bytes.Equal(must(io.ReadAll(server)), sent) {
		t.Error("the bytes changed on the way")
	}
	for _, conn := range []*net.TCPConn{client, server} {
		_ = must(conn.SyscallConn()).Control(func(fd uintptr) {
			if got := must(unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)); got != "bbr" {
				t.Errorf("congestion control is %q", got)
			}
		})
	}
}

func TestNATIsRefused(t *testing.T) {
	if _, err := New(planOf("nat = 0.5"), Machines{}); err == nil || !strings.Contains(err.Error(), "network.nat") {
		t.Errorf("got %v", err)
	}
}

func FuzzDestination(f *testing.F) {
	n := &Network{nodes: make([]*node, 3)}
	f.Add(append(append([]byte{0x45}, make([]byte, 15)...), n.Addr(2).Addr().AsSlice()...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if node, ok := n.destination(data); ok && (node >= len(n.nodes) || !bytes.Equal(data[16:20], n.Addr(node).Addr().AsSlice())) {
			t.Errorf("%x goes to node %d", data, node)
		}
	})
}
