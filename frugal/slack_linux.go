package frugal

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// The runtime's monitor thread polls every 20 µs, plus its timer slack, for as long as any goroutine runs or syncs a file.
// That was a fifth of a busy node's CPU. A call that blocks gives up its processor after two polls, so more slack would delay packets.
const usualSlack, slack = 50 * time.Microsecond, 2 * time.Millisecond

// Slacken lets the kernel end the process's sleeps up to 2 ms late, unless its parent has chosen otherwise. The node's own timer
// is a file, and stays exact. A thread can set only its own slack, which new threads inherit, so Slacken starts the
// program again. Call it first in main.
func Slacken() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	program, err := os.Executable()
	if err == nil && ownSlack() == usualSlack && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) == nil && ownSlack() == slack {
		_ = unix.Exec(program, os.Args, os.Environ()) // otherwise the node only takes more CPU
	}
}

func ownSlack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // 0 if a sandbox refuses
	return time.Duration(nanoseconds)
}
