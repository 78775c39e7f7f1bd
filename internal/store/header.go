package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// A file's first frame has this meta:
//
//	"skein" | version[1] | values of 8 bytes each
const (
	magic = "skein"
	// version is the format that this code writes, and the newest that it reads.
	version = 5
)

// headerSize returns the length of a header with that many values.
func headerSize(values int) int64 { return int64(frameFixed + len(magic) + 1 + 8*values) }

func beginHeader(scratch []byte, values []uint64) []byte {
	head := append(append(beginFrame(scratch), magic...), version)
	for _, v := range values {
		head = binary.BigEndian.AppendUint64(head, v)
	}
	return head
}

// encodeHeader returns a whole header with no body.
func encodeHeader(scratch []byte, values []uint64) []byte {
	head := beginHeader(scratch, values)
	endFrame(head, 0, nil)
	return head
}

// parseHeader fills values from a header's meta, and reports whether it is one.
func parseHeader(name string, meta []byte, values []uint64) (bool, error) {
	rest, ours := bytes.CutPrefix(meta, []byte(magic))
	if ours && len(rest) > 0 && rest[0] > version {
		return false, fmt.Errorf("%w: %s has format %d, and this version reads up to %d", ErrNewerFormat, name, rest[0], version)
	}
	if !ours || len(rest) != 1+8*len(values) {
		return false, nil
	}
	for i := range values {
		values[i] = binary.BigEndian.Uint64(rest[1+8*i:])
	}
	return true, nil
}

// header fills values from the file's header. It leaves them alone if that is torn or damaged.
func (w *window) header(name string, values []uint64) error {
	f, ok := w.frame(0)
	if !ok {
		return w.err
	}
	_, err := parseHeader(name, f.meta, values)
	return err
}
