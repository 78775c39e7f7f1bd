package swarm

import (
	"container/heap"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/lab/impair"
	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm/rawudp"
)

// A packet is sent at once, behind a header that says how long it is still on its way:
//
//	from[6] | to[6] | microseconds on the sender's side[4]
//
// The receiver holds it until then. So there is one queue, and a packet outlives its sender.
const headerSize = 16

const (
	// maxParcels bounds the packets held for a node. More wait in the socket's buffer.
	maxParcels = 2048
	// grain is the step in which packets are handed over, as by Go's own timers and by a radio's frames.
	grain = time.Millisecond
	// busyParcels is how many held packets make a node wake so often that it need not listen for more:
	// each is on its way for at least the node's own delay, so a look that often finds it in time.
	busyParcels = 3
)

// parcel is a packet on its way.
type parcel struct {
	at       mono.Time
	from, to netip.AddrPort
	passed   bool // whether it has been through the NAT and the downlink's queue
	size     int
	bytes    [headerSize + impair.MaxPacket]byte
}

var spareParcels = sync.Pool{New: func() any { return new(parcel) }}

// parcels is a heap, soonest first.
type parcels []*parcel

func (q parcels) Len() int           { return len(q) }
func (q parcels) Less(i, j int) bool { return q[i].at < q[j].at }
func (q parcels) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *parcels) Push(p any)        { *q = append(*q, p.(*parcel)) }
func (q *parcels) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// conn is a node's impaired socket.
type conn struct {
	*world
	socket *rawudp.Socket
	opened mono.Time
	waited time.Duration // by the last packet that was read; only the reader uses it

	mu     sync.Mutex
	link   *impair.Link
	nat    *impair.NAT
	addr   netip.Addr
	queue  parcels
	lookAt mono.Time // when the socket is next emptied
	closed bool
}

func newConn(w *world, file *os.File) (*conn, error) {
	socket, err := rawudp.Use(file)
	return &conn{world: w, socket: socket, opened: w.now(), link: impair.NewLink(w.Link, uint64(w.Seed)<<32^uint64(w.Node))}, err
}

// move gives the node a new address and NAT if a fault has changed them.
func (c *conn) move(now mono.Time) {
	moves := 0
	for hit := range c.history.Load().Of(c.Node) {
		if hit.Kind == scenario.Readdress && hit.At <= now {
			moves++
		}
	}
	if addr := madeUpAddr(c.Node, moves); addr != c.addr {
		c.addr, c.nat = addr, c.link.NewNAT(madeUpPort)
	}
}

// LocalAddr implements skein.Conn.
func (c *conn) LocalAddr() net.Addr {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.move(c.now())
	if c.link.NAT != impair.Public {
		return net.UDPAddrFromAddrPort(netip.AddrPortFrom(behindNAT, madeUpPort))
	}
	return net.UDPAddrFromAddrPort(netip.AddrPortFrom(c.addr, madeUpPort))
}

// WriteToUDPAddrPort implements skein.Conn.
func (c *conn) WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error) {
	c.gate.pass()
	to = wire.Unmap(to)
	d, err := c.depart(len(data), to)
	if err != nil {
		return 0, err
	}
	p := spareParcels.Get().(*parcel)
	defer spareParcels.Put(p)
	for _, at := range d.at[:d.copies] { // without the lock, so that a keeper can read meanwhile
		packet := binary.BigEndian.AppendUint32(appendAddr(appendAddr(p.bytes[:0], d.from), to), uint32(at.Sub(d.now)/time.Microsecond))
		if err := c.socket.Send(append(packet, data...), c.Directory.socket(d.target)); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// departure is what becomes of a packet on its sender's side.
type departure struct {
	now            mono.Time
	at             [2]mono.Time
	copies, target int
	from           netip.AddrPort
}

// depart takes a packet through the node's uplink and NAT.
func (c *conn) depart(size int, to netip.AddrPort) (departure, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return departure{}, net.ErrClosed
	}
	now := c.now()
	c.move(now)
	c.meter.Sent(now, size+impair.HeaderBytes)
	c.app.overhead.Add(int64(size + impair.HeaderBytes))
	at, copies := c.link.Send(now, size)
	if copies == 0 || c.app.muted(now) || c.history.Load().Under(c.Node, scenario.Offline, now) {
		return departure{}, nil
	}
	from := netip.AddrPortFrom(c.addr, c.nat.Out(now, to))
	target, known := nodeAt(to.Addr(), c.Nodes)
	if !known || !c.history.Load().Passes(c.Node, target, now) {
		return departure{}, nil
	}
	return departure{now, at, copies, target, from}, nil
}

func appendAddr(b []byte, addr netip.AddrPort) []byte {
	ip := addr.Addr().As4()
	return binary.BigEndian.AppendUint16(append(b, ip[:]...), addr.Port())
}

func addrIn(b []byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(b)), binary.BigEndian.Uint16(b[4:]))
}

