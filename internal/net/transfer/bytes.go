package transfer

import "io"

// Bytes is a source for a stream that consists of some slices, which must never change.
type Bytes [][]byte

// ReadAt implements [Source].
func (b Bytes) ReadAt(p []byte, offset int64) (n int, err error) {
	for _, piece := range b {
		skipped := min(offset, int64(len(piece)))
		offset -= skipped
		copied := copy(p[n:], piece[skipped:])
		n += copied
		if copied < len(piece[skipped:]) {
			return n, nil
		}
	}
	return n, io.EOF
}

// Release implements [Source].
func (Bytes) Release(int64) {}

// Close implements [Source].
func (Bytes) Close() {}
