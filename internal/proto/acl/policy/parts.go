package policy

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

// A Lower that keeps more posts than one list holds is signed as several records, its parts. Each part by itself voids the
// posts that the others keep, so a member should add them all at once. To make that possible, each part lists a mark:
//
//	partPrefix[10] | the same digest in every part[6] | index[2] | count[2]
//
// The mark is no post and changes no verdict, so earlier releases ignore it.

const (
	partPrefix = "skein/part"
	// partIndexAt and partCountAt are offsets in a mark.
	partIndexAt, partCountAt = 16, 18
)

// splitLower returns the Lowers that list d's own IDs and the posts. The same posts give the same records.
func splitLower(d record.Draft, posts []wire.PostID) []record.Draft {
	if whole := split(d, posts); len(whole) == 1 {
		return whole
	}
	markAt := len(d.List)
	d.List = append(slices.Clip(d.List), record.ID{})
	parts, digest := split(d, posts), sha256.New()
	for _, part := range parts {
		digest.Write(record.AppendIDs(nil, part.List))
	}
	for i, part := range parts {
		mark := digest.Sum([]byte(partPrefix))[:partIndexAt]
		mark = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(mark, uint16(i)), uint16(len(parts)))
		part.List[markAt] = record.ID(mark)
	}
	return parts
}

// partMark returns the mark of a Lower that is one of several parts.
func partMark(r *record.Record) (mark record.ID, isPart bool) {
	copy(mark[:], partPrefix)
	at, _ := slices.BinarySearchFunc(r.List, mark, record.ID.Compare)
	if r.Kind != record.Lower || at == len(r.List) || !bytes.HasPrefix(r.List[at][:], []byte(partPrefix)) {
		return record.ID{}, false
	}
	return r.List[at], true
}

// IsPart reports whether a record is one of several that make up a Lower.
func IsPart(r *record.Record) bool {
	_, isPart := partMark(r)
	return isPart
}

// SameLower reports whether two records are parts of one Lower.
func SameLower(a, b *record.Record) bool {
	markA, isPartA := partMark(a)
	markB, isPartB := partMark(b)
	return isPartA && isPartB && a.Under == b.Under && a.Subject == b.Subject && bytes.Equal(markA[:partIndexAt], markB[:partIndexAt])
}

// HasAllParts reports whether the state's records and the pending ones include every part of the Lower that part belongs to.
func (s *State) HasAllParts(part *record.Record, pending []*record.Record) bool {
	known := slices.Clone(pending)
	for _, a := range s.about[part.Subject] {
		known = append(known, a.Record)
	}
	marks := map[record.ID]bool{}
	for _, other := range known {
		if SameLower(part, other) {
			mark, _ := partMark(other)
			marks[mark] = true
		}
	}
	mark, _ := partMark(part)
	return len(marks) >= int(binary.BigEndian.Uint16(mark[partCountAt:]))
}
