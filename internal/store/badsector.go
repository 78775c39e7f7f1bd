package store

import (
	"slices"
	"strings"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/writeoff"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/paged"
	"kestrel.example/skein/internal/store/remnant"
)

// A bad sector fails every read for good, and a fault that never ended would stop trimming and GiveUp for good. So a file is
// written off once its reads have failed for minutes on a disk that writes, syncs and reads another.

// writeOffAfter is how many probes in a row a fault must outlast. They come a second apart.
const writeOffAfter = 300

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
			g.log.File = writeoff.File{File: g.log.File}
		}
	}
}

// SectorFault returns why a file was written off, for as long as it has a damaged record or is a remnant.
// Unlike a Fault, it stops nothing.
func (s *Store) SectorFault() error {
	for w, ok := s.home.(writtenOffFS); ok; w, ok = w.FS.(writtenOffFS) {
		if slices.ContainsFunc(s.damaged, func(d damage) bool { return s.name(d.at.segment.Number, logfile.LogSuffix) == w.name }) ||
			slices.ContainsFunc(s.remnants, func(r remnant.File) bool { return s.name(r.Number, remnant.Suffix) == w.name }) {
			return w.cause
		}
	}
	return nil
}

// writtenOffFS is a folder in which one file is written off, also once it has become a remnant.
type writtenOffFS struct {
	disk.FS
	name  string
	cause error
}

func (w writtenOffFS) covers(name string) bool {
	return name == w.name || strings.Replace(name, remnant.Suffix, logfile.LogSuffix, 1) == w.name
}

func (w writtenOffFS) Open(name string) (disk.File, error) {
	file, err := w.FS.Open(name)
	if err == nil && w.covers(name) {
		file = writeoff.File{File: file}
	}
	return file, err
}
