package dedicated

import (
	"bytes"
	"context"
	"os"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A message touches a few hundred places in the heap, most of them in a channel that has not been used for a while. With pages of
// 4 KiB nearly each of those also misses the TLB, which is slowest in a virtual machine. Many distributions give huge pages only
// to programs that ask, and the Go runtime does not. So the keeper asks for each block that is in use anyway.
//
// It sets no flag on the heap. The kernel would then also refill the blocks that the runtime has partly given back.

const (
	hugePage = 2 << 20
	// collapseEvery is how often new memory is looked for.
	collapseEvery = time.Second
	// Whoever uses a block waits while the kernel copies it. So each copy is followed by a rest of restFactor times as long.
	restFactor = 20
)

func keepHugePages(ctx context.Context) {
	ticker := time.NewTicker(collapseEvery)
	defer ticker.Stop()
	for seen := int64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if faults := pageFaults(); (faults-seen)*int64(os.Getpagesize()) >= hugePage {
			seen = faults
			collapseHeap()
		}
	}
}

func pageFaults() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return int64(usage.Minflt)                   //nolint:unconvert // it has 32 bits on some systems
}

// collapseHeap does nothing where /proc is hidden. The keeper is then only slower.
func collapseHeap() {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := self.ProcMaps()
	for _, m := range mappings {
		if m.Inode == 0 && m.Perms.Write && m.Perms.Private {
			collapseDense(m.StartAddr, m.EndAddr)
		}
	}
}

// collapseDense makes a huge page of each aligned block in [start, end) that is at least seven eighths resident. The kernel refuses
// before Linux 6.1, when it has no huge page free, and under GODEBUG=disablethp=1. The block then stays as it is.
func collapseDense(start, end uintptr) {
	resident := make([]byte, hugePage/os.Getpagesize())
	for block := (start + hugePage - 1) &^ (hugePage - 1); block+hugePage <= end; block += hugePage {
		if isDense(block, resident) {
			began := time.Now()
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, block, hugePage, unix.MADV_COLLAPSE)
			time.Sleep(restFactor * time.Since(began))
		}
	}
}

// isDense needs a buffer with a byte for each page of a block.
func isDense(block uintptr, resident []byte) bool {
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, block, hugePage, uintptr(unsafe.Pointer(&resident[0]))) //nolint:gosec // it has room
	return errno == 0 && bytes.Count(resident, []byte{0}) <= len(resident)/8
}
