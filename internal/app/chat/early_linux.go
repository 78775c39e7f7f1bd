package chat

import (
	"os"

	"golang.org/x/sys/unix"
)

// typedEarly returns how many bytes wait in a terminal.
func typedEarly(in *os.File) int {
	count, _ := unix.IoctlGetUint32(int(in.Fd()), unix.TIOCINQ) // every terminal answers
	return int(count)
}
