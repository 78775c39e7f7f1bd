//go:build !android

package folder

import (
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// Birth returns when the key file in dir was made, in Unix nanoseconds, or 0 if the system does not say. No program can
// set that time, so a copy of the file has another, while a change of owner or a move within the volume keeps it.
func Birth(dir string) int64 {
	var file unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, filepath.Join(dir, keyFile), unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &file)
	if err != nil || file.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(file.Btime.Sec, int64(file.Btime.Nsec)).UnixNano()
}
