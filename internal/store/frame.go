package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

// Every file but an index is a run of frames:
//
//	head sum[4] | body sum[4] | body length[4] | meta length[1] | meta | body
//
// The head sum covers the rest of the head up to the body, and is seeded with the frame's offset, so a
// payload that holds a copy of a frame is not taken for one.
const (
	frameFixed = 13
	maxMeta    = 255
	// windowSize is how many bytes a scan reads at once: at least the largest bundle.
	windowSize = 2 * wire.MaxPayload
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(seed uint32, data []byte) uint32 { return crc32.Update(seed, castagnoli, data) }

// frame is a head that passed its checksum. Its body has not been checked.
type frame struct {
	meta []byte
	body extent
}

// extent says where a body is, and what its checksum should be.
type extent struct{ offset, length, sum uint32 }

func (e extent) end() int64 { return int64(e.offset) + int64(e.length) }

// beginFrame returns room for the fixed part of a head, in scratch if it fits. The caller appends the meta.
func beginFrame(scratch []byte) []byte { return append(scratch[:0], make([]byte, frameFixed)...) }

// endFrame fills in the fixed part of a head that will stand at offset.
func endFrame(head []byte, offset int64, body []byte) extent {
	return moveFrame(head, offset, extent{length: uint32(len(body)), sum: checksum(0, body)})
}

// moveFrame is endFrame for a body whose length and sum are known.
func moveFrame(head []byte, offset int64, e extent) extent {
	e.offset = uint32(offset) + uint32(len(head))
	binary.BigEndian.PutUint32(head[4:], e.sum)
	binary.BigEndian.PutUint32(head[8:], e.length)
	head[12] = byte(len(head) - frameFixed)
	binary.BigEndian.PutUint32(head, checksum(uint32(offset), head[4:]))
	return e
}

// parseFrame parses the head at the front of data, which stands at offset in its file.
func parseFrame(data []byte, offset int64) (frame, bool) {
	if len(data) < frameFixed || data[12] == 0 || len(data) < frameFixed+int(data[12]) {
		return frame{}, false
	}
	head := data[:frameFixed+int(data[12])]
	body := extent{uint32(offset) + uint32(len(head)), binary.BigEndian.Uint32(head[8:]), binary.BigEndian.Uint32(head[4:])}
	return frame{head[frameFixed:], body}, binary.BigEndian.Uint32(head) == checksum(uint32(offset), head[4:])
}

// window reads through a file in large steps. What it returns is valid until its next call. After a
// read fails the file seems to be empty, so the caller checks err before it acts on what it did not find.
type window struct {
	file  disk.File
	size  int64
	start int64
	data  []byte
	err   error
}

func newWindow(file disk.File) *window { return &window{file: file, size: file.Size()} }

// at returns n bytes from offset, or as many as there are.
func (w *window) at(offset, n int64) []byte {
	n = min(n, w.size-offset)
	if n <= 0 || w.err != nil {
		return nil
	}
	if offset < w.start || offset+n > w.start+int64(len(w.data)) {
		w.start, w.data = offset, resize(w.data, int(max(n, min(windowSize, w.size-offset))))
		if _, w.err = w.file.ReadAt(w.data, offset); w.err != nil {
			return nil
		}
	}
	return w.data[offset-w.start:][:n]
}

func (w *window) frame(offset int64) (frame, bool) {
	return parseFrame(w.at(offset, frameFixed+maxMeta), offset)
}

// body returns the bytes of e, and whether they are all there and pass their checksum.
func (w *window) body(e extent) ([]byte, bool) {
	data := w.at(int64(e.offset), int64(e.length))
	return data, len(data) == int(e.length) && checksum(0, data) == e.sum
}

// seek returns the first good head that starts in [from, limit) and its offset, or limit.
func (w *window) seek(from, limit int64) (frame, int64) {
	for offset := from; offset < min(limit, w.size) && w.err == nil; offset++ {
		if f, ok := w.frame(offset); ok {
			return f, offset
		}
	}
	return frame{}, limit
}

// readFull is ReadAt for bytes that should be there: a short file is a damaged one.
func readFull(file disk.File, into []byte, offset int64) error {
	_, err := file.ReadAt(into, offset)
	if errors.Is(err, io.EOF) {
		return ErrDamaged
	}
	return err
}

func resize(b []byte, n int) []byte {
	if cap(b) < n {
		return make([]byte, n)
	}
	return b[:n]
}
