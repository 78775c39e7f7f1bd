package swarm

import (
	"hash/maphash"
	"net"
	"sync"
	"time"

	"kestrel.example/skein/internal/net/udp"
)

const (
	// portParcels is about how many packets a real socket's buffer of 4 MiB holds.
	portParcels = 4096
	// portBatch is how many packets a keeper reads from a real socket in one system call.
	portBatch = 64
	// portGlance bounds a wait for packets. A keeper's socket can fill while its process is held up, and a full socket wakes nobody.
	portGlance = 50 * time.Millisecond
)

// Split spreads the packets over ports by their sender, as the kernel does for a keeper's sockets. So a keeper has a front for each core here too.
func (c *conn) Split(count int) ([]udp.Port, error) {
	ports, split := make([]*port, count), make([]udp.Port, count)
	for i := range ports {
		ports[i] = &port{conn: c, filled: make(chan struct{}, 1)}
		split[i] = ports[i]
	}
	go func() {
		seed := maphash.MakeSeed()
		for p, err := c.next(portGlance); err == nil; p, err = c.next(portGlance) {
			ports[maphash.Comparable(seed, p.from)%uint64(count)].put(p)
		}
		for _, port := range ports {
			close(port.filled)
		}
	}()
	return split, nil
}

// port is one front's share of a keeper's socket.
type port struct {
	conn             *conn
	filled           chan struct{} // closed with the socket
	reading, polling batch

	mu    sync.Mutex
	queue []*parcel
}

// batch holds the packets of one goroutine's last read.
type batch struct {
	parcels   []*parcel
	datagrams []udp.Datagram
}

func (p *port) put(next *parcel) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.queue) == portParcels {
		p.conn.meter.At(next.at).Dropped.Add(1)
		spareParcels.Put(next)
		return
	}
	p.queue = append(p.queue, next)
	select {
	case p.filled <- struct{}{}:
	default:
	}
}

func (p *port) take(into *batch) (_ []udp.Datagram, waited time.Duration) {
	for _, done := range into.parcels {
		spareParcels.Put(done)
	}
	p.conn.gate.pass()
	p.mu.Lock()
	count := min(len(p.queue), portBatch)
	into.parcels, p.queue = append(into.parcels[:0], p.queue[:count]...), p.queue[count:]
	p.mu.Unlock()
	into.datagrams = into.datagrams[:0]
	now := p.conn.now()
	for _, next := range into.parcels {
		into.datagrams, waited = append(into.datagrams, udp.Datagram{Addr: next.from, Data: next.packet()}), p.conn.taken(next, now)
	}
	return into.datagrams, waited
}

// ReadBatch implements udp.Port.
func (p *port) ReadBatch() ([]udp.Datagram, time.Duration, error) {
	for open := true; open; _, open = <-p.filled {
		if datagrams, waited := p.take(&p.reading); len(datagrams) > 0 {
			return datagrams, waited, nil
		}
	}
	return nil, 0, net.ErrClosed
}

// PollBatch implements udp.Port.
func (p *port) PollBatch() ([]udp.Datagram, time.Duration) { return p.take(&p.polling) }

// WriteBatch implements udp.Port. Each packet has a fate of its own, and so takes a system call, unlike a real keeper's.
func (p *port) WriteBatch(b *udp.Batch) (failed int) {
	for i := range b.Len() {
		if _, err := p.conn.WriteToUDPAddrPort(b.At(i).Data, b.At(i).Addr); err != nil {
			failed++
		}
	}
	return failed
}
