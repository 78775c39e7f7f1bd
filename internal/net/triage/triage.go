// Package triage stands between a keeper and its socket. It makes the system calls on goroutines of its own, outside the
// node's mutex. And while the node is behind, it decides what waits: visits, which only a keeper can serve, never queue
// behind links, which any member can. journal/keeper-cost.md has the measurements.
package triage

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"

	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/session"
)

// Socket is what a Conn wraps.
type Socket interface {
	ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort([]byte, netip.AddrPort) (int, error)
	LocalAddr() net.Addr
	Close() error
}

const (
	// room is how many packets wait in a queue, and helloRoom how many that open a link. Either takes about 0.1 s to work off.
	room, helloRoom = 4096, 128
	// While other packets wait, one in helloEvery opens a link. It costs as much as twenty of those.
	helloEvery = 64
	// longestPacket is more than a node takes.
	longestPacket = 2049
)

var errFull = errors.New("too many packets wait to be sent")

// packet is one that waits, or the error of a read.
type packet struct {
	addr netip.AddrPort
	data []byte
	err  error
}

var spares = sync.Pool{New: func() any { return new(packet) }}

func newPacket(addr netip.AddrPort, data []byte) *packet {
	p := spares.Get().(*packet)
	*p = packet{addr: addr, data: append(p.data[:0], data...)}
	return p
}

func offer(queue chan<- *packet, p *packet) bool {
	select {
	case queue <- p:
		return true
	default:
		spares.Put(p)
		return false
	}
}

// Conn is a Socket with queues. One goroutine may read, and no write may follow or overlap Close.
type Conn struct {
	Socket
	visits, links, hellos, out chan *packet
	// passed counts the reads since the last hello's turn.
	passed         int
	shed, refused  atomic.Uint64
	errs           chan error
	closed         chan struct{}
	reader, writer sync.WaitGroup
}

// Wrap takes over a socket.
func Wrap(s Socket) *Conn {
	c := &Conn{
		Socket: s, errs: make(chan error), closed: make(chan struct{}),
		visits: make(chan *packet, room), links: make(chan *packet, room), hellos: make(chan *packet, helloRoom), out: make(chan *packet, 4*room),
	}
	c.reader.Go(c.sort)
	c.writer.Go(func() {
		for p := range c.out {
			if _, err := s.WriteToUDPAddrPort(p.data, p.addr); err != nil {
				c.refused.Add(1)
			}
			spares.Put(p)
		}
	})
	return c
}

func (c *Conn) sort() {
	for buffer := make([]byte, 1<<16); ; {
		size, from, err := c.Socket.ReadFromUDPAddrPort(buffer)
		if err == nil {
			if data := buffer[:min(size, longestPacket)]; !offer(c.queueFor(data), newPacket(from, data)) {
				c.shed.Add(1)
			}
			continue
		}
		select {
		case c.errs <- err:
		case <-c.closed:
			return
		}
	}
}

func (c *Conn) queueFor(data []byte) chan *packet {
	switch {
	case session.Owns(data):
		return c.visits
	case len(data) > 0 && link.Kind(data[0]) == link.KindHello:
		return c.hellos
	}
	return c.links
}

// ReadFromUDPAddrPort waits for a packet.
func (c *Conn) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	p := c.next()
	defer spares.Put(p)
	return copy(into, p.data), p.addr, p.err
}

// next gives each queue that has a packet the same chance, if hellos are taken at all.
func (c *Conn) next() *packet {
	hellos := c.hellos
	if c.passed++; c.passed < helloEvery && len(c.visits)+len(c.links) > 0 {
		hellos = nil
	}
	select {
	case p := <-c.visits:
		return p
	case p := <-c.links:
		return p
	case p := <-hellos:
		c.passed = 0
		return p
	case err := <-c.errs:
		return &packet{err: err}
	case <-c.closed:
		return &packet{err: net.ErrClosed}
	}
}

// WriteToUDPAddrPort queues a packet.
func (c *Conn) WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error) {
	if !offer(c.out, newPacket(to, data)) {
		return 0, errFull
	}
	return len(data), nil
}

// Losses counts the packets that came while their queue was full, and those that the system refused to send.
func (c *Conn) Losses() (shed, refused uint64) { return c.shed.Load(), c.refused.Load() }

// Close sends what waits, and closes the socket.
func (c *Conn) Close() error {
	close(c.out)
	c.writer.Wait()
	close(c.closed)
	defer c.reader.Wait()
	return c.Socket.Close()
}
