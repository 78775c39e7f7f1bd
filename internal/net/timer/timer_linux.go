package timer

import (
	"math"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// longest fits the seconds of a 32-bit system.
const longest = math.MaxInt32 * time.Second

// Timer rings once for each time that it is set. Calls to Set must not overlap.
type Timer struct {
	file *os.File
	raw  syscall.RawConn
	when unix.ItimerSpec
	set  func(fd uintptr) // made once, so that Set allocates nothing
}

// New returns a timer that is not set. It counts the time for which the machine sleeps, so it rings on resuming.
func New() (*Timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &Timer{file: os.NewFile(uintptr(fd), "timer")}
	t.set = func(fd uintptr) { // fails only on bad arguments
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&t.when)), 0, 0, 0)
	}
	t.raw, _ = t.file.SyscallConn() // fails only for a nil file
	return t, nil
}

// Set makes the timer ring after d, instead of at any time set before.
func (t *Timer) Set(d time.Duration) {
	t.when.Value = unix.NsecToTimespec(int64(max(1, min(d, longest)))) // 0 would stop it
	_ = t.raw.Control(t.set)                                           // fails only after Close
}

// Wait returns true when the timer rings, and false once it is closed.
func (t *Timer) Wait() bool { return t.raw.Read(rung) == nil }

func rung(fd uintptr) bool {
	var count uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
	return errno != unix.EAGAIN
}

// Close ends a Wait. Call it once.
func (t *Timer) Close() { _ = t.file.Close() }
