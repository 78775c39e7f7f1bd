//go:build linux && (amd64 || arm64)

package udp

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// batchSize is how many messages one system call takes.
	batchSize = 64
	// A run of equal packets to one address is one message, which the kernel or the network card cuts up (UDP GSO). That costs a
	// fifth as much for each packet. A run of under shortestRun is sent singly: it is usually a packet and its spare copies, which a
	// queue on the way must not drop together. The kernel takes up to 64 packets, and 64 KiB.
	shortestRun, longestRun, runBytes = 4, 48, 60_000
)

// Split returns the socket as count ports, which share its address (SO_REUSEPORT). The kernel gives all packets from one
// remote address to the same port. A socket that came from [Wrap] stays one port, since its maker may have set options on it.
// Afterwards only the ports may read, and Close closes them all.
//
// The socket was bound without SO_REUSEPORT, so a second server on the same address fails to start. It is replaced here,
// since the option must precede the bind: Linux does not insist on that, but gVisor does.
func (s *Socket) Split(count int) ([]Port, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	exclusive := s.port.Load()
	if !s.owned {
		return []Port{newBatchPort(s, exclusive.UDPConn)}, nil
	}
	s.owned = false // a replacement would not share the address
	// The option is set all the same, since a child process that is just starting may hold the socket open for a moment.
	if err := errors.Join(sharePort(exclusive.raw), exclusive.Close()); err != nil {
		return nil, err
	}
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error { return sharePort(raw) }}
	ports := make([]Port, count)
	for i := range ports {
		bound, err := config.ListenPacket(context.Background(), "udp", s.local.String())
		if err != nil {
			return nil, err
		}
		conn := bound.(*net.UDPConn)
		s.tune(conn)
		s.further, ports[i] = append(s.further, conn), newBatchPort(s, conn)
	}
	s.port.Store(newPort(s.further[0]))
	return ports, nil
}

func sharePort(raw syscall.RawConn) error {
	var refusal error
	err := raw.Control(func(fd uintptr) { refusal = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	return errors.Join(err, os.NewSyscallError("setsockopt SO_REUSEPORT", refusal))
}

// batchPort reads with recvmmsg and writes with sendmmsg. What its socket has learnt of source addresses holds for all the ports.
type batchPort struct {
	socket *Socket
	conn   *net.UDPConn
	raw    syscall.RawConn

	reading, polling inbound

	writing sync.Mutex // guards all below
	out     messages
	// firsts holds the index in the batch of each message's first packet, and then that of the next packet.
	firsts [batchSize + 1]int
	// singly is true once the system has refused a run whose packets it then took one by one.
	singly bool
}

// inbound holds the arguments and results of one goroutine's reads.
type inbound struct {
	messages
	buffers   [batchSize][longestDatagram]byte
	count     uintptr
	errno     syscall.Errno
	datagrams []Datagram
}

func (in *inbound) try(fd uintptr) (done bool) {
	in.count, _, in.errno = syscall.Syscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&in.headers)), batchSize, unix.MSG_DONTWAIT, 0, 0)
	return in.errno != syscall.EAGAIN
}

// messages holds the arguments of one direction's system call.
type messages struct {
	headers  [batchSize]mmsghdr
	data     [batchSize]unix.Iovec
	addrs    [batchSize]syscall.RawSockaddrInet6
	controls [batchSize][controlSize]byte
}

type mmsghdr struct {
	unix.Msghdr
	size uint32
	_    uint32
}

func (m *messages) set(i int, data []byte, controlLen int) {
	m.data[i] = unix.Iovec{Base: unsafe.SliceData(data), Len: uint64(len(data))}
	m.headers[i].Msghdr = unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&m.addrs[i])), Namelen: unix.SizeofSockaddrInet6,
		Iov: &m.data[i], Iovlen: 1, Control: &m.controls[i][0], Controllen: uint64(controlLen),
	}
}

func newBatchPort(s *Socket, conn *net.UDPConn) *batchPort {
	p := &batchPort{socket: s, conn: conn}
	p.raw, _ = conn.SyscallConn() // fails only for a nil conn
	for i := range batchSize {
		p.reading.set(i, p.reading.buffers[i][:], controlSize)
		p.polling.set(i, p.polling.buffers[i][:], controlSize)
	}
	return p
}

func (p *batchPort) ReadBatch() ([]Datagram, time.Duration, error) {
	if err := p.raw.Read(p.reading.try); err != nil {
		return nil, 0, err
	} else if p.reading.errno != 0 {
		return nil, 0, os.NewSyscallError("recvmmsg", p.reading.errno)
	}
	datagrams, waited := p.unpack(&p.reading)
	return datagrams, waited, nil
}

