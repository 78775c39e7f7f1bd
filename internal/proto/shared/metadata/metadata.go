// Package metadata copies what a keeper stores for a channel beside its log: records, passes and subscriptions. Keepers
// run it, and packages acl and push supply the items. Each kind is a set of items. The asker cuts each set into ranges by
// the items' hashes, and is sent all items of the ranges that differ.
//
//	question  place | for each part from there on: count, sums[8]
//	answer    { part, offset, length, the item from there on } | 0x7f | ended[1] | unless ended: place, length, the bytes before it
//	place     part | hash[8] | offset
//
// A copy only moves forward, so it ends under any load, and whatever the asker refuses.
package metadata

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

const (
	// A question has rangesPerItem ranges for each item, so that few are sent which the asker has, but at most maxRanges for a part.
	rangesPerItem, maxRanges = 2, 1024
	// maxItem bounds an item, and is more than any record.
	maxItem = 1 << 20
	// endOfItems stands in the place of a part's number.
	endOfItems = 0x7f
)

// Part is one set.
type Part interface {
	// Digest stands for the items, and is 0 for none. It must be quick.
	Digest() uint64
	// Items returns their hashes in any order, and what encodes the item at an index. Both hold until the next change.
	Items() (hashes []uint64, encode func(index int) []byte)
	// Take begins to store those of a sibling's items that are new and good. It may keep the bytes.
	Take(items [][]byte)
	// Storing reports whether some item has yet to reach the disk.
	Storing() bool
}

// Metadata holds a channel's parts. Their order is a format, and is the one in which they are copied. One that a keeper has no use for is nil.
type Metadata []Part

// Digest stands for all the parts. It is never 0.
func (a Metadata) Digest() (digest uint64) {
	for i, part := range a {
		if part != nil {
			digest += bits.RotateLeft64(part.Digest(), i)
		}
	}
	return max(digest, 1)
}

// Storing reports whether any part is.
func (a Metadata) Storing() bool {
	return slices.ContainsFunc(a, func(part Part) bool { return part != nil && part.Storing() })
}

// Sum returns a digest of some hashes.
func Sum(hashes []uint64) uint64 { return sums(hashes, 1)[0] }

func sums(hashes []uint64, ranges int) []uint64 {
	sums := make([]uint64, ranges)
	for _, hash := range hashes {
		sums[rangeOf(hash, ranges)] += hash
	}
	return sums
}

func rangeOf(hash uint64, ranges int) uint64 {
	index, _ := bits.Mul64(hash, uint64(ranges))
	return index
}

// place is how far a copy has come: it has all items under that hash, and so many bytes of the one that has it.
type place struct {
	part   int
	hash   uint64
	offset int
}

func (p place) append(b []byte) []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(append(b, byte(p.part)), p.hash), uint64(p.offset))
}

func readPlace(r *wire.Reader) place { return place{int(r.Byte()), r.Uint64(), r.Count(maxItem)} }

// Copy is one pass over a sibling's metadata. The zero value is at the start.
type Copy struct {
	at    place
	piece []byte
}

// Question returns the next one.
func (c *Copy) Question(own Metadata) []byte {
	b := c.at.append(nil)
	for _, part := range own[min(c.at.part, len(own)):] {
		var ranges []uint64
		if part != nil {
			hashes, _ := part.Items()
			ranges = sums(hashes, min(1+rangesPerItem*len(hashes), maxRanges))
		}
		b = binary.AppendUvarint(b, uint64(len(ranges)))
		for _, sum := range ranges {
			b = binary.BigEndian.AppendUint64(b, sum)
		}
	}
	return b
}

// Answer answers a question in about so many bytes, or returns nil if it is malformed.
func (a Metadata) Answer(question []byte, room int) (b []byte) {
	r := wire.NewReader(question)
	for from := readPlace(&r); r.Len() > 0 && from.part < len(a); from = (place{part: from.part + 1}) {
		theirs := make([]uint64, r.Count(maxRanges))
		for i := range theirs {
			theirs[i] = r.Uint64()
		}
		if len(theirs) == 0 || a[from.part] == nil {
			continue
		}
		hashes, encode := a[from.part].Items()
		for _, index := range differing(hashes, from.hash, theirs) {
			at, item := place{part: from.part, hash: hashes[index]}, encode(index)
			if at.hash == from.hash {
				at.offset, from.offset = min(from.offset, len(item)), 0
			}
			if item = item[at.offset:]; len(b)+len(item) > room {
				piece := item[:max(0, room-len(b))]
				at.offset += len(piece)
				return appendSized(at.append(append(b, endOfItems, 0)), piece)
			}
			b = appendSized(binary.AppendUvarint(append(b, byte(at.part)), uint64(at.offset)), item)
		}
	}
	if r.Err() != nil {
		return nil
	}
	return append(b, endOfItems, 1)
}

// differing returns the indexes of the items from a hash on whose ranges have other sums than the asker's, in the order of their hashes.
func differing(hashes []uint64, from uint64, theirs []uint64) (indexes []int) {
	own := sums(hashes, len(theirs))
	for index, hash := range hashes {
		if at := rangeOf(hash, len(own)); hash >= from && own[at] != theirs[at] {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(i, j int) int { return cmp.Compare(hashes[i], hashes[j]) })
	return indexes
}

// Take takes the answer to the last question, and reports whether the pass has ended.
func (c *Copy) Take(own Metadata, answer []byte) (ended bool) {
	r, items := wire.NewReader(answer), make([][][]byte, len(own))
	for part := int(r.Byte()); part != endOfItems; part = int(r.Byte()) {
		item := c.joined(&r, r.Count(maxItem), r.Sized())
		if r.Err() != nil || part >= len(own) || own[part] == nil {
			return false
		}
		items[part] = append(items[part], item)
	}
	var next Copy
	if ended = r.Byte() == 1; !ended {
		next.at = readPlace(&r)
		piece := r.Sized()
		next.piece = c.joined(&r, next.at.offset-len(piece), piece)
	}
	if r.Err() != nil {
		return false
	}
	*c = next
	for part, some := range items {
		if len(some) > 0 {
			own[part].Take(some)
		}
	}
	return ended
}

// joined returns an item as far as some bytes that were sent from an offset on.
func (c *Copy) joined(r *wire.Reader, offset int, sent []byte) []byte {
	if offset != 0 && offset != len(c.piece) {
		r.Fail()
		return nil
	}
	return slices.Concat(c.piece[:offset], sent)
}

func appendSized(b, data []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(data))), data...)
}
