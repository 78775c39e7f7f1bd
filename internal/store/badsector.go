package store

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/paged"
)

// A bad sector fails every read for good, and a fault that never ended would stop trimming and GiveUp for good. So a file is
// written off once its reads have failed for minutes on a disk that writes, syncs and reads another. What cannot be read of it
// then shows as zeros, which is damage like any other. Only a write into such a block overwrites it, so other bytes that come back still count.

const (
	// writeOffAfter is how many probes in a row a fault must outlast. They come a second apart.
	writeOffAfter = 300
	// blockSize is the unit in which the system reads a file.
	blockSize = 4096
)

// writeOff follows a commit whose probe has worked, when no other goroutine uses the files.
func (s *Store) writeOff() {
	u := &s.unread
	if !u.writeOffDue() {
		return
	}
	key := u.ranges[0].File
	s.home = writtenOffFS{s.home, s.name(key.Number, key.Suffix), u.err}
	s.fs, u.blamed = s.home, false
	s.closeReadCache()
	for _, g := range s.segments[s.sealed:] {
		if g.log.File != nil && key == (paged.FileKey{Number: g.Number, Suffix: logfile.LogSuffix}) {
			g.log.File = writtenOffFile{g.log.File}
		}
	}
}

// SectorFault returns why a file was written off, for as long as it has a damaged record or is a remnant.
// Unlike a Fault, it stops nothing.
func (s *Store) SectorFault() error {
	for w, ok := s.home.(writtenOffFS); ok; w, ok = w.FS.(writtenOffFS) {
		if slices.ContainsFunc(s.damaged, func(d damage) bool { return s.name(d.at.segment.Number, logfile.LogSuffix) == w.name }) ||
			slices.ContainsFunc(s.remnants, func(r remnant) bool { return s.name(r.number, remnantSuffix) == w.name }) {
			return w.cause
		}
	}
	return nil
}

// readsBack reports whether data, which has just been written, can be read. Only a file that was written off is in doubt.
func readsBack(file disk.File, data []byte, offset int64) bool {
	if _, doubted := file.(writtenOffFile); !doubted {
		return true
	}
	read := make([]byte, len(data))
	return framed.ReadFull(file, read, offset) == nil && bytes.Equal(read, data)
}

// writtenOffFS is a folder in which one file is written off, also once it has become a remnant.
type writtenOffFS struct {
	disk.FS
	name  string
	cause error
}

func (w writtenOffFS) covers(name string) bool {
	return name == w.name || strings.Replace(name, remnantSuffix, logfile.LogSuffix, 1) == w.name
}

func (w writtenOffFS) Open(name string) (disk.File, error) {
	file, err := w.FS.Open(name)
	if err == nil && w.covers(name) {
		file = writtenOffFile{file}
	}
	return file, err
}

type writtenOffFile struct{ disk.File }

// ReadAt gives zeros for each block that cannot be read.
func (f writtenOffFile) ReadAt(into []byte, offset int64) (n int, err error) {
	if n, err = f.File.ReadAt(into, offset); !framed.BlamesBytes(err) {
		return n, err
	}
	there := int(min(int64(len(into)), max(0, f.Size()-offset)))
	for n = 0; n < there; {
		at := offset + int64(n)
		block := into[n:min(there, n+int(blockSize-at%blockSize))]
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
func (f writtenOffFile) WriteAt(data []byte, offset int64) (int, error) {
	if n, err := f.File.WriteAt(data, offset); !framed.BlamesBytes(err) || errors.Is(err, disk.ErrFull) {
		return n, err
	}
	from, end := offset-offset%blockSize, offset+int64(len(data))
	blocks := make([]byte, max(end, min(f.Size(), (end+blockSize-1)/blockSize*blockSize))-from)
	if _, err := f.ReadAt(blocks, from); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	copy(blocks[offset-from:], data)
	if _, err := f.File.WriteAt(blocks, from); err != nil {
		return 0, err
	}
	return len(data), nil
}
