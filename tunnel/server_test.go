package tunnel

import (
	"bytes"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"github.com/coder/websocket"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/consent"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/unmet"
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
		if got := (&port{member: netip.MustParseAddr(c.member)}).inBounds(netip.MustParseAddrPort(c.to)); got != c.want {
			t.Errorf("from %s to %s: %t", c.member, c.to, got)
		}
	}
}

func TestItIsNoOpenRelay(t *testing.T) {
	server, open := serving(t, Limits{})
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
	server, open := serving(t, Limits{MemberMbit: 1})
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

func TestAMemberBehindABalancerReachesNoPrivateAddress(t *testing.T) {
	server := NewServer(Limits{PerAddress: 1})
	front := httptest.NewServer(server)
	t.Cleanup(front.Close)
	service, addr := listening(t)
	sendBy := func(host string) {
		socket, _, err := websocket.Dial(t.Context(), front.URL, &websocket.DialOptions{Host: host})
		Check(err)
		t.Cleanup(func() { _ = socket.CloseNow() })
		send(t, socket, addr, "from the internet")
	}
	sendBy("127.0.0.1")
	Check(service.SetReadDeadline(time.Now().Add(5 * time.Second)))
	size, _ := service.Read(make([]byte, 100))
	unmet.Bound(t, size == 0, "a changed client behind a balancer that names a private host should reach nothing, and sends %d bytes", size)
	sendBy("198.51.100.1")
	sendBy("198.51.100.1")
	Eventually(t, "two barred packets", func() bool { return server.Stats().Barred >= 2 })
	sendBy("127.0.0.1")
	Eventually(t, "the balancer to be known for one", func() bool { return server.Stats().Barred >= 3 })
}

func TestANameForLoopbackStandsForTheMachine(t *testing.T) {
	own := []netip.Addr{netip.MustParseAddr("198.51.100.1")}
	p := &port{member: netip.MustParseAddr("192.0.2.1")}
	if got := p.reachable([]netip.Addr{netip.MustParseAddr("127.0.1.1")}, 7400, func() []netip.Addr { return own }); len(got) != 1 || got[0] != "198.51.100.1:7400" {
		t.Errorf("the member is told %v", got)
	}
}

func TestANameThatShowsNothingIsAsPrivateAsTheMachine(t *testing.T) {
	for own, want := range map[string]bool{"10.0.0.1": true, "198.51.100.1": false} {
		for _, ips := range [][]netip.Addr{nil, {netip.MustParseAddr("127.0.1.1")}} {
			if namesPrivateHost(ips, netip.MustParseAddr("10.0.0.2"), func() []netip.Addr { return []netip.Addr{netip.MustParseAddr(own)} }) != want {
				t.Errorf("on a machine at %s, a name for %v counts as private: %t", own, ips, !want)
			}
		}
	}
}
