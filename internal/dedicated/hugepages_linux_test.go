package dedicated

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapBlocks returns aligned memory of which each block has so many sixteenths of its pages written.
func mapBlocks(t *testing.T, sixteenths ...int) []byte {
	t.Helper()
	all, err := unix.Mmap(-1, 0, (len(sixteenths)+1)*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(all) })
	blocks := all[-uintptr(unsafe.Pointer(&all[0]))%hugePage:][:len(sixteenths)*hugePage]
	for at := 0; at < len(blocks); at += os.Getpagesize() {
		blocks[at] = 1
	}
	for i, share := range sixteenths { // as the runtime gives memory back
		if err := unix.Madvise(blocks[i*hugePage:][share*hugePage/16:hugePage], unix.MADV_DONTNEED); err != nil {
			t.Fatal(err)
		}
	}
	return blocks
}

func residentBytes(t *testing.T, memory []byte) (resident int) {
	t.Helper()
	pages := make([]byte, len(memory)/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Fatal(errno)
	}
	for _, page := range pages {
		resident += int(page&1) * os.Getpagesize()
	}
	return resident
}

func TestOnlyBlocksThatAreInUseBecomeHugePages(t *testing.T) {
	if err := unix.Madvise(mapBlocks(t, 15), unix.MADV_COLLAPSE); err != nil {
		t.Skip("this kernel makes no huge pages:", err)
	}
	blocks := mapBlocks(t, 15, 8)
	collapseHeap()
	if got := residentBytes(t, blocks[:hugePage]); got != hugePage {
		t.Errorf("a block that is nearly full has %d bytes resident, so it is no huge page", got)
	}
	if got := residentBytes(t, blocks[hugePage:]); got != hugePage/2 {
		t.Errorf("a block of which half was given back has %d bytes resident", got)
	}
	if blocks[0] != 1 || blocks[hugePage-1] != 0 {
		t.Error("the contents have changed")
	}
}
