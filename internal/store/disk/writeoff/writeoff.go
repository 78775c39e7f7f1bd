// Package writeoff lets a file with a bad sector be used. What cannot be read of it shows as zeros, which is damage like any
// other. Only a write into such a block overwrites it, so other bytes that come back still count.
package writeoff

import (
	"bytes"
	"errors"
	"io"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
)

// BlockSize is the unit in which the system reads a file.
const BlockSize = 4096

// File is one that is written off.
type File struct{ disk.File }

// ReadAt gives zeros for each block that cannot be read.
func (f File) ReadAt(into []byte, offset int64) (n int, err error) {
	if n, err = f.File.ReadAt(into, offset); !framed.BlamesBytes(err) {
		return n, err
	}
	there := int(min(int64(len(into)), max(0, f.Size()-offset)))
	for n = 0; n < there; {
		at := offset + int64(n)
		block := into[n:min(there, n+int(BlockSize-at%BlockSize))]
		if _, err := f.File.ReadAt(block, at); framed.BlamesBytes(err) {
			clear(block)
		} else if err != nil {
			return n, err
		}
		n += len(block)
	}
	if n < len(into) {
		return n, io.EOF
	}
	return n, nil
}

// WriteAt writes whole blocks if it must, since the system reads a block to write a part of it. It keeps all that
// can be read of them.
func (f File) WriteAt(data []byte, offset int64) (int, error) {
	if n, err := f.File.WriteAt(data, offset); !framed.BlamesBytes(err) {
		return n, err
	}
	from, end := offset-offset%BlockSize, offset+int64(len(data))
	blocks := make([]byte, max(end, min(f.Size(), (end+BlockSize-1)/BlockSize*BlockSize))-from)
	if _, err := f.ReadAt(blocks, from); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	copy(blocks[offset-from:], data)
	if _, err := f.File.WriteAt(blocks, from); err != nil {
		return 0, err
	}
	return len(data), nil
}

// ReadsBack reports whether data, which has just been written, can be read. Only a file that was written off is in doubt.
func ReadsBack(file disk.File, data []byte, offset int64) bool {
	if _, doubted := file.(File); !doubted {
		return true
	}
	read := make([]byte, len(data))
	return framed.ReadFull(file, read, offset) == nil && bytes.Equal(read, data)
}
