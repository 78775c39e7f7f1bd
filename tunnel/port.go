package tunnel

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/consent"
	"kestrel.example/skein/internal/net/udp"
	"kestrel.example/skein/internal/net/websock"
)

const (
	// idleLife ends the tunnel of a member that has gone. One that is awake sends a keep-alive every 27 s.
	idleLife = 90 * time.Second
	// A member may have lookupBurst names looked up at once, and then one a second, each within lookupTimeout.
	lookupBurst, lookupTimeout = 16, 5 * time.Second
)

// port is one member's tunnel: its stream, and the UDP socket that stands for it.
type port struct {
	server        *Server
	member        netip.Addr
	stream        *websock.Conn
	conn          *net.UDPConn
	rate, lookups *rate.Limiter
	opened        time.Time
	workers       sync.WaitGroup

	mu   sync.Mutex // guards gate
	gate *consent.Gate
}

func newPort(s *Server, member netip.Addr, stream *websock.Conn, conn *net.UDPConn) *port {
	var seed [32]byte
	rand.Read(seed[:])
	return &port{
		server: s, member: member, stream: stream, conn: conn, opened: time.Now(), gate: consent.NewGate(seed),
		rate: newLimiter(s.limits.MemberMbit), lookups: rate.NewLimiter(1, lookupBurst),
	}
}

// run passes packets both ways until the stream ends or falls silent.
func (p *port) run(ctx context.Context) {
	defer p.workers.Wait()
	defer p.conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idle := time.AfterFunc(idleLife, cancel)
	defer idle.Stop()
	p.workers.Go(p.passInward)
	_ = p.stream.Run(ctx, websock.Handler{ // why a member has gone is no news to the operator
		Packet: func(to netip.AddrPort, packet []byte) {
			idle.Reset(idleLife)
			p.passOutward(to, packet)
		},
		Text: func(name string) {
			if p.lookups.Allow() {
				p.workers.Go(func() { p.lookUp(ctx, name) })
			}
		},
		Pace: func(ctx context.Context, bytes int) error {
			return errors.Join(p.rate.WaitN(ctx, bytes), p.server.rate.WaitN(ctx, bytes))
		},
	})
}

// inBounds reports whether the member may send to an address. A private or loopback one must be allowed by the operator, and
// even then is closed to a member that is known to be further away. Link-local and multicast addresses are closed to all.
func (p *port) inBounds(to netip.AddrPort) bool {
	to = wire.Unmap(to)
	ip, allow := to.Addr(), p.server.limits.AllowPrivate
	if !hosts.Dialable(to) || !ip.IsGlobalUnicast() && !ip.IsLoopback() {
		return false
	}
	scope := hosts.ScopeOf(ip)
	return scope == hosts.Global || scope >= hosts.ScopeOf(p.member) && allow != nil && allow(to)
}

func (p *port) now() mono.Time { return mono.Time(time.Since(p.opened)) }

func (p *port) passOutward(to netip.AddrPort, packet []byte) {
	var datagram []byte
	if p.inBounds(to) {
		p.mu.Lock()
		datagram = p.gate.Out(p.now(), to, packet)
		p.mu.Unlock()
	}
	if len(datagram) == 0 {
		p.server.barred.Add(1)
	} else if _, err := p.conn.WriteToUDPAddrPort(datagram, to); err == nil {
		p.server.bytesIn.Add(uint64(len(packet)))
	}
}

func (p *port) passInward() {
	buffer := make([]byte, consent.Overhead+websock.MaxPacket)
	for {
		size, from, err := p.conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		p.mu.Lock()
		packet := p.gate.In(p.now(), wire.Unmap(from), buffer[:max(size, 0)])
		p.mu.Unlock()
		switch {
		case packet == nil:
		case p.stream.Send(from, packet):
			p.server.bytesOut.Add(uint64(len(packet)))
		default:
			p.server.dropped.Add(1)
		}
	}
}

// lookUp answers for an introducer's name, since a network that allows only a proxy often has no DNS for the outside.
func (p *port) lookUp(ctx context.Context, name string) {
	host, number, err := hosts.SplitName(name)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host) // the member asks again
	if found := p.reachable(ips, number, udp.OwnAddrs); len(found) > 0 {
		p.stream.Say(ctx, name+" "+strings.Join(found, " "))
	}
}

// reachable returns those of a name's addresses that the member may use. A hosts file often gives loopback for the machine's own name.
func (p *port) reachable(ips []netip.Addr, number uint16, own func() []netip.Addr) (found []string) {
	if slices.ContainsFunc(ips, netip.Addr.IsLoopback) {
		ips = append(ips, own()...)
	}
	for _, ip := range ips {
		if addr := netip.AddrPortFrom(ip.Unmap(), number); p.inBounds(addr) {
			found = append(found, addr.String())
		}
	}
	return found
}
