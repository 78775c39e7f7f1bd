package framed

import (
	"slices"

	"kestrel.example/skein/internal/store/disk"
)

// Window reads through a file in large steps. What it returns is valid until its next call. After a
// read fails the file seems to be empty, so the caller checks err before it acts on what it did not find.
type Window struct {
	File  disk.File
	Size  int64
	start int64
	data  []byte
	Err   error
}

func NewWindow(file disk.File) *Window { return &Window{File: file, Size: file.Size()} }

// At returns n bytes from offset, or as many as there are.
func (w *Window) At(offset, n int64) []byte {
	n = min(n, w.Size-offset)
	if n <= 0 || w.Err != nil {
		return nil
	}
	if offset < w.start || offset+n > w.start+int64(len(w.data)) {
		w.start, w.data = offset, Resize(w.data, int(max(n, min(WindowSize, w.Size-offset))))
		if _, w.Err = w.File.ReadAt(w.data, offset); w.Err != nil {
			return nil
		}
	}
	return w.data[offset-w.start:][:n]
}

func (w *Window) Frame(offset int64) (Frame, bool) {
	return Parse(w.At(offset, Fixed+MaxMeta), offset)
}

// Body returns the bytes of e, and whether they are all there and pass their checksum.
func (w *Window) Body(e Extent) ([]byte, bool) {
	data := w.At(int64(e.Offset), int64(e.Length))
	return data, len(data) == int(e.Length) && Checksum(0, data) == e.Sum
}

// Next returns the first good head that starts in [from, limit) and its offset, or limit.
func (w *Window) Next(from, limit int64) (Frame, int64) {
	for offset := from; offset < min(limit, w.Size) && w.Err == nil; offset++ {
		if f, ok := w.Frame(offset); ok {
			return f, offset
		}
	}
	return Frame{}, limit
}

// Header fills values from the file's header. It leaves them alone if that is torn or damaged.
func (w *Window) Header(name string, values []uint64) error {
	f, ok := w.Frame(0)
	if !ok {
		return w.Err
	}
	_, err := ParseHeader(name, f.Meta, values)
	return err
}

// Zero writes zeros over the bytes in [from, to) that are not zeros already.
func (w *Window) Zero(from, to int64) {
	for ; from < min(to, w.Size) && w.Err == nil; from += WindowSize {
		data := w.At(from, min(WindowSize, to-from))
		if slices.ContainsFunc(data, func(b byte) bool { return b != 0 }) {
			_, w.Err = w.File.WriteAt(make([]byte, len(data)), from)
		}
	}
}
