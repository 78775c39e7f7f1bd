// Package behind puts off appends until a commit needs them. A keeper appends with its engine's lock held, where a system call
// costs every channel its time. The commit runs with that lock free, and writes all that a file has taken in one call.
//
// So an append may fail late: in Present or Sync, as it can on any volume that allocates late.
package behind

import (
	"io"
	"path"
	"slices"
	"sync"

	"kestrel.example/skein/internal/store/disk"
)

const (
	// An append that would take a file's buffer past softLimit has it written first, unless a write is under way.
	softLimit = 128 << 10
	// At hardLimit that write is taken to hang, and appends fail.
	hardLimit = 4 << 20
)

// FS buffers the appends to the files with one suffix. It is meant for the few files of one store.
type FS struct {
	disk.FS
	suffix string

	mu sync.Mutex
	// appended holds the open files that have had an append.
	appended []*file
}

// New returns fsys with the appends put off for the files whose names have that suffix.
func New(fsys disk.FS, suffix string) *FS { return &FS{FS: fsys, suffix: suffix} }

// Open implements disk.FS. The new handle shows all that others have appended so far.
func (b *FS) Open(name string) (disk.File, error) { return b.open(name, b.FS.Open) }

// Create implements disk.FS.
func (b *FS) Create(name string) (disk.File, error) { return b.open(name, b.FS.Create) }

func (b *FS) open(name string, open func(string) (disk.File, error)) (disk.File, error) {
	if path.Ext(name) != b.suffix {
		return open(name)
	}
	b.mu.Lock()
	appended := slices.Clone(b.appended)
	b.mu.Unlock()
	for _, other := range appended {
		if other.name != name {
			continue
		}
		if err := other.flush(); err != nil {
			return nil, err
		}
	}
	opened, err := open(name)
	if err != nil {
		return nil, err
	}
	return &file{File: opened, fs: b, name: name}, nil
}

type file struct {
	disk.File
	fs   *FS
	name string
	// listed is true once it is among the file system's appended.
	listed bool

	// writing is held while the buffer is written or cut. It comes before mu.
	writing sync.Mutex

	mu sync.Mutex // guards the rest, and is never held for a system call
	// buffer holds the bytes from offset on, unless it is empty. Its bytes never change, since a write may be reading them.
	buffer []byte
	offset int64
	// failing is true from a failed write until a good one. Appends are then not put off, so that each reports its own error.
	failing bool
}

func (f *file) buffered() (buffer []byte, offset int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.buffer, f.offset
}

func (f *file) Size() int64 {
	if buffer, offset := f.buffered(); len(buffer) > 0 {
		return offset + int64(len(buffer))
	}
	return f.File.Size()
}

func (f *file) Append(head, shared []byte) error {
	if !f.listed {
		f.fs.mu.Lock()
		f.listed, f.fs.appended = true, append(f.fs.appended, f)
		f.fs.mu.Unlock()
	}
	f.mu.Lock()
	size, failing := len(f.buffer)+len(head)+len(shared), f.failing
	f.mu.Unlock()
	if (failing || size > softLimit) && f.writing.TryLock() {
		defer f.writing.Unlock()
		return f.appendNow(head, shared)
	}
	if size > hardLimit {
		return disk.ErrHung
	}
	end := f.Size()
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.buffer) == 0 {
		f.offset = end
	}
	f.buffer = append(append(slices.Grow(f.buffer, len(head)+len(shared)), head...), shared...)
	return nil
}

// appendNow follows what the buffer holds. The caller holds writing.
func (f *file) appendNow(head, shared []byte) error {
	if err := f.write(); err != nil {
		return err
	}
	err := f.File.Append(head, shared)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failing = err != nil
	return err
}

func (f *file) flush() error {
	f.writing.Lock()
	defer f.writing.Unlock()
	return f.write()
}

// write gives the file what the buffer holds. After a failure the buffer still has it. The caller holds writing.
func (f *file) write() error {
	buffer, offset := f.buffered()
	if len(buffer) == 0 {
		return nil
	}
	_, err := f.File.WriteAt(buffer, offset)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.failing = err != nil; f.failing {
		return err
	}
	if f.buffer, f.offset = f.buffer[len(buffer):], offset+int64(len(buffer)); len(f.buffer) == 0 {
		f.buffer = nil
	}
	return nil
}

func (f *file) ReadAt(into []byte, offset int64) (read int, err error) {
	buffer, from := f.buffered()
	if len(buffer) == 0 || offset+int64(len(into)) <= from {
		return f.File.ReadAt(into, offset)
	}
	if offset < from {
		if read, err = f.File.ReadAt(into[:from-offset], offset); int64(read) < from-offset {
			return read, err
		}
	}
	if read += copy(into[read:], buffer[min(max(0, offset-from), int64(len(buffer))):]); read < len(into) {
		return read, io.EOF
	}
	return read, nil
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if buffer, from := f.buffered(); len(buffer) > 0 && offset+int64(len(data)) > from {
		if err := f.flush(); err != nil {
			return 0, err
		}
	}
	return f.File.WriteAt(data, offset)
}

// Truncate also removes what a failed write has left of the buffer in the file.
func (f *file) Truncate(size int64) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	buffer, from := f.buffered()
	if len(buffer) == 0 {
		return f.File.Truncate(size)
	}
	if err := f.File.Truncate(min(size, from)); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.buffer = slices.Clip(buffer[:min(max(0, size-from), int64(len(buffer)))])
	return nil
}

func (f *file) Sync() error {
	if err := f.flush(); err != nil {
		return err
	}
	return f.File.Sync()
}

// Present also writes the buffer, since a journal stands in only for bytes that a file has been given.
func (f *file) Present() error {
	if err := f.flush(); err != nil {
		return err
	}
	return f.File.Present()
}

// Close may lose the buffer, as a power cut may lose anything else that was not synced.
func (f *file) Close() error {
	_ = f.flush()
	f.fs.mu.Lock()
	f.fs.appended = slices.DeleteFunc(f.fs.appended, func(other *file) bool { return other == f })
	f.fs.mu.Unlock()
	return f.File.Close()
}
