package memdisk

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

const (
	// tapeBytes is how many bytes a tape stands for before the next is begun. A read decodes it from its start.
	tapeBytes = 256 << 10
	// recentParts is among how many of the latest parts one is looked for that a new one resembles.
	recentParts = 6
	// keptPart is the code of a part that resembles none.
	keptPart = recentParts
	// mostEdits is the most bytes that the differences between two parts may take.
	mostEdits = 128
)

// tape holds a series of parts. A journal's entries consist of bundles, which all disks share, and of heads and notes, which
// hardly differ from those of the entry before. So a tape keeps either a reference to a part, or its differences from a recent one:
//
//	keptPart
//	which recent part[1] | length | equal bytes[1] | other bytes[1] | those bytes | equal bytes[1] | ...
type tape struct {
	codes  []byte
	kept   [][]byte
	size   int64
	recent recent
}

// recent holds the latest parts, the newest first.
type recent [recentParts][]byte

func (r *recent) add(part []byte) {
	copy(r[1:], r[:])
	r[0] = part
}

// nearest returns which of them has most nearly the length of part.
func (r *recent) nearest(part []byte) (best int) {
	gap := func(i int) int { return max(len(r[i])-len(part), len(part)-len(r[i])) }
	for i := range r {
		if gap(i) < gap(best) {
			best = i
		}
	}
	return best
}

func (t *tape) add(part []byte) {
	var room [mostEdits]byte
	like := t.recent.nearest(part)
	if edits, ok := appendEdits(room[:0], t.recent[like], part); ok {
		t.codes = append(binary.AppendUvarint(append(t.codes, byte(like)), uint64(len(part))), edits...)
		if cap(part) > 2*len(part) { // or it would keep a whole batch of heads in memory
			part = bytes.Clone(part)
		}
	} else {
		t.codes, t.kept = append(t.codes, keptPart), append(t.kept, part)
	}
	t.size += int64(len(part))
	t.recent.add(part)
}

// appendEdits appends what makes part of old, unless that takes over mostEdits.
func appendEdits(edits, old, part []byte) (_ []byte, ok bool) {
	at := 0
	run := func(equal bool) []byte {
		from := at
		for at < min(len(part), from+math.MaxUint8) && (at < len(old) && part[at] == old[at]) == equal {
			at++
		}
		return part[from:at]
	}
	for at < len(part) {
		same := run(true)
		other := run(false)
		if len(edits)+2+len(other) > mostEdits {
			return nil, false
		}
		edits = append(append(edits, byte(len(same)), byte(len(other))), other...)
	}
	return edits, true
}

// finish gives back the room that only adding needs.
func (t *tape) finish() {
	t.codes, t.kept, t.recent = bytes.Clone(t.codes), slices.Clone(t.kept), recent{}
}

// parts yields them in order.
func (t *tape) parts(yield func([]byte) bool) {
	var latest recent
	for codes, kept := t.codes, t.kept; len(codes) > 0; {
		var part []byte
		if codes[0] == keptPart {
			part, codes, kept = kept[0], codes[1:], kept[1:]
		} else {
			length, size := binary.Uvarint(codes[1:])
			part = make([]byte, length)
			copy(part, latest[codes[0]])
			codes = codes[1+size:]
			for at := 0; at < len(part); codes = codes[2+int(codes[1]):] {
				at += int(codes[0])
				at += copy(part[at:], codes[2:][:codes[1]])
			}
		}
		if latest.add(part); !yield(part) {
			return
		}
	}
}

// recorder puts a file's writes on tapes.
type recorder struct {
	tape *tape
	// last is the latest write until it has been repeated, and end where in the file it ended.
	last [][]byte
	end  int64
}

// record returns the patch for a write. A write that is repeated elsewhere, as a journal's second copy is, takes no room.
func (r *recorder) record(l *Library, parts [][]byte, at span) patch {
	if len(r.last) != len(parts) || &r.last[0] != &parts[0] {
		if r.tape == nil || r.end != at.from || r.tape.size >= tapeBytes {
			r.finish()
			r.tape = new(tape)
		}
		part := parts[0]
		for _, next := range parts[1:] {
			part, next = l.split(part, next)
			r.tape.add(part)
			part = next
		}
		r.tape.add(part)
		r.last, r.end = parts, at.to
	} else {
		r.last = nil
	}
	return patch{at, at.to - r.tape.size, r.tape}
}

// finish ends the present tape, which other disks may then read.
func (r *recorder) finish() {
	if r.tape != nil {
		r.tape.finish()
	}
	*r = recorder{}
}
