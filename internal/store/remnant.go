package store

import (
	"cmp"
	"errors"
	"math"
	"path"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/paged"
)

// remnantSuffix ends the name of a log file that follows a part of the log that is lost.
const remnantSuffix = ".remnant"

// remnant is such a file, and how far it has been read. Its bundles are delivered again once what they cite is
// back, so the loss of one record takes no later one with it, even if no neighbour has that.
type remnant struct {
	number uint64
	// offset is how far its bundles have been offered. The first that had to wait is waiting, which ends at resume.
	offset, resume int64
	waiting        *wire.Bundle
	// ids holds the bundles that have had to wait, and their messages. Those that found no room are under unlistedUnder.
	ids           map[wire.ID]bool
	unlistedUnder uint64
	// stretches says where in the file they are, and newest is the last of them.
	stretches []stretch
	newest    wire.ID
}

// maxRemnantIDs bounds the IDs that all remnants list.
const maxRemnantIDs = 1 << 16

// remnants are in the order of their numbers.
type remnants []remnant

// rewind has them read again, after the log has lost what was not durable.
func (all remnants) rewind() {
	for i, r := range all {
		all[i] = remnant{number: r.number}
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

// list notes that b, in r, has had to wait.
func (all remnants) list(r *remnant, b *wire.Bundle) {
	listed := len(b.Messages)
	for i := range all {
		listed += len(all[i].ids)
	}
	if listed >= maxRemnantIDs {
		r.unlistedUnder = max(r.unlistedUnder, b.ID.Height+1)
		return
	}
	if r.ids == nil {
		r.ids = map[wire.ID]bool{}
	}
	r.ids[b.ID] = true
	for i := range b.Messages {
		r.ids[b.Messages[i].ID] = true
	}
}

// InRemnant reports whether id is, or may be, whole in the part of a remnant that Refill has offered.
func (s *Store) InRemnant(id wire.ID) bool {
	return slices.ContainsFunc(s.remnants, func(r remnant) bool { return r.ids[id] || id.Height < r.unlistedUnder })
}

// copyRemnant keeps a durable copy of a log file. Frames are summed with their offsets, so it takes all of it.
func (s *Store) copyRemnant(log disk.File, number uint64) error {
	data := make([]byte, log.Size())
	if err := framed.ReadFull(log, data, 0); err != nil {
		return err
	}
	number = s.remnants.free(number)
	err := framed.ReplaceFile(s.fs, s.name(number, remnantSuffix), func(file disk.File) error { return file.Append(nil, data) })
	if err == nil {
		s.remnants.add(number)
	}
	return err
}

// keepRemnant keeps a log file that Open could not use, if a commit may have covered a record in it, or while
// it shows a loss that has yet to be noted.
func (s *Store) keepRemnant(number uint64) (kept bool, err error) {
	name := s.name(number, logfile.LogSuffix)
	file, err := s.fs.Open(name)
	if err != nil {
		return false, err
	}
	w := framed.NewWindow(file)
	mark, headless, err := logMarkIn(w, name)
	_, first := w.Next(0, w.Size)
	framed.Release(file)
	if err = cmp.Or(err, w.Err); err != nil {
		return false, err
	}
	if mark[0] == 0 && (!headless || first == w.Size) {
		return !s.mayCut(), nil
	}
	if s.shortened = Shortened; !s.mayCut() {
		return true, nil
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
	left, taken := refillBundles, false
	for i := range s.remnants {
		r := &s.remnants[i]
		if r.waiting != nil && (s.Has(r.waiting.ID) || offer(r.waiting)) {
			r.offset, r.waiting, taken = r.resume, nil, true
		} else if r.waiting != nil && taken { // what was refused may follow a bundle of an earlier remnant
			r.offset = r.resume
		}
		for ; err == nil && left > 0; left-- {
			var b *wire.Bundle
			from := r.offset
			if b, r.offset, err = s.readRemnant(r.number, from); b == nil {
				break
			}
			if offer(b) {
				taken = true
				continue
			}
			r.index(b, from)
			if s.remnants.list(r, b); r.waiting == nil {
				r.waiting, r.resume = b, r.offset
			}
		}
		if r.waiting != nil && (stalled == nil || r.waiting.ID.Compare(stalled.ID) < 0) {
			stalled = r.waiting
		}
	}
	if err == nil && left > 0 && s.active().End == s.durable.End && s.frozen == 0 {
		s.remnants = slices.DeleteFunc(s.remnants, func(r remnant) bool {
			if r.waiting == nil {
				s.deleteLater(r.number, remnantSuffix)
			}
			return r.waiting == nil
		})
	}
	return stalled, left == 0, err
}

// readRemnant returns the first good bundle from offset on that the log has never had, or nil, and where to go on.
// A failed read is a fault like a log's, so it shows, and the file is written off in the end.
func (s *Store) readRemnant(number uint64, offset int64) (_ *wire.Bundle, _ int64, err error) {
	defer func() {
		err = s.noteRead(paged.Range{File: paged.FileKey{Number: number, Suffix: remnantSuffix}, Offset: 0, Length: math.MaxUint32}, err)
	}()
	file, err := s.fs.Open(s.name(number, remnantSuffix))
	if framed.Permanent(err) {
		return nil, offset, nil
	} else if err != nil {
		return nil, offset, err
	}
	defer framed.Release(file)
	for w := framed.NewWindow(file); offset < w.Size; {
		f, start := w.Next(offset, w.Size)
		h, ok := logfile.ParseRecordHead(f.Meta)
		var b *wire.Bundle
		if ok && !s.Has(h.ID) {
			raw, summed := w.Body(f.Body)
			b = s.parse(raw, h.ID, summed)
		}
		if w.Err != nil {
			return nil, offset, w.Err
		}
		if offset = max(start, f.Body.End()); b != nil && !s.Old(b) {
			return b, offset, nil
		}
	}
	return nil, offset, nil
}
