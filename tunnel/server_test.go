package tunnel

import (
	"bytes"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/coder/websocket"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/consent"
	. "kestrel.example/skein/internal/nodetest"
)

// serving returns a server as behind a reverse proxy, and a way to open a tunnel from any address.
func serving(t *testing.T, limits Limits) (*Server, func(from string) (*websocket.Conn, int)) {
	server := NewServer(limits)
	front := httptest.NewServer(server)
	t.Cleanup(front.Close)
	return server, func(from string) (*websocket.Conn, int) {
		socket, response, err := websocket.Dial(t.Context(), front.URL, &websocket.DialOptions{HTTPHeader: http.Header{"X-Forwarded-For": {from}}})
		if err == nil {
			t.Cleanup(func() { _ = socket.CloseNow() })
		}
		return socket, response.StatusCode
	}
}

func allowAll(netip.AddrPort) bool { return true }

func portOf(member string, limits Limits) *port {
	return &port{server: NewServer(limits), member: netip.MustParseAddr(member)}
}

func listening(t *testing.T) (*net.UDPConn, netip.AddrPort) {
	conn := Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { conn.Close() })
	return conn, conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

func send(t *testing.T, socket *websocket.Conn, to netip.AddrPort, text string) {
	Check(socket.Write(t.Context(), websocket.MessageBinary, append(append(wire.AppendAddr(nil, to), byte(len(text))), text...)))
}

func TestQuotasRefuseTunnelsUntilOneEnds(t *testing.T) {
	server, open := serving(t, Limits{Members: 3, PerAddress: 2})
	first, _ := open("2001:db8::1")
	for _, c := range []struct {
		from string
		want int
	}{{"2001:db8::2", 101}, {"192.0.2.9, 2001:db8::3", 429}, {"192.0.2.1", 101}, {"192.0.2.2", 429}} {
		if _, status := open(c.from); status != c.want {
			t.Errorf("%s got %d, want %d", c.from, status, c.want)
		}
	}
	Check(first.CloseNow())
	Eventually(t, "room", func() bool { return server.Stats() == Stats{Members: 2, Opened: 3, Refused: 2} })
	if _, status := open("2001:db8::4"); status != 101 {
		t.Errorf("the next got %d", status)
	}
}

func TestOnlyAReverseProxyNamesTheMember(t *testing.T) {
	for target, peer := range map[string]string{"https://meet.test/skein": "10.0.0.1", "http://meet.test/skein": "192.0.2.1"} {
		r := httptest.NewRequest("GET", target, nil)
		r.RemoteAddr, r.Header = peer+":1000", http.Header{"X-Forwarded-For": {"127.0.0.1"}}
		if got := clientOf(r); got.String() != peer {
			t.Errorf("%s from %s counts as from %v", target, peer, got)
		}
	}
}

func TestBounds(t *testing.T) {
	for _, c := range []struct {
		member, to string
		want       bool
	}{
		{"192.0.2.1", "198.51.100.1:9", true}, {"10.0.0.1", "10.0.0.2:9", true}, {"192.0.2.1", "10.0.0.2:9", false}, {"192.0.2.1", "[fd00::1]:9", false},
		{"10.0.0.1", "127.0.0.1:9", false}, {"127.0.0.1", "169.254.1.1:9", false}, {"127.0.0.1", "224.0.0.1:9", false},
		{"127.0.0.1", "255.255.255.255:9", false}, {"127.0.0.1", "0.0.0.0:9", false},
	} {
		if got := portOf(c.member, Limits{AllowPrivate: allowAll}).inBounds(netip.MustParseAddrPort(c.to)); got != c.want {
			t.Errorf("from %s to %s: %t", c.member, c.to, got)
		}
	}
}

