// Package framed reads and writes the checksummed frames that most of a store's files consist of, and replaces files durably.
package framed

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
)

// Every file but an index is a run of frames:
//
//	head sum[4] | body sum[4] | body length[4] | meta length[1] | meta | body
//
// The head sum covers the rest of the head up to the body, and is seeded with the frame's offset, so a
// payload that holds a copy of a frame is not taken for one.
const (
	Fixed   = 13
	MaxMeta = 255
	// WindowSize is how many bytes a scan reads at once: at least the largest bundle.
	WindowSize = 2 * wire.MaxPayload
)

// Frame is a head that passed its checksum. Its body has not been checked.
type Frame struct {
	Meta []byte
	Body Extent
}

// Extent says where a body is, and what its checksum should be.
type Extent struct{ Offset, Length, Sum uint32 }

func (e Extent) End() int64 { return int64(e.Offset) + int64(e.Length) }

// Begin returns room for the fixed part of a head, in scratch if it fits. The caller appends the meta.
func Begin(scratch []byte) []byte { return append(scratch[:0], make([]byte, Fixed)...) }

// End fills in the fixed part of a head that will stand at offset.
func End(head []byte, offset int64, body []byte) Extent {
	return Move(head, offset, Extent{Length: uint32(len(body)), Sum: Checksum(0, body)})
}

// Move is End for a body whose length and sum are known.
func Move(head []byte, offset int64, e Extent) Extent {
	e.Offset = uint32(offset) + uint32(len(head))
	binary.BigEndian.PutUint32(head[4:], e.Sum)
	binary.BigEndian.PutUint32(head[8:], e.Length)
	head[12] = byte(len(head) - Fixed)
	binary.BigEndian.PutUint32(head, Checksum(uint32(offset), head[4:]))
	return e
}

// Parse parses the head at the front of data, which stands at offset in its file.
func Parse(data []byte, offset int64) (Frame, bool) {
	if len(data) < Fixed || data[12] == 0 || len(data) < Fixed+int(data[12]) {
		return Frame{}, false
	}
	head := data[:Fixed+int(data[12])]
	body := Extent{uint32(offset) + uint32(len(head)), binary.BigEndian.Uint32(head[8:]), binary.BigEndian.Uint32(head[4:])}
	return Frame{head[Fixed:], body}, binary.BigEndian.Uint32(head) == Checksum(uint32(offset), head[4:])
}

func Resize(b []byte, n int) []byte {
	if cap(b) < n {
		return make([]byte, n)
	}
	return b[:n]
}
