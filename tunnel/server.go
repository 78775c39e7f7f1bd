// Package tunnel serves members whose network blocks UDP. Each opens a WebSocket, and gets a UDP port of its own on the
// server, which is to it what a home router's NAT is to others. Its packets stay sealed, and reach only Skein nodes
// that answer them. docs/tunnels.md says how to run one.
package tunnel

import (
	"bufio"
	"cmp"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/net/tcpqueue"
	"kestrel.example/skein/internal/net/websock"
)

// Path is where members look for a [Server].
const Path = websock.Path

// Limits are a server's quotas, and the private addresses that it may send to. A field that is zero has its default.
type Limits struct {
	// Members is the most tunnels at once, by default 4,096. PerAddress is the most from one IPv4 address or
	// IPv6 /64, by default 256. A member that is refused tries another server.
	Members, PerAddress uint
	// Mbit is the Mbit/s of all tunnels, both ways together, by default 400. MemberMbit is that of each, by default 16.
	Mbit, MemberMbit uint
	// AllowPrivate reports whether tunnels may reach a private or loopback address. By default they reach none, because behind
	// a TCP balancer a client from the internet looks like one from the server's own network. It is called for each such packet,
	// on many goroutines.
	AllowPrivate func(netip.AddrPort) bool
	// Origins lists the web apps that may open tunnels, such as "https://chat.example.org", besides one on the server's own host.
	Origins []string
}

// Stats describes a server. All but Members count from its start.
type Stats struct {
	Members int
	// Opened and Refused count tunnels. Only the Limits refuse one.
	Opened, Refused uint64
	// BytesIn counts the packets' bytes that were passed on from members, and BytesOut those to them.
	BytesIn, BytesOut uint64
	// Dropped counts packets for a member whose stream was blocked or over its rate.
	Dropped uint64
	// Barred counts packets for an address that is out of bounds, or that has not answered and has had its share.
	Barred uint64
}

// Server is the handler for [Path]. Tunnels end with their request's context, so give the [http.Server] a BaseContext.
type Server struct {
	limits                             Limits
	rate                               *rate.Limiter
	bytesIn, bytesOut, dropped, barred atomic.Uint64

	mu        sync.Mutex // guards all below
	stats     Stats
	byNetwork map[netip.Prefix]uint
}

// NewServer returns a server with no tunnels.
func NewServer(l Limits) *Server {
	l = Limits{cmp.Or(l.Members, 4096), cmp.Or(l.PerAddress, 256), cmp.Or(l.Mbit, 400), cmp.Or(l.MemberMbit, 16), l.AllowPrivate, l.Origins}
	return &Server{limits: l, rate: newLimiter(l.Mbit), byNetwork: map[netip.Prefix]uint{}}
}

// newLimiter counts bytes, and lets the longest message pass at once.
func newLimiter(mbit uint) *rate.Limiter { return rate.NewLimiter(rate.Limit(mbit)*1e6/8, 256<<10) }

// Stats returns the present figures.
func (s *Server) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := s.stats
	stats.BytesIn, stats.BytesOut, stats.Dropped, stats.Barred = s.bytesIn.Load(), s.bytesOut.Load(), s.dropped.Load(), s.barred.Load()
	return stats
}

// ServeHTTP runs one member's tunnel.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	member := clientOf(r)
	hidden := hosts.ScopeOf(member) < hosts.Global && !forwardedFor(r).IsValid() // it may be a balancer
	leave, err := s.admit(member, hidden)
	if err != nil {
		w.Header().Set("Connection", "close") // or the client would hold a connection that no quota counts
		http.Error(w, err.Error(), http.StatusTooManyRequests)
		return
	}
	defer leave()
	taker := &hijacker{ResponseWriter: w}
	socket, err := websocket.Accept(taker, r, &websocket.AcceptOptions{Subprotocols: []string{websock.Protocol}, OriginPatterns: s.limits.Origins})
	if err != nil {
		return // Accept has answered
	}
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		_ = socket.Close(websocket.StatusTryAgainLater, "the server has no port left") // the member may have gone
		return
	}
	stream := websock.New(socket)
	stream.Shape(func() int { return tcpqueue.Unacknowledged(taker.line) })
	newPort(s, member, stream, conn).run(r.Context())
}

// hijacker notes the connection that a WebSocket takes over.
type hijacker struct {
	http.ResponseWriter
	line *net.TCPConn
}

func (h *hijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(h.ResponseWriter).Hijack()
	h.line = tcpqueue.Under(conn)
	return conn, buffers, err
}

func peerOf(r *http.Request) netip.Addr {
	peer, _ := netip.ParseAddrPort(r.RemoteAddr) // a Unix socket has none, and is as near as loopback
	return peer.Addr().Unmap()
}

// clientOf returns the member's address.
func clientOf(r *http.Request) netip.Addr { return cmp.Or(forwardedFor(r), peerOf(r)) }

// forwardedFor returns zero unless a request has come in the clear from the server's own network. That is a reverse
// proxy's, which names the member last in X-Forwarded-For, with a port or without.
func forwardedFor(r *http.Request) netip.Addr {
	if r.TLS != nil || hosts.ScopeOf(peerOf(r)) == hosts.Global {
		return netip.Addr{}
	}
	chain := strings.Join(r.Header.Values("X-Forwarded-For"), ",")
	last := strings.TrimSpace(chain[strings.LastIndex(chain, ",")+1:])
	addr, _ := netip.ParseAddr(last)
	withPort, _ := netip.ParseAddrPort(last)
	return cmp.Or(addr, withPort.Addr()).Unmap()
}

// admit counts a new tunnel. A hidden member has no quota for its address, since all clients of a balancer share that address.
func (s *Server) admit(member netip.Addr, hidden bool) (leave func(), err error) {
	network := hosts.Network(member)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case uint(s.stats.Members) >= s.limits.Members:
		s.stats.Refused++
		return nil, errors.New("the server has as many tunnels as it takes")
	case s.byNetwork[network] >= s.limits.PerAddress && !hidden:
		s.stats.Refused++
		return nil, errors.New("the server has as many tunnels as it takes from one address")
	}
	s.stats.Opened++
	s.stats.Members++
	s.byNetwork[network]++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.stats.Members--
		if s.byNetwork[network]--; s.byNetwork[network] == 0 {
			delete(s.byNetwork, network)
		}
	}, nil
}