func TestItIsNoOpenRelay(t *testing.T) {
	server, open := serving(t, Limits{AllowPrivate: allowAll})
	other, addr := listening(t)
	outsider, _ := open("192.0.2.1")
	send(t, outsider, addr, "from the internet")
	Eventually(t, "a barred packet", func() bool { return server.Stats().Barred == 1 })

	local, _ := open("127.0.0.1")
	send(t, local, addr, "a command")
	buffer := make([]byte, 100)
	if got := buffer[:Must(other.Read(buffer))]; len(got) != consent.Overhead+len("a command") || bytes.Contains(got, []byte("command")) {
		t.Errorf("another program got %q", got)
	}
}

func TestAMemberOverItsRateLosesPackets(t *testing.T) {
	server, open := serving(t, Limits{MemberMbit: 1, AllowPrivate: allowAll})
	node, addr := listening(t)
	socket, _ := open("127.0.0.1")
	socket.SetReadLimit(-1)
	send(t, socket, addr, "hello")
	go func() {
		for err := error(nil); err == nil; {
			_, _, err = socket.Read(t.Context())
		}
	}()
	buffer, host := make([]byte, 1000), new(consent.Host)
	size, port, err := node.ReadFromUDPAddrPort(buffer)
	Check(err)
	for host.In(port, buffer[:size]); server.Stats().Dropped < 1000; {
		Must(node.WriteToUDPAddrPort(host.Out(port, make([]byte, 1000)), port))
		if stats := server.Stats(); stats.BytesOut > 2e6 {
			t.Fatalf("16 s of its rate have passed: %+v", stats)
		}
	}
}

// The test's client stands for one behind a TCP balancer, which can choose every header.
func TestAMemberBehindABalancerReachesNoPrivateAddress(t *testing.T) {
	server := NewServer(Limits{PerAddress: 1})
	front := httptest.NewServer(server)
	t.Cleanup(front.Close)
	_, addr := listening(t)
	for i, options := range []websocket.DialOptions{
		{Host: "127.0.0.1"}, {Host: "198.51.100.1"}, {Host: "198.51.100.1"}, {Host: "127.0.0.1"},
		{Host: "127.0.0.1", HTTPHeader: http.Header{"X-Forwarded-For": {"127.0.0.2"}}},
	} {
		socket, _, err := websocket.Dial(t.Context(), front.URL, &options)
		Check(err)
		t.Cleanup(func() { _ = socket.CloseNow() })
		send(t, socket, addr, "from the internet")
		Eventually(t, "the packet to be judged", func() bool { return server.Stats().Barred > uint64(i) || server.Stats().BytesIn > 0 })
		if server.Stats().BytesIn > 0 {
			t.Fatalf("a client that names the host %s, with the headers %v, has reached a loopback address", options.Host, options.HTTPHeader)
		}
	}
}

// Nothing is sent here.
func TestOnlyAllowedPrivateAddressesAreInBounds(t *testing.T) {
	allowed := netip.MustParseAddrPort("10.0.0.2:9")
	for _, to := range []string{"10.0.0.2:9", "10.0.0.2:10", "10.0.0.3:9", "127.0.0.1:9", "100.64.0.1:9", "[::ffff:100.64.0.1]:9", "[fd00::1]:9", "[::1]:9"} {
		addr := netip.MustParseAddrPort(to)
		if portOf("127.0.0.1", Limits{}).inBounds(addr) {
			t.Errorf("%s is in bounds by default", to)
		}
		if got := portOf("127.0.0.1", Limits{AllowPrivate: func(a netip.AddrPort) bool { return a == allowed }}).inBounds(addr); got != (addr == allowed) {
			t.Errorf("where %v is allowed, %s is in bounds: %t", allowed, to, got)
		}
	}
}

func TestANameForLoopbackStandsForTheMachine(t *testing.T) {
	own := []netip.Addr{netip.MustParseAddr("198.51.100.1")}
	p := portOf("192.0.2.1", Limits{})
	if got := p.reachable([]netip.Addr{netip.MustParseAddr("127.0.1.1")}, 7400, func() []netip.Addr { return own }); len(got) != 1 || got[0] != "198.51.100.1:7400" {
		t.Errorf("the member is told %v", got)
	}
}
