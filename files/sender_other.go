//go:build !js

package files

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"sync"
	"time"

	"kestrel.example/skein/internal/net/tcpqueue"
	"kestrel.example/skein/internal/net/udp"
)

// sender makes requests, and follows no redirect.
type sender struct {
	client *http.Client
	// sourceFor returns the address from which a new connection to a peer would come. It is zero if that is not known.
	sourceFor func(peer string) netip.Addr
	// anySources returns the addresses from which the machine can reach the internet at all.
	anySources func() []netip.Addr
}

func newSender(transport http.RoundTripper) sender {
	s := sender{&http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}, routedSource, udp.RouteSources}
	if transport != nil { // it may choose its own network
		s.sourceFor = func(string) netip.Addr { return netip.Addr{} }
		s.anySources = func() []netip.Addr { return nil }
	}
	return s
}

// routedSource asks the routing table, and sends nothing.
func routedSource(peer string) netip.Addr {
	conn, err := net.Dial("udp", peer)
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return hostOf(conn.LocalAddr())
}

func hostOf(addr net.Addr) netip.Addr {
	parsed, _ := netip.ParseAddrPort(addr.String())
	return parsed.Addr().Unmap()
}

func (s sender) send(request *http.Request) (*http.Response, error) { return s.client.Do(request) }

// trace returns the context for one request, and the line that this request will take.
func (s sender) trace(ctx context.Context) (context.Context, line) {
	l := &tcpLine{sender: s}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ConnectStart: l.dialling, GotConn: l.connected}), l
}

type tcpLine struct {
	sender

	mu     sync.Mutex // guards all below
	conn   *net.TCPConn
	peer   string
	source netip.Addr
	unsent int
}

func (l *tcpLine) dialling(_, peer string) {
	source := l.sourceFor(peer)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil && source.IsValid() { // a dial goes on after its request has got another connection
		l.peer, l.source = peer, source
	}
}

func (l *tcpLine) connected(got httptrace.GotConnInfo) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if tcp := tcpqueue.Under(got.Conn); tcp != nil {
		l.conn, l.peer, l.source = tcp, tcp.RemoteAddr().String(), hostOf(tcp.LocalAddr())
	}
}

func (l *tcpLine) moved() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := l.unsent
	if l.conn != nil {
		l.unsent = tcpqueue.Unacknowledged(l.conn)
	}
	return l.unsent < before // other requests add to the queue of a dead connection too
}

// probing keeps a silent connection for as long as a stalled request lasts.
var probing = net.KeepAliveConfig{Enable: true, Idle: 3 * time.Second, Interval: 3 * time.Second, Count: stallTicks / 3}

func (l *tcpLine) abandoned() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn != nil { // behind another router the machine may have the same address, and the peer then resets a probe
		_ = l.conn.SetKeepAliveConfig(probing) // without it, the request only ends later
	}
	if !l.source.IsValid() {
		return false
	}
	now := l.sourceFor(l.peer)
	if !now.IsValid() { // either there is no network, and this one may return, or the new one lacks the peer's IP version
		return len(l.anySources()) > 0
	}
	return now != l.source
}

func (l *tcpLine) hangUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn != nil {
		l.conn.Close()
	}
	l.client.CloseIdleConnections()
}
