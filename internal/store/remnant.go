package store

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

// remnantSuffix ends the name of a log file that follows a part of the log that is lost.
const remnantSuffix = ".remnant"

// remnant is such a file, and how far it has been read. Its bundles are delivered again once what they cite is
// back, so the loss of one record takes no later one with it, even if no neighbour has that.
type remnant struct {
	number uint64
	// next is the first bundle that the log lacks, which ends at offset, or nil.
	next   *wire.Bundle
	offset int64
	// ahead is how far the bundles after next have been offered since an earlier one was last taken.
	ahead int64
}

// remnants are in the order of their numbers.
type remnants []remnant

// rewind has them read again, after the log has lost what was not durable.
func (all remnants) rewind() {
	for i, r := range all {
		all[i] = remnant{number: r.number}
	}
}

// lookAgain has the bundles that were refused offered again, after the log has taken an earlier one.
func (all remnants) lookAgain() {
	for i := range all {
		all[i].ahead = 0
	}
}

// free returns the first number from that one on that no remnant has.
func (all remnants) free(number uint64) uint64 {
	for _, r := range all {
		if r.number == number {
			number++
		}
	}
	return number
}

func (all *remnants) add(number uint64) {
	*all = append(*all, remnant{number: number})
	slices.SortFunc(*all, func(a, b remnant) int { return cmp.Compare(a.number, b.number) })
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
	number = s.remnants.free(number)
	err := replaceFile(s.fs, s.name(number, remnantSuffix), func(file disk.File) error { return file.Append(nil, data) })
	if err == nil {
		s.remnants.add(number)
	}
	return err
}

// reopen closes the files, deletes the manifest, calls cut, and scans the whole log again.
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
	s.options.Salt = mix(s.options.Salt, 1) // positions after the cut must not be used again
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
	number = s.remnants.free(number)
	s.remnants.add(number)
	return true, errors.Join(s.fs.Rename(name, s.name(number, remnantSuffix)), s.fs.SyncDir(s.dir))
}

func (s *Store) loadRemnants(names []string) {
	for _, name := range names {
		if number, numbered := segmentNumber(name); numbered && path.Ext(name) == remnantSuffix {
			s.remnants.add(number)
		}
	}
}

// refillBundles is how many bundles one call of Refill reads.
const refillBundles = 256

// Refill offers the bundles of the remnants that the log lacks, in their order. Offer reports whether the log has
// taken one. Those after a bundle that must wait are offered too, since they may not depend on it.
//
// Refill returns the lowest bundle that waits, or nil, and whether it has left more to offer. Call it again after each
// commit: it deletes a remnant once the log on disk has all of it.
func (s *Store) Refill(offer func(*wire.Bundle) bool) (stalled *wire.Bundle, more bool, err error) {
	left := refillBundles
	for i := range s.remnants {
		r := &s.remnants[i]
		for ; err == nil; left-- {
			if r.next == nil || s.Has(r.next.ID) {
				before := r.offset
				if r.next, r.offset, err = s.readRemnant(r.number, before); r.offset > before {
					s.remnants[i:].lookAgain()
				}
			}
			if r.next == nil || left == 0 || !offer(r.next) {
				break
			}
			r.next = nil
		}
		for r.ahead = max(r.ahead, r.offset); err == nil && r.next != nil && left > 0; left-- {
			var b *wire.Bundle
			if b, r.ahead, err = s.readRemnant(r.number, r.ahead); b == nil {
				break
			}
			offer(b)
		}
		if r.next != nil && (stalled == nil || r.next.ID.Compare(stalled.ID) < 0) {
			stalled = r.next
		}
	}
	if err == nil && s.active().end == s.durable.end && s.frozen == 0 {
		s.remnants = slices.DeleteFunc(s.remnants, func(r remnant) bool {
			if r.next == nil {
				s.deleteLater(r.number, remnantSuffix)
			}
			return r.next == nil
		})
	}
	return stalled, left == 0, err
}

// EachRemnant shows visit every bundle of the remnants that the log lacks.
func (s *Store) EachRemnant(visit func(*wire.Bundle)) error {
	for _, r := range s.remnants {
		b, offset, err := s.readRemnant(r.number, 0)
		for ; b != nil; b, offset, err = s.readRemnant(r.number, offset) {
			visit(b)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readRemnant returns the first good bundle from offset on that the log has never had, or nil, and where to go on.
func (s *Store) readRemnant(number uint64, offset int64) (*wire.Bundle, int64, error) {
	file, err := s.fs.Open(s.name(number, remnantSuffix))
	if permanent(err) {
		return nil, offset, nil
	} else if err != nil {
		return nil, offset, err
	}
	defer release(file)
	for w := newWindow(file); offset < w.size; {
		f, start := w.seek(offset, w.size)
		h, ok := parseRecordHead(f.meta)
		var b *wire.Bundle
		if ok && !s.Has(h.id) {
			raw, summed := w.body(f.body)
			b = s.parse(raw, h.id, summed)
		}
		if w.err != nil {
			return nil, offset, w.err
		}
		if offset = max(start, f.body.end()); b != nil && !s.Old(b) {
			return b, offset, nil
		}
	}
	return nil, offset, nil
}
