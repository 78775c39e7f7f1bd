package sim

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// This file reads logs by the layouts that packages framed and logfile draw, and not with the store that it checks.
const (
	frameFixed = 13                            // bytes of a frame before its meta
	markOffset = frameFixed + len("skein") + 1 // of the synced size in a log's header
	logHeader  = markOffset + 5*8              // bytes
)

// soundRecord is a record of a log as it was written.
type soundRecord struct {
	offset int
	bytes  []byte
	// inBundle is true if rot hit its bundle, and not its head.
	inBundle bool
	// zeroed is true if a redaction had moved it after an earlier hit in its bundle, which leaves only zeros of that.
	zeroed bool
}

func (r soundRecord) end() int { return r.offset + len(r.bytes) }

func (r soundRecord) headLength() int { return frameFixed + int(r.bytes[frameFixed-1]) }

func (r soundRecord) id() wire.ID {
	meta := wire.NewReader(r.bytes[frameFixed+1:])
	return meta.ID()
}

// follows returns the index of the last entry before r.
func (r soundRecord) follows() uint64 {
	meta := wire.NewReader(r.bytes[frameFixed+1:])
	meta.ID()
	return meta.Uvarint()
}

// standsIn reports whether the log still has r, with or without inverted bytes.
func (r soundRecord) standsIn(log []byte) bool {
	return r.end() <= len(log) && slices.EqualFunc(r.bytes, log[r.offset:r.end()], func(a, b byte) bool { return a == b || a == ^b })
}

// damageIn reports which parts of r are bad in a log.
func (r soundRecord) damageIn(log []byte) (head, bundle bool) {
	if !r.standsIn(log) {
		return false, false
	}
	found, n := log[r.offset:r.end()], r.headLength()
	return !bytes.Equal(found[:n], r.bytes[:n]), r.zeroed || !bytes.Equal(found[n:], r.bytes[n:])
}

// rottenLog is the records of one log file that rot has hit, whether or not they have been mended since.
type rottenLog []soundRecord

// hit notes that the byte at offset is about to be inverted.
func (l *rottenLog) hit(log []byte, offset int) {
	sound := bytes.Clone(log)
	for _, r := range *l {
		if r.standsIn(log) {
			copy(sound[r.offset:], r.bytes)
		}
	}
	for at := logHeader; at <= offset && at+frameFixed <= len(sound) && sound[at+frameFixed-1] > 0; { // a power loss can leave zeros
		end := at + frameFixed + int(sound[at+frameFixed-1]) + int(binary.BigEndian.Uint32(sound[at+8:]))
		if offset < end && end <= len(sound) {
			r := soundRecord{offset: at, bytes: sound[at:end]}
			hitBefore := slices.ContainsFunc(*l, func(old soundRecord) bool { return old.inBundle && old.id() == r.id() })
			r.inBundle, r.zeroed = offset >= at+r.headLength(), hitBefore && len(bytes.Trim(r.bytes[r.headLength():], "\x00")) == 0
			*l = append(*l, r)
		}
		at = end
	}
}

// cuts returns the indexes after which docs/storage.md lets Open cut this log, if it is the last segment.
// Entries after unmarked may lie past the mark.
func (l rottenLog) cuts(log []byte, unmarked uint64) (indexes []uint64) {
	mark, marked := markOf(log)
	for _, r := range l {
		head, bundle := r.damageIn(log)
		nextHead := slices.ContainsFunc(l, func(next soundRecord) bool {
			bad, _ := next.damageIn(log)
			return bad && next.offset == r.end()
		})
		looksTorn := !marked || r.end() > mark && r.follows() >= unmarked
		if head && (bundle || nextHead) || (head || bundle) && looksTorn {
			indexes = append(indexes, r.follows())
		}
	}
	return indexes
}

// markOf returns how far a log says that it was synced, unless its header is bad.
func markOf(log []byte) (size int, ok bool) {
	if len(log) < logHeader || binary.BigEndian.Uint32(log) != crc32.Checksum(log[4:logHeader], crc32.MakeTable(crc32.Castagnoli)) {
		return 0, false
	}
	return int(binary.BigEndian.Uint64(log[markOffset:])), true
}
