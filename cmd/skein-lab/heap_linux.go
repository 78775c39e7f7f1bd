package main

import (
	"math"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// heapPerPhone is more memory than a simulated phone takes, in bytes.
const heapPerPhone = 1 << 20

// prepareHeap keeps a simulation's garbage from taking the process past three quarters of the machine's memory,
// unless GOMEMLIMIT sets another limit.
func prepareHeap(phones int) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	limit := uint64(system.Totalram) * uint64(system.Unit) / 4 * 3 //nolint:unconvert // not on 32 bits
	preferHugePages(min(uint64(phones)*heapPerPhone, limit, math.MaxInt/2))
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(limit))
	}
}

// preferHugePages asks the kernel to back so many bytes of heap with huge pages. Each window visits most
// of that memory, so with small pages a load that misses the cache misses the TLB too. The advice stays on
// the addresses after the runtime has taken them back, and costs no memory until they are used.
func preferHugePages(size uint64) {
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // a kernel without huge pages is only slower
	debug.FreeOSMemory()
}
