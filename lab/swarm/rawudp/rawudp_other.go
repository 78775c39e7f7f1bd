//go:build unix && !linux

package rawudp

import (
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// glance is how often a listening Wait returns. CPU figures are meant to be taken on Linux.
const glance = 2 * time.Millisecond

type waiter struct{ closed atomic.Bool }

func (*Socket) open() error { return nil }

// Wait returns after the given time or sooner. It fails after Close.
func (s *Socket) Wait(longest time.Duration, _ bool) error {
	time.Sleep(min(longest, glance))
	if s.closed.Load() {
		return os.ErrClosed
	}
	return nil
}

// Close ends a Wait.
func (s *Socket) Close() error {
	s.closed.Store(true)
	return nil
}

// Send sends one packet.
func (s *Socket) Send(data []byte, to netip.AddrPort) error {
	return unix.Sendto(s.fd, data, unix.MSG_DONTWAIT, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())})
}

func (s *Socket) receive(into []byte) (int, error) {
	n, _, _, _, err := unix.Recvmsg(s.fd, into, s.control[:], unix.MSG_DONTWAIT)
	return n, err
}
