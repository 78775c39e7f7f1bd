//go:build linux && (amd64 || arm64)

package udp

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"strconv"
	"syscall"
	"unsafe"
)

// port is one socket of the system's. Package net tells the Go runtime of each system call, in case it blocks, and
// in an idle process that wakes the monitor thread. Calls on a non-blocking socket cannot block, so these go unannounced.
type port struct {
	*net.UDPConn
	raw     syscall.RawConn
	in, out call
	control [controlSize]byte
	// streak counts the packets that were read since the socket was last empty.
	streak int
}

// After flood packets in a row the monitor is woken, since only it can make the reader give way to other goroutines.
const flood = 64

// call holds the arguments and results of one direction's system call, so that a packet allocates nothing.
type call struct {
	try    func(fd uintptr) (done bool)
	header syscall.Msghdr
	data   syscall.Iovec
	addr   syscall.RawSockaddrInet6 // room for either family
	size   uintptr
	errno  syscall.Errno
}

func newPort(conn *net.UDPConn) *port {
	p := &port{UDPConn: conn}
	p.raw, _ = conn.SyscallConn() // fails only for a nil conn
	p.in.try = func(fd uintptr) bool {
		if p.streak++; p.streak%flood == 0 {
			_, _, _ = syscall.Syscall(syscall.SYS_GETPID, 0, 0, 0) // this one is announced
		}
		if p.in.run(syscall.SYS_RECVMSG, fd) == syscall.EAGAIN {
			p.streak = 0
		}
		return p.streak > 0
	}
	p.out.try = func(fd uintptr) bool { // never waits for room: to the caller a full buffer is a lost packet
		_ = p.out.run(syscall.SYS_SENDMSG, fd)
		return true
	}
	return p
}

func (c *call) prepare(data, control []byte) {
	c.data = syscall.Iovec{Base: unsafe.SliceData(data), Len: uint64(len(data))}
	c.header = syscall.Msghdr{
		Name: (*byte)(unsafe.Pointer(&c.addr)), Namelen: uint32(unsafe.Sizeof(c.addr)),
		Iov: &c.data, Iovlen: 1, Control: unsafe.SliceData(control), Controllen: uint64(len(control)),
	}
}

func (c *call) run(trap, fd uintptr) syscall.Errno {
	c.size, _, c.errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&c.header)), syscall.MSG_DONTWAIT|syscall.MSG_NOSIGNAL)
	return c.errno
}

func portBytes(addr *syscall.RawSockaddrInet6) []byte {
	return (*[2]byte)(unsafe.Pointer(&addr.Port))[:]
}

func ip4Bytes(addr *syscall.RawSockaddrInet6) *[4]byte {
	return &(*syscall.RawSockaddrInet4)(unsafe.Pointer(addr)).Addr
}

// addrOf reads the kernel's form of an address of either family.
func addrOf(addr *syscall.RawSockaddrInet6) netip.AddrPort {
	ip := netip.AddrFrom16(addr.Addr)
	if addr.Family == syscall.AF_INET {
		ip = netip.AddrFrom4(*ip4Bytes(addr))
	} else if addr.Scope_id != 0 {
		ip = ip.WithZone(strconv.FormatUint(uint64(addr.Scope_id), 10))
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(portBytes(addr)))
}

// sockaddrOf is the reverse of addrOf.
func sockaddrOf(to netip.AddrPort) syscall.RawSockaddrInet6 {
	ip := to.Addr()
	addr := syscall.RawSockaddrInet6{Family: syscall.AF_INET6, Addr: ip.As16(), Scope_id: zoneIndex(ip)}
	if ip.Is4() { // Linux takes an IPv4 address on a dual-stack socket too
		addr = syscall.RawSockaddrInet6{Family: syscall.AF_INET}
		*ip4Bytes(&addr) = ip.As4()
	}
	binary.BigEndian.PutUint16(portBytes(&addr), to.Port())
	return addr
}

func (p *port) read(into []byte) (size int, from netip.AddrPort, control []byte, err error) {
	in := &p.in
	in.prepare(into, p.control[:])
	if err := p.raw.Read(in.try); err != nil {
		return 0, from, nil, err
	}
	if in.errno != 0 {
		return 0, from, nil, os.NewSyscallError("recvmsg", in.errno)
	}
	return int(in.size), addrOf(&in.addr), p.control[:in.header.Controllen], nil
}

func (p *port) write(data []byte, to netip.AddrPort, control []byte) error {
	if !to.Addr().IsValid() {
		return syscall.EDESTADDRREQ
	}
	out := &p.out
	out.prepare(data, control)
	out.addr = sockaddrOf(to)
	if err := p.raw.Write(out.try); err != nil {
		return err
	}
	if out.errno != 0 {
		return os.NewSyscallError("sendmsg", out.errno)
	}
	return nil
}
