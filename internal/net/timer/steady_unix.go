//go:build linux || darwin

package timer

import (
	"time"

	"golang.org/x/sys/unix"
)

// Steady reads a clock that nobody can set and that, unlike the runtime's, runs on while the machine sleeps.
func Steady() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(steadyClock, &now) // fails only on bad arguments
	return time.Duration(now.Nano())
}
