package main

import (
	"math"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// heapPerPhone is more memory than a simulated phone takes, in bytes.
const heapPerPhone = 1 << 20

// preferHugePages asks the kernel to back the heap of a simulation with huge pages. Each window visits most
// of that memory, so with small pages a load that misses the cache misses the TLB too. The advice stays on
// the addresses after the runtime has taken them back, and costs no memory until they are used.
func preferHugePages(phones int) {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system)
	size := min(uint64(phones)*heapPerPhone, uint64(system.Totalram)*uint64(system.Unit)/4*3, math.MaxInt/2) //nolint:unconvert // not on 32 bits
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE)                                                 // a kernel without huge pages is only slower
	debug.FreeOSMemory()
}
