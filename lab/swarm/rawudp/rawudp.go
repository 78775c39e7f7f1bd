//go:build unix

// Package rawudp is a UDP socket that wakes its process only when asked to.
//
// The lab holds each packet back until its delay is over. With a [net.UDPConn], the process would wake
// once when the packet comes and once more when it is due, and waking is most of what a packet costs.
package rawudp

import (
	"errors"
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// bufferSize is what a node asks of the kernel for a socket of its own, in bytes.
const bufferSize = 4 << 20

// Listen returns an IPv4 socket that Go's poller does not watch, and its port.
func Listen(addr netip.AddrPort) (*os.File, uint16, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return nil, 0, err
	}
	unix.CloseOnExec(fd)
	socket := os.NewFile(uintptr(fd), "socket")
	err = errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, bufferSize),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1),
		unix.Bind(fd, &unix.SockaddrInet4{Addr: addr.Addr().As4(), Port: int(addr.Port())}))
	bound, nameErr := unix.Getsockname(fd)
	if err := errors.Join(err, nameErr); err != nil {
		return nil, 0, errors.Join(err, socket.Close())
	}
	return socket, uint16(bound.(*unix.SockaddrInet4).Port), nil
}

// Socket uses a socket from [Listen]. Send and Receive never block.
type Socket struct {
	fd      int
	control [64]byte // room for a timestamp
	waiter
}

// Use returns a Socket whose Close leaves socket open.
func Use(socket *os.File) (*Socket, error) {
	s := &Socket{fd: int(socket.Fd())}
	return s, s.open()
}

// Receive reads a packet that has come, if there is one, and says when it came.
func (s *Socket) Receive(into []byte) (n int, came time.Time, ok bool) {
	n, err := s.receive(into)
	if err != nil {
		return 0, time.Time{}, false
	}
	stamp := (*unix.Timeval)(unsafe.Pointer(&s.control[unix.CmsgLen(0)]))
	return n, time.Unix(stamp.Unix()), true
}
