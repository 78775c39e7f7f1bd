// Package udp is a node's socket on networks as they are. It never waits to write, answers from the address that
// was asked, reaches IPv4 through NAT64, and binds again when the system has taken it away.
package udp

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// bufferSize is asked of the kernel each way, in bytes. It holds a second of a fast catch-up, so a
// pause loses nothing. Memory is used only while packets wait, and the kernel may grant less.
const bufferSize = 4 << 20

// rebindEvery spaces the tries to replace a socket.
const rebindEvery = time.Second

// nat64Pause is how long a pause is for OnNAT64.
const nat64Pause = time.Second

// Socket has the methods of [net.UDPConn] that a node uses. One goroutine may read.
type Socket struct {
	// OnNAT64, if set before the first write, is called when IPv4 goes through NAT64, at first and after each pause. It must not block.
	OnNAT64 func()

	local net.Addr
	port  atomic.Pointer[port]

	// writing is held for each write, and is taken before mu.
	writing sync.Mutex

	mu        sync.Mutex // guards all below
	owned     bool       // whether the socket may be replaced
	closed    bool
	reboundAt time.Time
	sources   sources
	nat64     nat64
	// routes are the source addresses of the default routes on the present network.
	routes []netip.Addr
	// further holds the sockets that Split has added.
	further []*net.UDPConn
}

// Listen binds addr.
func Listen(addr *net.UDPAddr) (*Socket, error) {
	conn, err := net.ListenUDP("udp", addr)
	if err != nil {
		return nil, err
	}
	s := Wrap(conn)
	s.owned = true
	return s, nil
}

// Wrap takes over conn, which must not be connected. It is never replaced, since its maker may have set options on it.
func Wrap(conn *net.UDPConn) *Socket {
	s := &Socket{local: conn.LocalAddr(), nat64: nat64{prefix: wellKnownPrefix}, routes: RouteSources()}
	s.use(conn)
	return s
}

func (s *Socket) use(conn *net.UDPConn) {
	s.tune(conn)
	s.port.Store(newPort(conn))
}

func (s *Socket) tune(conn *net.UDPConn) {
	_, _ = conn.SetReadBuffer(bufferSize), conn.SetWriteBuffer(bufferSize) // smaller ones cost only repairs
	if s.local.(*net.UDPAddr).IP.IsUnspecified() {
		reportDestinations(conn)
	}
	arrivals(conn)
}

// LocalAddr returns the address that the socket is bound to.
func (s *Socket) LocalAddr() net.Addr { return s.local }

// Close ends a read in progress.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	for _, conn := range s.further {
		_ = conn.Close() // it fails only if it is closed already
	}
	if err := s.port.Load().Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

// NetworkChanged forgets what the socket has learnt of its network.
func (s *Socket) NetworkChanged() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sources, s.nat64, s.routes = sources{preferred: s.sources.preferred}, nat64{prefix: wellKnownPrefix}, RouteSources()
}

// Moved reports whether the host's default routes have other addresses than at the last NetworkChanged.
func (s *Socket) Moved() bool {
	routes := RouteSources()
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slices.Equal(routes, s.routes)
}

// Prefer makes packets to new remotes leave from addr, if the host has it and the socket is not bound to one address.
func (s *Socket) Prefer(addr netip.Addr) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.local.(*net.UDPAddr).IP.IsUnspecified() {
		s.sources.preferred = addr
	}
}

// Waited returns the age of the oldest packet that came within the last period, and is unread or was the last to be
// read. It is zero if there is none, and on systems other than Linux.
func (s *Socket) Waited(period time.Duration) time.Duration {
	return waitedOn(s.port.Load().UDPConn, period)
}

func waitedOn(conn *net.UDPConn, period time.Duration) (longest time.Duration) {
	for _, at := range arrivals(conn) {
		if age := time.Since(at); age < period {
			longest = max(longest, age)
		}
	}
	return longest
}

// ReadFromUDPAddrPort waits for a packet. Its error is [net.ErrClosed] only after Close.
func (s *Socket) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	p := s.port.Load()
	size, from, control, err := p.read(into)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		if s.mend(p, err); errors.Is(err, net.ErrClosed) && s.owned && !s.closed {
			err = errReplaced
		}
		return 0, netip.AddrPort{}, err
	}
	return size, s.arrived(from, control), nil
}

// arrived notes at which address a packet has come, and returns its sender as the protocol knows it. The caller holds mu.
func (s *Socket) arrived(from netip.AddrPort, control []byte) netip.AddrPort {
	from = netip.AddrPortFrom(from.Addr().Unmap(), from.Port())
	if len(control) > 0 {
		s.sources.received(from, destination(control))
	}
	return s.nat64.inward(from)
}

var errReplaced = errors.New("the system took the socket away")

// WriteToUDPAddrPort sends a packet, or fails at once if the buffer is full.
func (s *Socket) WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	to = netip.AddrPortFrom(to.Addr().Unmap(), to.Port())
	err := s.write(data, to)
	if translatable(to.Addr()) {
		if err == nil {
			s.nat64.active, s.nat64.usedAt = false, time.Time{}
		} else if unroutable(err) && s.write(data, s.nat64.outward(to)) == nil {
			if time.Since(s.nat64.usedAt) >= nat64Pause && s.OnNAT64 != nil {
				s.OnNAT64()
			}
			err, s.nat64.active, s.nat64.usedAt = nil, true, time.Now()
		}
	}
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

func (s *Socket) write(data []byte, to netip.AddrPort) error {
	p, control := s.port.Load(), s.sources.control(to)
	s.mu.Unlock() // or a writer that never pauses would hold up the reader
	err := p.write(data, to, control)
	s.mu.Lock()
	if err == nil {
		return nil
	}
	if control != nil && !errors.Is(err, syscall.EAGAIN) { // the host may have lost that address
		s.sources.unpin(to)
		err = p.write(data, to, nil)
	}
	if s.mend(p, err) {
		err = s.port.Load().write(data, to, nil)
	}
	return err
}

func unroutable(err error) bool { return isAny(err, unroutableErrors) }

func isAny(err error, targets []error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// mend binds the same address anew if err says that p is of no more use, as after iOS has suspended the app.
// It reports whether it did.
func (s *Socket) mend(p *port, err error) bool {
	defunct := isAny(err, defunctErrors) || errors.Is(err, net.ErrClosed)
	if !defunct || !s.owned || s.closed || p != s.port.Load() || time.Since(s.reboundAt) < rebindEvery {
		return false
	}
	s.reboundAt = time.Now()
	_ = p.Close()
	conn, err := net.ListenUDP("udp", s.local.(*net.UDPAddr))
	if err == nil {
		s.use(conn)
	}
	return err == nil
}
