package main

import (
	"fmt"
	"math"
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

// heapPerPhone is more memory than a simulated phone takes, in bytes.
const heapPerPhone = 1 << 20

// prepareHeap keeps a simulation's garbage from taking the process past two thirds of the memory that is
// available at its start, unless GOMEMLIMIT sets another limit.
func prepareHeap(phones int) {
	limit := availableMemory() / 3 * 2
	if limit == 0 {
		return
	}
	preferHugePages(min(uint64(phones)*heapPerPhone, limit, math.MaxInt/2))
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(limit))
	}
}

// availableMemory returns how many bytes the system can give without swapping, or 0 if it does not say.
func availableMemory() uint64 {
	info, _ := os.ReadFile("/proc/meminfo")
	_, rest, _ := strings.Cut(string(info), "MemAvailable:")
	var kibibytes uint64
	_, _ = fmt.Sscan(rest, &kibibytes)
	return kibibytes << 10
}

// preferHugePages asks the kernel to back so many bytes of heap with huge pages. Each window visits most
// of that memory, so with small pages a load that misses the cache misses the TLB too. The advice stays on
// the addresses after the runtime has taken them back, and costs no memory until they are used.
func preferHugePages(size uint64) {
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // a kernel without huge pages is only slower
	debug.FreeOSMemory()
}
