package timer

import "golang.org/x/sys/unix"

const steadyClock = unix.CLOCK_MONOTONIC

// Boot names the machine's present boot, through which Steady runs on. It is empty if the system does not tell.
func Boot() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
