package rawudp

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// No call here blocks, so all are made without telling the scheduler, which would wake its monitor thread.

// waiter is an epoll set of a timer and the socket. Go's poller watches only the set.
type waiter struct {
	set, timer     *os.File
	poll           syscall.RawConn
	setFD, timerFD int
	listening      bool
	// The rest belongs to the Wait under way.
	longest        time.Duration
	listen, waited bool
	waitOnce       func(uintptr) bool
}

func (s *Socket) open() error {
	set, setErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	err := errors.Join(setErr, timerErr, unix.SetNonblock(set, true),
		unix.EpollCtl(set, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.EpollCtl(set, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{}))
	if err != nil {
		return err
	}
	s.setFD, s.timerFD, s.set, s.timer = set, timer, os.NewFile(uintptr(set), "epoll"), os.NewFile(uintptr(timer), "timer")
	s.waitOnce = s.arm
	s.poll, err = s.set.SyscallConn()
	return err
}

// Wait returns after the given time, or sooner if listen is set and a packet has come, or for no
// reason. It fails after Close.
func (s *Socket) Wait(longest time.Duration, listen bool) error {
	s.longest, s.listen, s.waited = longest, listen, false
	return s.poll.Read(s.waitOnce)
}

// arm runs after the poller has forgotten earlier events, so none that follows is missed.
func (s *Socket) arm(uintptr) (done bool) {
	if s.waited {
		return true
	}
	s.waited = true
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, int64(s.longest)))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(s.timerFD), 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
	if s.listen || s.listening {
		var event unix.EpollEvent
		if s.listening = s.listen; s.listen {
			event.Events = unix.EPOLLIN
		}
		_ = unix.EpollCtl(s.setFD, unix.EPOLL_CTL_MOD, s.fd, &event) // like the timer, it fails only on bad arguments
	}
	return false
}

// Close ends a Wait. Closing the set waits for a running arm, so the timer outlasts that.
func (s *Socket) Close() error { return errors.Join(s.set.Close(), s.timer.Close()) }

// Send sends one packet.
func (s *Socket) Send(data []byte, to netip.AddrPort) error {
	addr := unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: to.Addr().As4()}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&addr.Port))[:], to.Port())
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)),
		unix.MSG_DONTWAIT, uintptr(unsafe.Pointer(&addr)), unix.SizeofSockaddrInet4)
	if errno != 0 {
		return errno
	}
	return nil
}

func (s *Socket) receive(into []byte) (int, error) {
	part := unix.Iovec{Base: &into[0]}
	part.SetLen(len(into))
	header := unix.Msghdr{Iov: &part, Iovlen: 1, Control: &s.control[0]}
	header.SetControllen(len(s.control))
	n, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&header)), unix.MSG_DONTWAIT)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
