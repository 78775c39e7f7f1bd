package store

import (
	"errors"
	"io"
	"math"
	"path"
	"slices"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/paged"
)

// A backup may be the only reader of old history. So a read that fails there is a fault of the store like any other: it
// shows, and neighbours are asked for the records.

// copyError is a failed read of an image's file.
type copyError struct {
	error
	name string
}

func (e copyError) Unwrap() error { return e.error }

// copiedFile marks the errors of its reads as copyErrors.
type copiedFile struct {
	disk.File
	name string
}

func (f copiedFile) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(into, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		err = copyError{err, f.name}
	}
	return n, err
}

// CopyFailed takes an error of Image.Visit. It ignores all but failed reads of this store's files.
func (s *Store) CopyFailed(err error) {
	failed, ok := errors.AsType[copyError](err)
	if !ok || path.Dir(failed.name) != s.dir {
		return
	}
	number, numbered := segmentNumber(path.Base(failed.name))
	if !numbered { // it is the outbox, all of which is in memory
		s.outbox.Stale, s.maintenanceDue = true, true
		return
	}
	key := paged.FileKey{Number: number, Suffix: path.Ext(failed.name)}
	_ = s.noteRead(paged.Range{File: key, Offset: 0, Length: math.MaxUint32}, failed.error)
	if i := slices.IndexFunc(s.segments, func(g *segment) bool { return key == paged.FileKey{Number: g.Number, Suffix: logfile.LogSuffix} }); i >= 0 {
		s.checkSegment(s.segments[i])
	}
}
