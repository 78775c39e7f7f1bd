package framed

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// A file's first frame has this meta:
//
//	"skein" | version[1] | values of 8 bytes each
const (
	Magic = "skein"
	// Version is the format that this code writes, and the newest that it reads.
	Version = 5
)

// HeaderSize returns the length of a header with that many values.
func HeaderSize(values int) int64 { return int64(Fixed + len(Magic) + 1 + 8*values) }

func BeginHeader(scratch []byte, values []uint64) []byte {
	head := append(append(Begin(scratch), Magic...), Version)
	for _, v := range values {
		head = binary.BigEndian.AppendUint64(head, v)
	}
	return head
}

// EncodeHeader returns a whole header with no body.
func EncodeHeader(scratch []byte, values []uint64) []byte {
	head := BeginHeader(scratch, values)
	End(head, 0, nil)
	return head
}

// ParseHeader fills values from a header's meta, and reports whether it is one.
func ParseHeader(name string, meta []byte, values []uint64) (bool, error) {
	rest, ours := bytes.CutPrefix(meta, []byte(Magic))
	if ours && len(rest) > 0 && rest[0] > Version {
		return false, fmt.Errorf("%w: %s has format %d, and this version reads up to %d", ErrNewerFormat, name, rest[0], Version)
	}
	if !ours || len(rest) != 1+8*len(values) {
		return false, nil
	}
	for i := range values {
		values[i] = binary.BigEndian.Uint64(rest[1+8*i:])
	}
	return true, nil
}