// PollBatch leaves errors to the reader.
func (p *batchPort) PollBatch() ([]Datagram, time.Duration) {
	if err := p.raw.Control(func(fd uintptr) { p.polling.try(fd) }); err != nil || p.polling.errno != 0 {
		return nil, 0
	}
	return p.unpack(&p.polling)
}

func (p *batchPort) unpack(in *inbound) (_ []Datagram, waited time.Duration) {
	if in.count == batchSize { // otherwise the queue is now empty
		waited = waitedOn(p.conn, time.Minute)
	}
	in.datagrams = in.datagrams[:0]
	p.socket.mu.Lock()
	defer p.socket.mu.Unlock()
	for i := range int(in.count) {
		if h := &in.headers[i]; h.Flags&unix.MSG_TRUNC == 0 {
			from := p.socket.arrived(addrOf(&in.addrs[i]), in.controls[i][:h.Controllen])
			in.datagrams = append(in.datagrams, Datagram{from, in.buffers[i][:h.size]})
		}
		in.set(i, in.buffers[i][:], controlSize)
	}
	return in.datagrams, waited
}

func (p *batchPort) WriteBatch(b *Batch) (failed int) {
	p.writing.Lock()
	defer p.writing.Unlock()
	for next := 0; next < b.Len(); {
		count := p.fill(b, next)
		for sent := 0; sent < count; {
			some, err := p.send(sent, count)
			if sent += some; err != nil {
				failed += p.retry(b, sent, err)
				sent++
			}
		}
		next = p.firsts[count]
	}
	return failed
}

// fill prepares the messages for the batch's packets from an index on, and returns their number.
func (p *batchPort) fill(b *Batch, next int) (count int) {
	s := p.socket
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; count < batchSize && next < b.Len(); count++ {
		first, run := b.packets[next], p.runLength(b, next)
		to := netip.AddrPortFrom(first.to.Addr().Unmap(), first.to.Port())
		control := p.out.controls[count][:0]
		if s.local.(*net.UDPAddr).IP.IsUnspecified() {
			control = append(control, s.sources.control(to)...)
		}
		if run > 1 {
			control = appendSegmentSize(control, first.end-first.start)
		}
		p.out.set(count, b.data[first.start:b.packets[next+run-1].end], len(control))
		if p.out.addrs[count] = sockaddrOf(to); !to.IsValid() {
			p.out.headers[count].Name = nil // so that the kernel refuses it
		}
		p.firsts[count], next = next, next+run
	}
	p.firsts[count] = next
	return count
}

// runLength returns how many packets from an index on go as one message. Only the last may be shorter than the first.
func (p *batchPort) runLength(b *Batch, from int) int {
	first, run := b.packets[from], 1
	size := first.end - first.start
	for _, next := range b.packets[from+1 : min(from+longestRun, b.Len())] {
		if next.to != first.to || next.start-first.start != run*size || next.end-next.start > size || next.end == next.start || next.end-first.start > runBytes {
			break
		}
		run++
	}
	if run < shortestRun || p.singly {
		return 1
	}
	return run
}

func appendSegmentSize(control []byte, size int) []byte {
	control = binary.NativeEndian.AppendUint64(control, uint64(unix.CmsgLen(2)))
	control = binary.NativeEndian.AppendUint32(control, unix.IPPROTO_UDP)
	control = binary.NativeEndian.AppendUint32(control, unix.UDP_SEGMENT)
	return append(binary.NativeEndian.AppendUint16(control, uint16(size)), make([]byte, unix.CmsgSpace(2)-unix.CmsgLen(2))...)
}

// send returns how many of the messages between two indexes have left, or why the first has not.
func (p *batchPort) send(first, end int) (sent int, err error) {
	var count uintptr
	var errno syscall.Errno
	err = p.raw.Write(func(fd uintptr) bool {
		count, _, errno = syscall.RawSyscall6(unix.SYS_SENDMMSG, fd, uintptr(unsafe.Pointer(&p.out.headers[first])), uintptr(end-first), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
		return true
	})
	if err != nil {
		return 0, err
	} else if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// retry gives the packets of a message that has failed to the socket's own write, which knows NAT64 and lost addresses.
func (p *batchPort) retry(b *Batch, message int, cause error) (failed int) {
	first, end := p.firsts[message], p.firsts[message+1]
	if errors.Is(cause, syscall.EAGAIN) {
		return end - first
	}
	failed = writeEach(p.socket, b, first, end)
	p.singly = p.singly || end-first > 1 && failed == 0 && errors.Is(cause, syscall.EIO) // the card cannot compute checksums
	return failed
}
