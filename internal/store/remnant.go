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
	"kestrel.example/skein/internal/store/remnant"
)

// copyRemnant keeps a durable copy of a log file. Frames are summed with their offsets, so it takes all of it.
func (s *Store) copyRemnant(log disk.File, number uint64) error {
	data := make([]byte, log.Size())
	if err := framed.ReadFull(log, data, 0); err != nil {
		return err
	}
	number = s.remnants.Free(number)
	err := framed.ReplaceFile(s.fs, s.name(number, remnant.Suffix), func(file disk.File) error { return file.Append(nil, data) })
	if err == nil {
		s.remnants.Add(number)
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
	number = s.remnants.Free(number)
	s.remnants.Add(number)
	return true, errors.Join(s.fs.Rename(name, s.name(number, remnant.Suffix)), s.fs.SyncDir(s.dir))
}

func (s *Store) loadRemnants(names []string) {
	for _, name := range names {
		if number, numbered := segmentNumber(name); numbered && path.Ext(name) == remnant.Suffix {
			s.remnants.Add(number)
		}
	}
}

// Refill is [remnant.Set.Refill]. Call it again after each commit: it deletes a remnant once the log on disk has all of it.
func (s *Store) Refill(offer func(*wire.Bundle) bool) (stalled *wire.Bundle, more bool, err error) {
	stalled, more, err = s.remnants.Refill(remnantLog{s}, offer)
	if err == nil && !more && s.active().End == s.durable.End && s.frozen == 0 {
		s.remnants = slices.DeleteFunc(s.remnants, func(r remnant.File) bool {
			if !r.Waits() {
				s.deleteLater(r.Number, remnant.Suffix)
			}
			return !r.Waits()
		})
	}
	return stalled, more, err
}

// InRemnant reports whether id is, or may be, whole in the part of a remnant that Refill has offered.
func (s *Store) InRemnant(id wire.ID) bool { return s.remnants.MayHold(id) }

// GetSetAside is Get for what waits in a remnant. After an error it may be there all the same.
func (s *Store) GetSetAside(id wire.ID) (*wire.Bundle, error) {
	return s.remnants.Get(remnantLog{s}, id)
}

// ListSetAside is [remnant.Set.Waiting].
func (s *Store) ListSetAside(from wire.ID) ([]wire.ID, bool) { return s.remnants.Waiting(from) }

// RemnantHeads returns the last bundle that waits in each remnant.
func (s *Store) RemnantHeads() []wire.ID { return s.remnants.Heads(remnantLog{s}) }

// remnantLog is a store as its remnants see it.
type remnantLog struct{ *Store }

// ReadRemnant takes a failed read for a fault like a log's, so it shows, and the file is written off in the end.
func (s remnantLog) ReadRemnant(number uint64, offset int64) (_ *wire.Bundle, _ int64, err error) {
	defer func() {
		err = s.noteRead(paged.Range{File: paged.FileKey{Number: number, Suffix: remnant.Suffix}, Offset: 0, Length: math.MaxUint32}, err)
	}()
	file, err := s.fs.Open(s.name(number, remnant.Suffix))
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
