package swarm

import (
	"container/heap"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"kestrel.example/skein/internal/mono"
	"kestrel.example/skein/lab/impair"
	"kestrel.example/skein/lab/scenario"
)

// A packet is sent at once, behind a header that says how long it is still on its way:
//
//	from[6] | to[6] | sent[8] | microseconds on the sender's side[4]
//
// The receiver holds it until then. So there is one queue, and a packet outlives its sender.
const headerSize = 24

const (
	// maxParcels bounds the packets held for a node, as a socket's buffer does.
	maxParcels = 2048
	// maxParcelsFrozen is about what the kernel's default buffer holds for a stopped process.
	maxParcelsFrozen = 128
	// timerGrain is how late a Go timer may fire. A shorter wait on the downlink is not worth another.
	timerGrain = time.Millisecond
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
	udp   *net.UDPConn
	alarm *time.Timer // rings when the first parcel is due, and on Close

	mu     sync.Mutex
	link   *impair.Link
	nat    *impair.NAT
	addr   netip.Addr
	queue  parcels
	closed bool
}

func newConn(w *world, udp *net.UDPConn) *conn {
	c := &conn{world: w, udp: udp, alarm: time.NewTimer(0), link: impair.NewLink(w.Link, uint64(w.Seed)<<32^uint64(w.Node))}
	go c.collect(w.now())
	return c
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
		c.addr, c.nat = addr, impair.NewNAT(c.link.NAT, madeUpPort)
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
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return 0, net.ErrClosed
	}
	now := c.now()
	c.move(now)
	c.meter.Sent(now, len(data)+impair.HeaderBytes)
	to = netip.AddrPortFrom(to.Addr().Unmap(), to.Port())
	from := netip.AddrPortFrom(c.addr, c.nat.Out(now, to))
	at, copies := c.link.Send(now, len(data))
	target, known := nodeAt(to.Addr(), c.Nodes)
	if !known || !c.history.Load().Passes(c.Node, target, now) {
		return len(data), nil
	}
	p := spareParcels.Get().(*parcel)
	defer spareParcels.Put(p)
	for _, at := range at[:copies] {
		packet := binary.BigEndian.AppendUint64(appendAddr(appendAddr(p.bytes[:0], from), to), uint64(now))
		packet = binary.BigEndian.AppendUint32(packet, uint32(at.Sub(now)/time.Microsecond))
		if _, err := c.udp.WriteToUDPAddrPort(append(packet, data...), c.Directory.socket(target)); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func appendAddr(b []byte, addr netip.AddrPort) []byte {
	ip := addr.Addr().As4()
	return binary.BigEndian.AppendUint16(append(b, ip[:]...), addr.Port())
}

func addrIn(b []byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(b)), binary.BigEndian.Uint16(b[4:]))
}

// collect moves packets from the real socket to the queue until Close.
func (c *conn) collect(opened mono.Time) {
	p := spareParcels.Get().(*parcel)
	for {
		n, err := c.udp.Read(p.bytes[:])
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || n < headerSize {
			continue
		}
		p.from, p.to, p.size, p.passed = addrIn(p.bytes[:]), addrIn(p.bytes[6:]), n-headerSize, false
		sender, known := nodeAt(p.from.Addr(), c.Nodes)
		now, sent := c.now(), mono.Time(binary.BigEndian.Uint64(p.bytes[12:]))
		way := time.Duration(binary.BigEndian.Uint32(p.bytes[20:]))*time.Microsecond + c.link.Delay
		if !known || sent.Add(way) < opened { // the socket outlives a kill, but what came meanwhile must not
			continue
		}
		if c.Directory.machine(sender) != c.Directory.machine(c.Node) {
			sent = now // two machines' clocks differ, and the real way between them counts on top
		}
		if p.at = sent.Add(way); c.hold(p, now) {
			p = spareParcels.Get().(*parcel)
		}
	}
}

func (c *conn) hold(p *parcel, now mono.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || len(c.queue) >= maxParcels || (c.gate.shut.Load() && len(c.queue) >= maxParcelsFrozen) {
		return false
	}
	if heap.Push(&c.queue, p); c.queue[0] == p {
		c.alarm.Reset(p.at.Sub(now))
	}
	return true
}

// ReadFromUDPAddrPort implements skein.Conn.
func (c *conn) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	for {
		c.gate.pass()
		p, err := c.arrived()
		if err != nil {
			return 0, netip.AddrPort{}, err
		}
		if p != nil {
			n, from := copy(into, p.bytes[headerSize:][:p.size]), p.from
			spareParcels.Put(p)
			return n, from, nil
		}
		<-c.alarm.C
	}
}

// arrived returns a packet that has got through, or sets the alarm for the next that may.
func (c *conn) arrived() (*parcel, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil, net.ErrClosed
	}
	now := c.now()
	for len(c.queue) > 0 && c.queue[0].at <= now {
		p := heap.Pop(&c.queue).(*parcel)
		switch {
		case !p.passed && !c.admit(p, now):
			spareParcels.Put(p)
		case p.at > now.Add(timerGrain):
			heap.Push(&c.queue, p)
		default:
			c.meter.Received(p.at, p.size+impair.HeaderBytes, c.lateness(p.at, now))
			return p, nil
		}
	}
	if len(c.queue) > 0 {
		c.alarm.Reset(c.queue[0].at.Sub(now))
	}
	return nil, nil
}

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
	if p.to.Addr() != c.addr || !c.nat.In(p.at, p.from, p.to.Port()) {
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
	c.alarm.Reset(0)
	return c.udp.Close()
}
