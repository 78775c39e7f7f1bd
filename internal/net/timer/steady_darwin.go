package timer

import "golang.org/x/sys/unix"

const steadyClock = unix.CLOCK_MONOTONIC
