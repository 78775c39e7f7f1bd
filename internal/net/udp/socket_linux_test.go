package udp

import (
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/timer"
)

func TestAnswersFromTheAddressThatWasAsked(t *testing.T) {
	inner, port := listen(t, "::")
	peer, _ := listen(t, "127.0.0.1")
	conn := Wrap(inner)
	for _, ip := range []string{"127.0.0.7", "127.0.0.1", "127.0.0.9"} {
		asked := netip.AddrPortFrom(netip.MustParseAddr(ip), port)
		_, from := pass(t, peer, conn, asked, []byte("?"), make([]byte, 1))
		if _, source := pass(t, conn, peer, from, []byte("!"), make([]byte, 1)); source != asked {
			t.Errorf("asked at %v, it answered from %v", asked, source)
		}
	}
}

func TestFollowsTheAddressThatIsAskedThoughItSpokeFirst(t *testing.T) {
	inner, port := listen(t, "::")
	peer, _ := listen(t, "127.0.0.1")
	conn, there := Wrap(inner), peer.LocalAddr().(*net.UDPAddr).AddrPort()
	pass(t, conn, peer, there, []byte("hello"), make([]byte, 1))
	asked := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.7"), port)
	pass(t, peer, conn, asked, []byte("?"), make([]byte, 1))
	if _, source := pass(t, conn, peer, there, []byte("!"), make([]byte, 1)); source != asked {
		t.Errorf("asked at %v, it answered from %v", asked, source)
	}
}

func TestSpeaksFirstFromThePreferredAddressIfTheHostHasIt(t *testing.T) {
	for preferred, want := range map[string]string{"127.0.0.7": "127.0.0.7", "192.0.2.1": "127.0.0.1", "::1": "127.0.0.1"} {
		inner, _ := listen(t, "::")
		peer, _ := listen(t, "127.0.0.1")
		conn := Wrap(inner)
		conn.Prefer(netip.MustParseAddr(preferred))
		conn.NetworkChanged()
		if _, source := pass(t, conn, peer, peer.LocalAddr().(*net.UDPAddr).AddrPort(), []byte("?"), make([]byte, 1)); source.Addr().String() != want {
			t.Errorf("with %s preferred, it sent from %v", preferred, source)
		}
	}
}

func TestBindsAgainOnceTheSystemHasTakenTheSocket(t *testing.T) {
	conn, err := Listen(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	peer, _ := listen(t, "127.0.0.1")
	// Writes now fail with EPIPE, as on iOS.
	_ = conn.port.Load().raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_WR) })
	_, from := pass(t, conn, peer, peer.LocalAddr().(*net.UDPAddr).AddrPort(), []byte("?"), make([]byte, 1))
	if got, _ := pass(t, peer, conn, from, []byte("!"), make([]byte, 1)); string(got) != "!" || from.String() != conn.LocalAddr().String() {
		t.Errorf("got %q at %v", got, from)
	}
}

// BenchmarkSparsePackets reports the CPU time that a packet costs a process that sleeps between packets.
func BenchmarkSparsePackets(b *testing.B) {
	for name, wrap := range map[string]func(*net.UDPConn) socket{
		"package net": func(c *net.UDPConn) socket { return c },
		"this one":    func(c *net.UDPConn) socket { return Wrap(c) },
	} {
		b.Run(name, func(b *testing.B) {
			inner, port := listen(b, "127.0.0.1")
			conn, data := wrap(inner), make([]byte, 300)
			self := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)
			gap, err := timer.New()
			if err != nil {
				b.Fatal(err)
			}
			defer gap.Close()
			var before, after syscall.Rusage
			_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
			for b.Loop() {
				gap.Set(2 * time.Millisecond)
				gap.Wait()
				pass(b, conn, conn, self, data, data)
			}
			_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
			b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(after.Nvcsw-before.Nvcsw)/float64(b.N), "switches/op")
		})
	}
}
