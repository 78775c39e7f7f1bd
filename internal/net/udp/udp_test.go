package udp

import (
	"errors"
	"net"
	"net/netip"
	"testing"
)

type socket interface {
	ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort([]byte, netip.AddrPort) (int, error)
}

func listen(t testing.TB, ip string) (*net.UDPConn, uint16) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(ip)})
	if err != nil {
		t.Skip("this machine lacks the address:", err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn, conn.LocalAddr().(*net.UDPAddr).AddrPort().Port()
}

// pass sends one packet, and returns it and its source as received.
func pass(t testing.TB, from, to socket, addr netip.AddrPort, data, into []byte) ([]byte, netip.AddrPort) {
	if n, err := from.WriteToUDPAddrPort(data, addr); n != len(data) || err != nil {
		t.Fatal(n, err)
	}
	n, source, err := to.ReadFromUDPAddrPort(into)
	if err != nil {
		t.Fatal(err)
	}
	return into[:n], netip.AddrPortFrom(source.Addr().Unmap(), source.Port())
}

func TestTalksToPackageNet(t *testing.T) {
	for _, test := range []struct{ bound, peer string }{{"127.0.0.1", "127.0.0.1"}, {"::1", "::1"}, {"::", "127.0.0.1"}, {"::", "::1"}} {
		t.Run(test.bound+" with "+test.peer, func(t *testing.T) {
			inner, port := listen(t, test.bound)
			peer, peerPort := listen(t, test.peer)
			ip, conn := netip.MustParseAddr(test.peer), Wrap(inner)
			here, there := netip.AddrPortFrom(ip, port), netip.AddrPortFrom(ip, peerPort)
			for sent, want := range map[string]string{"": "", "abc": "abc", "too long": "too "} {
				if got, from := pass(t, conn, peer, there, []byte(sent), make([]byte, 4)); string(got) != want || from != here {
					t.Errorf("the peer got %q from %v", got, from)
				}
				if got, from := pass(t, peer, conn, here, []byte(sent), make([]byte, 4)); string(got) != want || from != there {
					t.Errorf("got %q from %v", got, from)
				}
			}
		})
	}
}

func TestCloseEndsARead(t *testing.T) {
	inner, _ := listen(t, "127.0.0.1")
	conn := Wrap(inner)
	go conn.Close()
	if _, _, err := conn.ReadFromUDPAddrPort(nil); !errors.Is(err, net.ErrClosed) {
		t.Fatal(err)
	}
}

func TestPacketAllocatesNothing(t *testing.T) {
	inner, port := listen(t, "127.0.0.1")
	conn, data := Wrap(inner), make([]byte, 300)
	self := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)
	if allocations := testing.AllocsPerRun(100, func() { pass(t, conn, conn, self, data, data) }); allocations > 0 {
		t.Fatal(allocations)
	}
}