// collect moves packets from the real socket to the queue.
func (c *conn) collect() {
	p := spareParcels.Get().(*parcel)
	defer func() { spareParcels.Put(p) }()
	for len(c.queue) < maxParcels {
		n, came, ok := c.socket.Receive(p.bytes[:])
		if !ok {
			return
		}
		p.from, p.to, p.size, p.passed = addrIn(p.bytes[:]), addrIn(p.bytes[6:]), n-headerSize, false
		// The real way between two machines counts on top, and their clocks need not agree.
		p.at = mono.Time(came.Sub(c.Zero)).Add(time.Duration(binary.BigEndian.Uint32(p.bytes[12:]))*time.Microsecond + c.link.Delay)
		if n >= headerSize && p.at >= c.opened { // the socket outlives a kill, but what came meanwhile must not
			heap.Push(&c.queue, p)
			p = spareParcels.Get().(*parcel)
		}
	}
}

// ReadFromUDPAddrPort implements skein.Conn.
func (c *conn) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	p, err := c.next(time.Hour)
	if err != nil {
		return 0, netip.AddrPort{}, err
	}
	defer spareParcels.Put(p)
	c.waited = c.taken(p, c.now())
	return copy(into, p.packet()), p.from, nil
}

// next waits for a packet to get through, and looks at the socket at least so often.
func (c *conn) next(every time.Duration) (*parcel, error) {
	for {
		c.gate.pass()
		p, wait, listen := c.arrived()
		if p != nil {
			return p, nil
		}
		if c.socket.Wait(min(wait, every), listen) != nil {
			return nil, net.ErrClosed
		}
	}
}

// taken counts a packet that the node reads now, and returns how long it has waited for that.
func (c *conn) taken(p *parcel, now mono.Time) time.Duration {
	c.meter.Received(p.at, p.size+impair.HeaderBytes, c.lateness(p.at, now))
	c.app.overhead.Add(int64(p.size + impair.HeaderBytes))
	return now.Sub(p.at)
}

func (p *parcel) packet() []byte { return p.bytes[headerSize:][:p.size:p.size] }

// arrived returns a packet that has got through, or else how to wait for one.
func (c *conn) arrived() (_ *parcel, wait time.Duration, listen bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil, 0, false
	}
	now := c.now()
	if now >= c.lookAt {
		c.collect()
		if len(c.queue) < maxParcels { // otherwise more may wait in the socket
			c.lookAt = now.Add(c.link.Delay / 2)
		}
	}
	for len(c.queue) > 0 && c.queue[0].at <= now {
		p := heap.Pop(&c.queue).(*parcel)
		switch {
		case !p.passed && !c.admit(p, now):
			spareParcels.Put(p)
		case p.at > now.Add(grain): // a shorter time on the downlink is made up for by the rounding below
			heap.Push(&c.queue, p)
		default:
			return p, 0, false
		}
	}
	wait = time.Hour
	if len(c.queue) > 0 {
		wait = (c.queue[0].at.Sub(0) + grain).Truncate(grain) - now.Sub(0)
	}
	if len(c.queue) < busyParcels || c.link.Delay < 2*grain {
		c.lookAt = mono.LongAgo
		return nil, wait, true
	}
	return nil, min(wait, max(now, c.lookAt).Add(c.link.Delay/2).Sub(now)), false
}

// Waited tells the reader how long its last packet had waited, as a real socket does.
func (c *conn) Waited(time.Duration) time.Duration { return c.waited }

// lateness is how long a packet waited for the machine. A pause is not the machine's doing.
func (c *conn) lateness(due, now mono.Time) time.Duration {
	if c.history.Load().Under(c.Node, scenario.Pause, due) {
		return 0
	}
	return max(0, now.Sub(due))
}

// admit takes a packet through the node's NAT and downlink, and moves its time on.
func (c *conn) admit(p *parcel, now mono.Time) bool {
	c.move(now)
	if c.app.muted(now) || p.to.Addr() != c.addr || !c.nat.In(p.at, p.from, p.to.Port()) {
		return false
	}
	p.at, p.passed = c.link.Receive(p.at, p.size)
	return p.passed
}

// Close implements skein.Conn.
func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil
	}
	c.closed = true
	return c.socket.Close()
}
