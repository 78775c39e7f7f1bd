package store

import (
	"errors"
	"io/fs"
	"path"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

// remnantSuffix ends the name of a log file that follows a part of the log that is lost.
const remnantSuffix = ".remnant"

// maxPostponed bounds the bundles of remnants that wait in the caller's memory.
const maxPostponed = 1024

// remnants are such files. Their bundles are delivered again once what they cite is back, so the loss of one
// segment takes no other with it, even if no neighbour has that.
type remnants struct {
	numbers []uint64 // ascending
	// next is the bundle that ends at offset in numbers[file], or nil.
	next      *wire.Bundle
	file      int
	offset    int64
	postponed []wire.ID
}

func (o *remnants) rewind() { *o = remnants{numbers: o.numbers} }

// claim lists the first free number from that one on.
func (o *remnants) claim(number uint64) uint64 {
	for slices.Contains(o.numbers, number) {
		number++
	}
	o.numbers = append(o.numbers, number)
	slices.Sort(o.numbers)
	o.rewind()
	return number
}

// Lost reports whether a segment has lost both its index and some of its records. Lookups that may concern
// it fail until CutBack.
func (s *Store) Lost() bool { return s.lost }

// CutBack ends the log where it is no longer whole, so that the rest is delivered again. As after a failed
// commit, all that was not durable is forgotten. Positions after the cut are stale. No commit may be
// running. After an error the store is closed, until a later call works.
func (s *Store) CutBack() error { return s.reopen(func() error { return nil }) }

// CutOut is CutBack to just before a damaged record, which then no longer counts as delivered. All that followed
// it is kept as remnants. After ErrNotCut the store is as it was.
func (s *Store) CutOut(id wire.ID) error {
	i := s.damageOf(id)
	if i < 0 || s.frozen > 0 {
		return ErrNotCut
	}
	at := s.damaged[i].at
	name, end := s.name(at.segment.number, logSuffix), headerSize(logMarkValues)
	if at.record > 0 {
		before, err := s.place(at.segment, at.record-1)
		if err != nil {
			return errors.Join(ErrNotCut, err)
		}
		end = before.body.end()
	}
	file, err := s.fs.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return s.CutBack()
	} else if err != nil {
		return errors.Join(ErrNotCut, s.failed(err))
	}
	defer release(file)
	if err := s.copyRemnant(file, at.segment.number); err != nil {
		return errors.Join(ErrNotCut, s.failed(err))
	}
	return s.reopen(func() error { return (&tail{file: file}).adopt(min(end, file.Size())) })
}

// copyRemnant keeps a durable copy of a log file. Frames are summed with their offsets, so it takes all of it.
func (s *Store) copyRemnant(log disk.File, number uint64) error {
	data := make([]byte, log.Size())
	if err := readFull(log, data, 0); err != nil {
		return err
	}
	next := remnants{numbers: slices.Clone(s.remnants.numbers)}
	err := replaceFile(s.fs, s.name(next.claim(number), remnantSuffix), func(file disk.File) error { return file.Append(nil, data) })
	if err == nil {
		s.remnants = next
	}
	return err
}

// Shortened reports whether the log has lost a synced end that may have held this node's messages.
func (s *Store) Shortened() bool { return s.shortened && s.outbox.serial > 0 }

// reopen closes the files, has cut change them once no manifest vouches for them, and scans the log anew.
func (s *Store) reopen(cut func() error) error {
	if s.frozen > 0 {
		return ErrFrozen
	}
	if _, closed := s.fs.(closedFS); !closed {
		s.rollBack()
		s.rollBackOutbox()
		s.closeFiles()
	}
	s.lost = true // until Open has worked
	if err := remove(s.home, s.path(manifestName)); err != nil {
		return s.failed(err)
	}
	if err := s.home.SyncDir(s.dir); err != nil {
		return s.failed(err)
	}
	if err := cut(); err != nil {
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
	return true, errors.Join(s.fs.Rename(name, s.name(s.remnants.claim(number), remnantSuffix)), s.fs.SyncDir(s.dir))
}

func (s *Store) loadRemnants(names []string) {
	for _, name := range names {
		if number, numbered := segmentNumber(name); numbered && path.Ext(name) == remnantSuffix {
			s.remnants.numbers = append(s.remnants.numbers, number)
		}
	}
}

// Remnant returns the next bundle that was cut from the log whole and has not been delivered again, or nil.
// Ask again after each delivery of it or Postpone, and after each commit.
func (s *Store) Remnant() (*wire.Bundle, error) {
	for o := &s.remnants; len(o.numbers) > 0; {
		if len(o.postponed) > 0 && s.Has(o.postponed[0]) {
			o.rewind()
		}
		if o.file == len(o.numbers) || len(o.postponed) == maxPostponed {
			break
		}
		if o.next != nil && !s.Has(o.next.ID) && !s.Old(o.next) {
			return o.next, nil
		}
		name := s.name(o.numbers[o.file], remnantSuffix)
		if err := s.readRemnant(name); err != nil && !ruined(err) {
			return nil, err
		}
		if o.next != nil {
			continue
		}
		if len(o.postponed) > 0 {
			o.file, o.offset = o.file+1, 0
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

// Postpone has Remnant go on past its last bundle, which waits for something. That stays on disk, and the
// postponed bundles are looked at again once the first of them is delivered or passed.
func (s *Store) Postpone() {
	if o := &s.remnants; o.next != nil {
		o.postponed, o.next = append(o.postponed, o.next.ID), nil
	}
}

// Postponed returns those bundles, in the order of the log. The caller must not change the slice.
func (s *Store) Postponed() []wire.ID { return s.remnants.postponed }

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
