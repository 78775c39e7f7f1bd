package record

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// BundleBytes counts the bundle bytes that have reached a phone, and those that it has used.
type BundleBytes struct{ Arrived, Used atomic.Int64 }

// Waste holds those counts for each of a phone's channels, over all its lives.
type Waste struct{ counts []BundleBytes }

// OpenWaste opens the counts at path, for a phone with so many channels.
func OpenWaste(path string, channels int) (*Waste, error) {
	counts, err := mapped[BundleBytes](path, 0, 1+channels)
	return &Waste{counts}, err
}

// Channel returns the counts of the phone's nth channel.
func (w *Waste) Channel(n int) *BundleBytes { return &w.counts[1+n] }

// Discarded returns the count of the bytes that belong to no known channel.
func (w *Waste) Discarded() *atomic.Int64 { return &w.counts[0].Arrived }

// Close unmaps the counts, which must not be used again.
func (w *Waste) Close() error { return unix.Munmap(bytesOf(w.counts)) }
