//go:build !android

package folder

import (
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// birthFile is empty. Only the node makes it, and never again, so nothing but a copy changes its time of birth.
const birthFile = "birth"

// Birth returns when the node's folder in dir was made or copied, in Unix nanoseconds, or 0 if the system does not say.
// No program can set that time, and a change of owner or a move within the volume keeps it.
func Birth(dir string) int64 {
	name := filepath.Join(dir, birthFile)
	if openAndSync(name, unix.O_CREAT|unix.O_EXCL) { // or a power loss would pass for a copy
		openAndSync(dir, unix.O_DIRECTORY)
	}
	var file unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, name, 0, unix.STATX_BTIME, &file); err != nil || file.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(file.Btime.Sec, int64(file.Btime.Nsec)).UnixNano()
}

func openAndSync(name string, flags int) bool {
	fd, err := unix.Open(name, flags|unix.O_RDONLY|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	return unix.Fsync(fd) == nil
}
