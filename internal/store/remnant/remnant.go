// Package remnant keeps track of the log files that follow a part of the log that is lost. Their bundles are delivered again
// once what they cite is back, so the loss of one record takes no later one with it, even if no neighbour has that.
package remnant

import (
	"cmp"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

const (
	// Suffix ends the name of such a file.
	Suffix = ".remnant"
	// maxListed bounds the IDs that all remnants list.
	maxListed = 1 << 16
	// refillBundles is how many bundles one call of Refill reads.
	refillBundles = 256
)

// Log is the store that the files belong to.
type Log interface {
	Has(id wire.ID) bool
	// ReadRemnant returns the first good bundle from offset on that the log has never had, or nil, and where to go on.
	ReadRemnant(number uint64, offset int64) (*wire.Bundle, int64, error)
}

// File is one remnant, and how far it has been read.
type File struct {
	Number uint64
	// offset is how far its bundles have been offered. The first that had to wait is waiting, which ends at resume.
	offset, resume int64
	waiting        *wire.Bundle
	// ids holds the bundles that have had to wait, and their messages. Those that found no room are under unlistedUnder.
	ids           map[wire.ID]bool
	unlistedUnder uint64
	// stretches says where in the file they are, and newest is the last of them.
	stretches []stretch
	newest    wire.ID
}

// Set holds a store's, in the order of their numbers.
type Set []File

// Add lists a file.
func (all *Set) Add(number uint64) {
	*all = append(*all, File{Number: number})
	slices.SortFunc(*all, func(a, b File) int { return cmp.Compare(a.Number, b.Number) })
}

// Free returns the first number from that one on that no remnant has.
func (all Set) Free(number uint64) uint64 {
	for _, r := range all {
		if r.Number == number {
			number++
		}
	}
	return number
}

// Rewind has them read again, after the log has lost what was not durable.
func (all Set) Rewind() {
	for i, r := range all {
		all[i] = File{Number: r.Number}
	}
}

// Refill offers the bundles that the log lacks, in their order. Offer reports whether the log has taken one. Those after a
// bundle that must wait are offered too, since they may not depend on it.
//
// It returns the lowest bundle that waits, or nil, and whether it has left more to offer.
func (all Set) Refill(log Log, offer func(*wire.Bundle) bool) (stalled *wire.Bundle, more bool, err error) {
	left, taken := refillBundles, false
	for i := range all {
		r := &all[i]
		if r.waiting != nil && (log.Has(r.waiting.ID) || offer(r.waiting)) {
			r.offset, r.waiting, taken = r.resume, nil, true
		} else if r.waiting != nil && taken { // what was refused may follow a bundle of an earlier remnant
			r.offset = r.resume
		}
		for ; err == nil && left > 0; left-- {
			var b *wire.Bundle
			from := r.offset
			if b, r.offset, err = log.ReadRemnant(r.Number, from); b == nil {
				break
			}
			if offer(b) {
				taken = true
				continue
			}
			r.index(b, from)
			if all.list(r, b); r.waiting == nil {
				r.waiting, r.resume = b, r.offset
			}
		}
		if r.waiting != nil && (stalled == nil || r.waiting.ID.Compare(stalled.ID) < 0) {
			stalled = r.waiting
		}
	}
	return stalled, left == 0, err
}

// Waits reports whether Refill has found a bundle in the file that the log has yet to take.
func (r *File) Waits() bool { return r.waiting != nil }

// list notes that b, in r, has had to wait.
func (all Set) list(r *File, b *wire.Bundle) {
	listed := len(b.Messages)
	for i := range all {
		listed += len(all[i].ids)
	}
	if listed >= maxListed {
		r.unlistedUnder = max(r.unlistedUnder, b.ID.Height+1)
		return
	}
	if r.ids == nil {
		r.ids = map[wire.ID]bool{}
	}
	r.ids[b.ID] = true
	for i := range b.Messages {
		r.ids[b.Messages[i].ID] = true
	}
}

// MayHold reports whether id is, or may be, whole in the part of a remnant that Refill has offered.
func (all Set) MayHold(id wire.ID) bool {
	return slices.ContainsFunc(all, func(r File) bool { return r.ids[id] || id.Height < r.unlistedUnder })
}
