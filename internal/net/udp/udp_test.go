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

func TestNAT64PrefixesOfEveryLength(t *testing.T) {
	host := netip.MustParseAddrPort("192.0.2.33:7400")
	for _, test := range [][2]string{ // the name's address, and the host's as in RFC 6052
		{"2001:db8:c000:aa::", "2001:db8:c000:221::"},
		{"2001:db8:1c0:0:aa::", "2001:db8:1c0:2:21::"},
		{"2001:db8:122:c000:0:ab00::", "2001:db8:122:c000:2:2100::"},
		{"2001:db8:122:3c0:0:aa::", "2001:db8:122:3c0:0:221::"},
		{"2001:db8:122:344:c0:0:aa00:0", "2001:db8:122:344:c0:2:2100:0"},
		{"2001:db8:122:344::192.0.0.170", "2001:db8:122:344::192.0.2.33"},
		{"192.0.0.170", "64:ff9b::192.0.2.33"},
	} {
		s := Socket{nat64: nat64{prefix: wellKnownPrefix, active: true}}
		answer := netip.MustParseAddr(test[0])
		if learnt := s.LearnNAT64([]netip.Addr{answer}); learnt != answer.Is6() || s.LearnNAT64(nil) {
			t.Errorf("%s shows a prefix: %v", answer, learnt)
		}
		if out := s.nat64.outward(host); out.Addr() != netip.MustParseAddr(test[1]) || s.nat64.inward(out) != host {
			t.Errorf("after %s: %v, and back %v", test[0], out, s.nat64.inward(out))
		}
	}
}

func TestWiFiComesBeforeTunnelsAndBridges(t *testing.T) {
	const lan, tunnel = net.FlagRunning | net.FlagBroadcast, net.FlagRunning | net.FlagPointToPoint
	at := func(prefix string, flags net.Flags) candidate { return candidate{netip.MustParsePrefix(prefix), flags} }
	vpn, wifi := []netip.Addr{netip.MustParseAddr("10.8.0.6")}, netip.MustParseAddr("192.168.1.23")
	all := []candidate{
		at("127.0.0.1/8", lan), at("172.17.0.1/16", lan), at("10.3.0.9/24", net.FlagBroadcast),
		at("10.8.0.6/24", tunnel), at("100.70.1.2/32", lan), at("192.168.1.23/24", lan),
	}
	if got := rank(all, vpn); len(got) != 5 || got[0] != wifi {
		t.Error(got)
	}
	if got := rank(nil, []netip.Addr{wifi}); len(got) != 1 || got[0] != wifi {
		t.Error("with the interfaces hidden:", got)
	}
}
