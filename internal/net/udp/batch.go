package udp

import (
	"net/netip"
	"sync"
	"time"
)

// longestDatagram is the most that a Port reads. It exceeds Skein's largest packet, with room for a test rig's own header.
const longestDatagram = 2048

// Datagram is a packet with its remote address.
type Datagram struct {
	Addr netip.AddrPort
	Data []byte
}

// Batch holds copies of packets that are to be sent together. The zero value is empty.
type Batch struct {
	// data has the packets back to back, which is the form in which the kernel takes a run of them.
	data    []byte
	packets []span
}

type span struct {
	to         netip.AddrPort
	start, end int
}

// Add copies a packet to the end.
func (b *Batch) Add(to netip.AddrPort, packet []byte) {
	b.packets = append(b.packets, span{to, len(b.data), len(b.data) + len(packet)})
	b.data = append(b.data, packet...)
}

// Len returns the number of packets.
func (b *Batch) Len() int { return len(b.packets) }

// At returns one of them, which is valid until the next Reset.
func (b *Batch) At(i int) Datagram {
	p := b.packets[i]
	return Datagram{p.to, b.data[p.start:p.end]}
}

// Reset empties the batch, and keeps its memory.
func (b *Batch) Reset() { b.data, b.packets = b.data[:0], b.packets[:0] }

// Port is one of the sockets on which a server listens. One goroutine may read, one may poll, and any may write.
type Port interface {
	// ReadBatch waits for packets, which are valid until the next call. It also returns how long the last of them had
	// waited to be read, as far as it knows that.
	ReadBatch() (_ []Datagram, waited time.Duration, err error)
	// PollBatch returns the packets that wait, if the port can tell, without waiting for any. It is for a second goroutine.
	PollBatch() (_ []Datagram, waited time.Duration)
	// WriteBatch sends packets without waiting for room, and returns how many the system has refused.
	WriteBatch(*Batch) (failed int)
}

// PacketConn has the two methods of a [net.UDPConn] that OneByOne needs.
type PacketConn interface {
	ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort([]byte, netip.AddrPort) (int, error)
}

// OneByOne makes a Port of a socket that takes one packet at a time.
func OneByOne(conn PacketConn) Port { return &plainPort{conn: conn} }

type plainPort struct {
	conn PacketConn
	// buffer holds any datagram, since Windows fails the read of one that does not fit.
	buffer  [1 << 16]byte
	read    []Datagram
	writing sync.Mutex
}

func (p *plainPort) ReadBatch() ([]Datagram, time.Duration, error) {
	size, from, err := p.conn.ReadFromUDPAddrPort(p.buffer[:])
	if err != nil || size > longestDatagram {
		return nil, 0, err
	}
	p.read = append(p.read[:0], Datagram{netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), p.buffer[:size:size]})
	if timed, ok := p.conn.(interface {
		Waited(period time.Duration) time.Duration
	}); ok {
		return p.read, timed.Waited(time.Minute), nil
	}
	return p.read, 0, nil
}

func (*plainPort) PollBatch() ([]Datagram, time.Duration) { return nil, 0 }

func (p *plainPort) WriteBatch(b *Batch) (failed int) {
	p.writing.Lock()
	defer p.writing.Unlock()
	return writeEach(p.conn, b, 0, b.Len())
}

func writeEach(conn PacketConn, b *Batch, first, end int) (failed int) {
	for i := first; i < end; i++ {
		if _, err := conn.WriteToUDPAddrPort(b.At(i).Data, b.At(i).Addr); err != nil {
			failed++
		}
	}
	return failed
}
