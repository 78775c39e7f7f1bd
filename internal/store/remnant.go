package store

import (
	"errors"
	"path"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// remnantSuffix ends the name of a log file that follows a part of the log that is lost.
const remnantSuffix = ".remnant"

// remnants are such files. Their bundles are delivered again once what they cite is back, so the loss of one
// segment takes no other with it, even if no neighbour has that.
type remnants struct {
	numbers []uint64 // ascending
	// next is the bundle that ends at offset in the first file, or nil.
	next   *wire.Bundle
	offset int64
}

// Lost reports whether a segment has lost both its index and some of its records. Lookups that may concern
// it fail until CutBack.
func (s *Store) Lost() bool { return s.lost }

// CutBack ends the log where it is no longer whole, so that the rest is delivered again. As after a failed
// commit, all that was not durable is forgotten. Positions after the cut are stale. No commit may be
// running. After an error the store is closed, until a later call works.
func (s *Store) CutBack() error {
	if s.frozen > 0 {
		return ErrFrozen
	}
	if _, closed := s.fs.(closedFS); !closed {
		s.rollBack()
		s.rollBackOutbox()
		s.closeFiles()
	}
	if err := remove(s.home, s.path(manifestName)); err != nil {
		return s.failed(err)
	}
	fresh, err := Open(s.home, s.dir, s.options)
	if err != nil {
		return s.failed(err)
	}
	*s = *fresh
	return nil
}

// keepRemnant keeps a log file that Open could not use, if a commit had covered any of it.
func (s *Store) keepRemnant(number uint64) (kept bool, err error) {
	name := s.name(number, logSuffix)
	file, err := s.fs.Open(name)
	if err != nil {
		return false, err
	}
	var mark [logMarkValues]uint64
	err = newWindow(file).header(name, mark[:])
	if release(file); err != nil || mark[0] == 0 {
		return false, err
	}
	for slices.Contains(s.remnants.numbers, number) {
		number++
	}
	s.remnants.numbers = append(s.remnants.numbers, number)
	slices.Sort(s.remnants.numbers)
	return true, errors.Join(s.fs.Rename(name, s.name(number, remnantSuffix)), s.fs.SyncDir(s.dir))
}

func (s *Store) loadRemnants(names []string) {
	for _, name := range names {
		if number, numbered := segmentNumber(name); numbered && path.Ext(name) == remnantSuffix {
			s.remnants.numbers = append(s.remnants.numbers, number)
		}
	}
}

// Remnant returns the first bundle that was cut from the log whole and has not been delivered again, or nil.
// Ask again after each delivery of it, and after each commit.
func (s *Store) Remnant() (*wire.Bundle, error) {
	for o := &s.remnants; len(o.numbers) > 0; {
		if o.next != nil && !s.Has(o.next.ID) && !s.Old(o.next) {
			return o.next, nil
		}
		name := s.name(o.numbers[0], remnantSuffix)
		if err := s.readRemnant(name); err != nil && !ruined(err) {
			return nil, err
		}
		if o.next != nil {
			continue
		}
		if s.active().end != s.durable.end || s.frozen > 0 {
			break
		}
		if err := remove(s.fs, name); err != nil {
			return nil, err
		}
		*o = remnants{numbers: o.numbers[1:]}
	}
	return nil, nil
}

// readRemnant moves on to the next good bundle that the log lacks, if there is one.
func (s *Store) readRemnant(name string) error {
	o := &s.remnants
	file, err := s.fs.Open(name)
	if o.next = nil; err != nil {
		return err
	}
	defer release(file)
	for w := newWindow(file); o.next == nil && o.offset < w.size; {
		f, start := w.seek(o.offset, w.size)
		h, ok := parseRecordHead(f.meta)
		if ok && !s.Has(h.id) {
			raw, summed := w.body(f.body)
			o.next = s.parse(raw, h.id, summed)
		}
		if w.err != nil {
			return w.err
		}
		o.offset = max(start, f.body.end())
	}
	return nil
}
