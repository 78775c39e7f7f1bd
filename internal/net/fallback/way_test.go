package fallback

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/websock"
	"kestrel.example/skein/tunnel"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// walledNode has one channel with three keepers, and no UDP.
type walledNode struct{ keepers, tunnels []Server }

func (n walledNode) Servers() ([]Server, []Need, bool) {
	return append(append([]Server{}, n.keepers...), n.tunnels...), []Need{{Keepers: n.keepers}}, true
}
func (walledNode) Troubled() bool                    { return false }
func (walledNode) SendUDP(netip.AddrPort, []byte)    {}
func (walledNode) Receive(netip.AddrPort, []byte)    {}
func (walledNode) Resolved(string, []netip.AddrPort) {}
func (walledNode) Moved(bool)                        {}
func (walledNode) Changed()                          {}

// runWay starts that of such a node, which was last in the first of the tunnels.
func runWay(t *testing.T, inquiry []byte, urls ...string) *Way {
	var n walledNode
	for port := range uint16(3) {
		addr := netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), 1+port)
		n.keepers = append(n.keepers, Server{Name: addr.String(), Addrs: []netip.AddrPort{addr}, Key: wire.Key{1}, Inquiry: inquiry})
	}
	for _, url := range urls {
		n.tunnels = append(n.tunnels, Server{Name: url})
	}
	w, running := New(n, Config{Last: urls[0], Roots: x509.NewCertPool()}), new(sync.WaitGroup)
	w.config.Roots.AddCert(testCertificate())
	running.Go(func() { w.Run(t.Context()) })
	t.Cleanup(running.Wait)
	w.Doubt()
	return w
}

func testCertificate() *x509.Certificate {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return server.Certificate()
}

// mockTunnel sends nothing on, but returns what answer does.
func mockTunnel(t *testing.T, answer func(to netip.AddrPort, packet []byte) []byte, shown ...tls.Certificate) (url string) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if socket, err := websocket.Accept(w, r, nil); err == nil {
			conn := websock.New(socket)
			_ = conn.Run(t.Context(), websock.Handler{Packet: func(to netip.AddrPort, packet []byte) {
				if reply := answer(to, packet); reply != nil {
					conn.Send(to, reply)
				}
			}})
		}
	}))
	server.TLS, server.Config.ErrorLog = &tls.Config{Certificates: shown}, log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	return "wss://" + server.Listener.Addr().String()
}

// upTo answers for so many keepers.
func upTo(keepers uint16) func(netip.AddrPort, []byte) []byte {
	return func(to netip.AddrPort, packet []byte) []byte {
		if to.Port() > keepers {
			return nil
		}
		return Answer(packet, wire.Key{1})
	}
}

func awaitStatus(t *testing.T, w *Way, good func(Status) bool) {
	t.Helper()
	for end := time.Now().Add(30 * time.Second); !good(w.Status()); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("the status is %+v", w.Status())
		}
	}
}

func TestATunnelThatReachesOneKeeperIsLeftForOneThatReachesTwo(t *testing.T) {
	t.Parallel()
	poor := mockTunnel(t, upTo(1))
	good := mockTunnel(t, upTo(2))
	awaitStatus(t, runWay(t, nil, poor, good), func(s Status) bool { return s.Tunnel == good })
}

func TestATunnelOutlastsItsServers(t *testing.T) {
	t.Parallel()
	var down atomic.Bool
	url := mockTunnel(t, func(to netip.AddrPort, packet []byte) []byte {
		if down.Load() {
			return nil
		}
		return upTo(3)(to, packet)
	})
	w := runWay(t, nil, url)
	var first *stream
	awaitStatus(t, w, func(Status) bool { return w.holds(func() bool { first = w.current; return first != nil }) })
	down.Store(true)
	if awaitStatus(t, w, func(s Status) bool { return s.Err != nil }); !w.holds(func() bool { return w.current == first }) {
		t.Error("it has closed the tunnel")
	}
}

func TestASuccessorsAnswerProvesATunnel(t *testing.T) {
	t.Parallel()
	inquiry := append([]byte{0x2f}, make([]byte, 100)...)
	url := mockTunnel(t, func(_ netip.AddrPort, packet []byte) []byte {
		if packet[0] != inquiry[0] {
			return nil
		}
		return inquiry
	})
	w := runWay(t, inquiry, url)
	awaitStatus(t, w, func(Status) bool {
		return w.holds(func() bool { return w.current != nil && len(w.current.answers) > 0 })
	})
}

// dialKeeper opens the tunnel at a URL as that of a keeper whose address has no certificate.
func dialKeeper(w *Way, url string) error {
	s, err := w.dial(context.Background(), Server{Name: url, Key: wire.Key{1}, Addrs: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:1")}})
	if err == nil {
		s.close()
	}
	return err
}

func keepersTunnel(t *testing.T) string {
	url := mockTunnel(t, upTo(3), must(tunnel.KeeperCertificate(ed25519.NewKeyFromSeed(make([]byte, 32)))))
	return url
}

func TestAProxysCertificateIsCheckedAsItsOwn(t *testing.T) {
	proxy := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		far := must(net.Dial("tcp", r.Host))
		defer far.Close()
		near, _, _ := http.NewResponseController(w).Hijack()
		defer near.Close()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(near, far) }()
		_, _ = io.Copy(far, near)
	}))
	defer proxy.Close()
	w, url := New(walledNode{}, Config{Roots: x509.NewCertPool()}), keepersTunnel(t)
	if must(0, w.SetProxy(proxy.URL)); dialKeeper(w, url) == nil {
		t.Error("a proxy that nobody vouches for is used")
	}
	w.config.Roots.AddCert(proxy.Certificate())
	if err := dialKeeper(w, url); err != nil {
		t.Error(err)
	}
}

func TestATunnelIsDialledThroughNAT64(t *testing.T) {
	translated := netip.MustParseAddrPort(keepersTunnel(t)[len("wss://"):])
	w := New(walledNode{}, Config{NAT64: func(netip.AddrPort) (netip.AddrPort, bool) { return translated, true }})
	if err := dialKeeper(w, "wss://127.0.0.1:1"); err != nil {
		t.Error(err)
	}
}
