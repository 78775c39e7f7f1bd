//go:build amd64 || arm64

package udp

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"syscall"
	"unsafe"
)

// Conn is a UDP socket whose packets do not wake the runtime's monitor thread.
type Conn struct {
	*net.UDPConn
	raw     syscall.RawConn
	in, out call
}

// call holds the arguments and results of one direction's system call, so that a packet allocates nothing.
type call struct {
	sync.Mutex
	try   func(fd uintptr) (done bool)
	data  []byte
	addr  syscall.RawSockaddrInet6 // room for either family
	size  uintptr
	errno syscall.Errno
}

// Wrap takes over conn, which must not be connected.
func Wrap(conn *net.UDPConn) *Conn {
	c := &Conn{UDPConn: conn}
	c.raw, _ = conn.SyscallConn() // fails only for a nil conn
	c.in.try, c.out.try = c.in.receive, c.out.send
	return c
}

func (c *call) receive(fd uintptr) bool {
	addrSize := uint32(unsafe.Sizeof(c.addr))
	c.size, _, c.errno = syscall.RawSyscall6(syscall.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(unsafe.SliceData(c.data))),
		uintptr(len(c.data)), syscall.MSG_DONTWAIT, uintptr(unsafe.Pointer(&c.addr)), uintptr(unsafe.Pointer(&addrSize)))
	return c.errno != syscall.EAGAIN
}

// send never waits for room: to the caller a full buffer is a lost packet.
func (c *call) send(fd uintptr) bool {
	c.size, _, c.errno = syscall.RawSyscall6(syscall.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(c.data))),
		uintptr(len(c.data)), syscall.MSG_DONTWAIT, uintptr(unsafe.Pointer(&c.addr)), unsafe.Sizeof(c.addr))
	return true
}

func (c *call) port() []byte { return (*[2]byte)(unsafe.Pointer(&c.addr.Port))[:] }

func (c *call) addr4() *[4]byte { return &(*syscall.RawSockaddrInet4)(unsafe.Pointer(&c.addr)).Addr }

// ReadFromUDPAddrPort is that of [net.UDPConn].
func (c *Conn) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	in := &c.in
	in.Lock()
	defer in.Unlock()
	in.data = into
	if err := c.raw.Read(in.try); err != nil {
		return 0, netip.AddrPort{}, err
	}
	if in.errno != 0 {
		return 0, netip.AddrPort{}, os.NewSyscallError("recvfrom", in.errno)
	}
	ip := netip.AddrFrom16(in.addr.Addr)
	if in.addr.Family == syscall.AF_INET {
		ip = netip.AddrFrom4(*in.addr4())
	} else if in.addr.Scope_id != 0 {
		ip = ip.WithZone(strconv.FormatUint(uint64(in.addr.Scope_id), 10))
	}
	return int(in.size), netip.AddrPortFrom(ip, binary.BigEndian.Uint16(in.port())), nil
}

// WriteToUDPAddrPort is that of [net.UDPConn], but fails instead of waiting when the buffer is full.
func (c *Conn) WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error) {
	ip := to.Addr().Unmap()
	if !ip.IsValid() || ip.Zone() != "" {
		return c.UDPConn.WriteToUDPAddrPort(data, to)
	}
	out := &c.out
	out.Lock()
	defer out.Unlock()
	out.data, out.addr = data, syscall.RawSockaddrInet6{Family: syscall.AF_INET6, Addr: ip.As16()}
	if ip.Is4() { // Linux takes an IPv4 address on a dual-stack socket too
		out.addr = syscall.RawSockaddrInet6{Family: syscall.AF_INET}
		*out.addr4() = ip.As4()
	}
	binary.BigEndian.PutUint16(out.port(), to.Port())
	if err := c.raw.Write(out.try); err != nil {
		return 0, err
	}
	if out.errno != 0 {
		return 0, os.NewSyscallError("sendto", out.errno)
	}
	return int(out.size), nil
}
