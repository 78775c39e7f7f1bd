//go:build !android

package folder

import (
	"cmp"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// Only the node makes birthFile, and never again, so nothing but a copy changes its time of birth. Its text ends with
// the time of birth that the key file had then.
const (
	birthFile = "birth"
	birthText = "Skein tells a copy of this folder by when this file was made. Leave it as it is.\n"
)

// Birth returns when the node's folder in dir was made or copied, in Unix nanoseconds, or 0 if the system does not say.
// No program can set that time, and a change of owner or a move within the volume keeps it.
func Birth(dir string) int64 {
	name := filepath.Join(dir, birthFile)
	if fd, err := unix.Open(name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600); err == nil {
		_, _ = unix.Write(fd, strconv.AppendInt([]byte(birthText), birthOf(filepath.Join(dir, keyFile)), 10))
		syncAndClose(fd)
		if fd, err = unix.Open(dir, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			syncAndClose(fd)
		}
	}
	return birthOf(name)
}

// KeyBirth returns the Birth of format 4, which dated the key file. The upgrade replaces that file, and a crash may
// come before every channel has seen the date. So the first call stores it, and must precede [RenewKey].
func KeyBirth(dir string) int64 {
	present := birthOf(filepath.Join(dir, keyFile))
	if present == 0 || Birth(dir) == 0 {
		return present
	}
	var buffer [len(birthText) + 20]byte
	fd, err := unix.Open(filepath.Join(dir, birthFile), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return present
	}
	n, _ := unix.Read(fd, buffer[:])
	_ = unix.Close(fd)
	stored, _ := strconv.ParseInt(string(buffer[len(birthText):max(n, len(birthText))]), 10, 64)
	return cmp.Or(stored, present)
}

func birthOf(name string) int64 {
	var file unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, name, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &file); err != nil || file.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(file.Btime.Sec, int64(file.Btime.Nsec)).UnixNano()
}

// syncAndClose keeps a power loss from passing for a copy. If it fails, that costs one wait at worst.
func syncAndClose(fd int) {
	_ = unix.Fsync(fd)
	_ = unix.Close(fd)
}
