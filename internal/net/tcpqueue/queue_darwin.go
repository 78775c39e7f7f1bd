package tcpqueue

import "golang.org/x/sys/unix"

func queued(fd uintptr) (int, error) {
	return unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NWRITE)
}
