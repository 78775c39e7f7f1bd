// Package triage stands between a keeper and its socket. It makes the system calls on goroutines of its own, outside the
// node's mutex. And while the node or the socket is behind, it decides what waits. Visits, which only a keeper can serve, go
// before links, which any member can. What has begun goes before what would begin. journal/keeper-cost.md has the measurements.
package triage

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/format/fleet"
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

// longestPacket is more than a node takes.
const longestPacket = 2049

// Conn is a Socket with queues. One goroutine may read.
type Conn struct {
	Socket
	in, out        *queues
	keepers        atomic.Pointer[map[netip.AddrPort]bool]
	errs           chan error
	closed         chan struct{}
	reader, writer sync.WaitGroup
}

// Wrap takes over a socket.
func Wrap(s Socket) *Conn {
	c := &Conn{Socket: s, in: newQueues(), out: newQueues(), errs: make(chan error), closed: make(chan struct{})}
	c.SetFleet(new(fleet.List))
	c.reader.Go(c.receive)
	c.writer.Go(c.send)
	return c
}

// SetFleet has the sessions and links with a list's keepers go first. If those failed, the keeper would soon count for nothing.
func (c *Conn) SetFleet(list *fleet.List) {
	keepers := map[netip.AddrPort]bool{}
	for _, k := range list.Keepers {
		keepers[k.Addr] = true
	}
	c.keepers.Store(&keepers)
}

func (c *Conn) isKeeper(addr netip.AddrPort) bool { return (*c.keepers.Load())[addr] }

func (c *Conn) classOf(addr netip.AddrPort, data []byte) class {
	switch {
	case len(data) > 0 && link.Kind(data[0]) == link.KindHello:
		return opensLink
	case c.isKeeper(addr):
		return ofFleet
	case !session.Owns(data):
		return ofLink
	case session.IsHello(data):
		return opensVisit
	}
	return ofVisit
}

func (c *Conn) receive() {
	for buffer := make([]byte, 1<<16); ; {
		size, from, err := c.Socket.ReadFromUDPAddrPort(buffer)
		if err == nil {
			c.admit(from, buffer[:min(size, longestPacket)])
			continue
		}
		select {
		case c.errs <- err:
		case <-c.closed:
			return
		}
	}
}

// admit opens nothing new while the answers to what is open cannot get out, and no link to a phone while anything waits.
func (c *Conn) admit(from netip.AddrPort, data []byte) {
	if class := c.classOf(from, data); class == opensVisit && c.out.behind(ofVisit) || class == opensLink && c.Waited(0) > longWait/2 && !c.isKeeper(from) {
		c.in.dropped.Add(1)
	} else {
		c.in.put(class, from, data)
	}
}

func (c *Conn) send() {
	for open := true; open; {
		select {
		case <-c.out.stirred:
		case <-c.closed:
			open = false
		}
		for p := c.out.take(); p != nil; p = c.out.take() {
			if _, err := c.Socket.WriteToUDPAddrPort(p.data, p.addr); err != nil {
				c.out.dropped.Add(1)
			}
			spares.Put(p)
		}
	}
}

// ReadFromUDPAddrPort waits for a packet.
func (c *Conn) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	p := c.in.take()
	for ; p == nil; p = c.in.take() {
		select {
		case <-c.in.stirred:
		case err := <-c.errs:
			return 0, netip.AddrPort{}, err
		case <-c.closed:
			return 0, netip.AddrPort{}, net.ErrClosed
		}
	}
	defer spares.Put(p)
	return copy(into, p.data), p.addr, nil
}

// WriteToUDPAddrPort queues a packet.
func (c *Conn) WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error) {
	c.out.put(c.classOf(to, data), to, data)
	return len(data), nil
}

// Waited returns how long packets wait to be read or sent, in the class that is furthest behind.
func (c *Conn) Waited(time.Duration) (longest time.Duration) {
	for class := range opensLink {
		longest = max(longest, c.in.wait(class), c.out.wait(class))
	}
	return longest
}

// Losses counts the packets that came and were not read, and those that were written and not sent.
func (c *Conn) Losses() (unread, unsent uint64) { return c.in.dropped.Load(), c.out.dropped.Load() }

// Close sends what waits, and closes the socket.
func (c *Conn) Close() error {
	close(c.closed)
	c.writer.Wait()
	defer c.reader.Wait()
	return c.Socket.Close()
}
