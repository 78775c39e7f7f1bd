package disk

import (
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

var expWrite, expSync = os.Getenv("XW"), os.Getenv("XS")

//go:linkname entersyscall runtime.entersyscall
func entersyscall()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

type thread struct {
	ask, answer  uintptr
	file         *os.File
	raw          syscall.RawConn
	args         [5]uintptr
	r            uintptr
	errno        syscall.Errno
	one, in, out uint64
}

var threads = sync.OnceValue(func() chan *thread {
	c := make(chan *thread, 3)
	for range 3 {
		ask, _ := unix.Eventfd(0, unix.EFD_CLOEXEC)
		answer, _ := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
		t := &thread{ask: uintptr(ask), answer: uintptr(answer), file: os.NewFile(uintptr(answer), "x"), one: 1}
		t.raw, _ = t.file.SyscallConn()
		go t.serve()
		c <- t
	}
	return c
})

//go:nosplit
//go:norace
func (t *thread) serve() {
	entersyscall()
	for t.one == 1 {
		if _, _, e := syscall.RawSyscall6(syscall.SYS_READ, t.ask, uintptr(unsafe.Pointer(&t.in)), 8, 0, 0, 0); e != 0 {
			continue
		}
		t.r, _, t.errno = syscall.RawSyscall6(t.args[0], t.args[1], t.args[2], t.args[3], t.args[4], 0, 0)
		syscall.RawSyscall6(syscall.SYS_WRITE, t.answer, uintptr(unsafe.Pointer(&t.one)), 8, 0, 0, 0)
	}
	exitsyscall()
}

//go:uintptrescapes
func call(mode string, trap, a, b, c, d uintptr) (int, error) {
	var r uintptr
	var e syscall.Errno
	switch mode {
	case "raw":
		r, _, e = syscall.RawSyscall6(trap, a, b, c, d, 0, 0)
	case "thread":
		t := <-threads()
		t.args = [5]uintptr{trap, a, b, c, d}
		asked := false
		t.raw.Read(func(fd uintptr) bool {
			if !asked {
				asked = true
				syscall.RawSyscall6(syscall.SYS_WRITE, t.ask, uintptr(unsafe.Pointer(&t.one)), 8, 0, 0, 0)
				return false
			}
			_, _, e := syscall.RawSyscall6(syscall.SYS_READ, fd, uintptr(unsafe.Pointer(&t.out)), 8, 0, 0, 0)
			return e == 0
		})
		r, e = t.r, t.errno
		threads() <- t
	default:
		r, _, e = syscall.Syscall6(trap, a, b, c, d, 0, 0)
	}
	if e != 0 {
		return 0, e
	}
	return int(r), nil
}

func expPwrite(f *os.File, data []byte, off int64) (int, error) {
	return call(expWrite, syscall.SYS_PWRITE64, f.Fd(), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), uintptr(off))
}

func expFsync(f *os.File) error {
	_, err := call(expSync, syscall.SYS_FSYNC, f.Fd(), 0, 0, 0)
	p, _ := syscall.BytePtrFromString(f.Name())
	var st syscall.Stat_t
	mode := expSync
	if mode == "thread" {
		mode = "raw"
	}
	call(mode, syscall.SYS_STAT, uintptr(unsafe.Pointer(p)), uintptr(unsafe.Pointer(&st)), 0, 0)
	return err
}
