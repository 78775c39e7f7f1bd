// Package tunnel serves members whose network blocks UDP. Each opens a WebSocket, and gets a UDP port of its own on the
// server, which is to it what a home router's NAT is to others. Its packets stay sealed, and reach only Skein nodes
// that answer them. docs/tunnels.md says how to run one.
package tunnel

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/net/udp"
	"kestrel.example/skein/internal/net/websock"
)

// Path is where members look for a [Server].
const Path = websock.Path

// Limits are a server's quotas. A field that is zero has its default.
type Limits struct {
	// Members is the most tunnels at once, by default 4,096. PerAddress is the most from one IPv4 address or
	// IPv6 /64, by default 256. A member that is refused tries another server.
	Members, PerAddress uint
	// Mbit is the Mbit/s of all tunnels, both ways together, by default 400. MemberMbit is that of each, by default 16.
	Mbit, MemberMbit uint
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
	// balancers holds the latest private addresses that have brought a request for a public host.
	balancers []netip.Addr
}

// NewServer returns a server with no tunnels.
func NewServer(l Limits) *Server {
	l = Limits{cmp.Or(l.Members, 4096), cmp.Or(l.PerAddress, 256), cmp.Or(l.Mbit, 400), cmp.Or(l.MemberMbit, 16)}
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
	hidden := hosts.ScopeOf(member) < hosts.Global && !forwardedFor(r).IsValid() && s.isBalancer(member, !dialledPrivately(r, member))
	leave, err := s.admit(member, hidden)
	if err != nil {
		http.Error(w, err.Error(), http.StatusTooManyRequests)
		return
	}
	defer leave()
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{websock.Protocol}})
	if err != nil {
		return // Accept has answered
	}
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		_ = socket.Close(websocket.StatusTryAgainLater, "the server has no port left") // the member may have gone
		return
	}
	p := newPort(s, member, websock.New(socket), conn)
	p.hidden = hidden
	p.run(r.Context())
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

// dialledPrivately reports whether a request from a private address was also made to one. Otherwise it may have come from
// the internet, through a balancer.
func dialledPrivately(r *http.Request, peer netip.Addr) bool {
	ctx, cancel := context.WithTimeout(r.Context(), lookupTimeout/2)
	defer cancel()
	ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", (&url.URL{Host: r.Host}).Hostname()) // a failure gives none
	return namesPrivateHost(ips, peer, udp.OwnAddrs)
}

// maxBalancers bounds those that a server remembers.
const maxBalancers = 1024

// isBalancer reports whether this request or an earlier one has shown a peer to be one. A client may name any host.
func (s *Server) isBalancer(peer netip.Addr, shown bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := slices.Contains(s.balancers, peer)
	if shown && !known {
		s.balancers = append(s.balancers[max(0, len(s.balancers)+1-maxBalancers):], peer)
	}
	return shown || known
}

// namesPrivateHost judges a host's addresses. A name that has none, or only loopback by a hosts file, stands for the machine's own.
func namesPrivateHost(ips []netip.Addr, peer netip.Addr, own func() []netip.Addr) bool {
	if !peer.IsLoopback() && !slices.ContainsFunc(ips, netip.Addr.IsGlobalUnicast) {
		ips = slices.DeleteFunc(own(), func(ip netip.Addr) bool { return ip.Is4() != peer.Is4() })
	}
	widest := hosts.Nowhere
	for _, ip := range ips {
		widest = max(widest, hosts.ScopeOf(ip.Unmap()))
	}
	return widest >= max(hosts.ScopeOf(peer), hosts.Loopback) && widest < hosts.Global
}

// admit leaves the quota of an address to the balancer that hides it.
func (s *Server) admit(member netip.Addr, hidden bool) (leave func(), err error) {
	network, _ := member.Prefix(min(member.BitLen(), 64)) // the length fits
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
