package tcpqueue

import "golang.org/x/sys/unix"

func queued(fd uintptr) (int, error) { return unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }
