package store

import (
	"errors"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/paged"
)

// Only a missing file, a short file or a bad checksum is a fact about data. Any other failure of a read says nothing of
// what the bytes hold. Most lookups have no error to return, so the failure is kept as a fault until the same bytes have been
// read. While it stands, a "no" from the store may mean that it could not look. So nothing is trimmed or cut, and
// a caller that acts on a "no" asks ReadFault after it.

// ErrUnreadable means that the disk has failed a read, of bytes that may well be whole.
var ErrUnreadable = errors.New("the disk cannot be read")

// maxUnread bounds the failed reads that are kept. Any others fail again when they are next made.
const maxUnread = maxDamaged

// unread is the reads that have failed, and the error of the first.
type unread struct {
	ranges []paged.Range
	err    error
	// probes counts those that have failed. blamed is true if the last could open the first range's file, and not read it.
	probes int
	blamed bool
}

func (u *unread) writeOffDue() bool { return u.probes >= writeOffAfter && u.blamed }

// ReadFault returns an ErrUnreadable from the moment that a read fails until Probe has read the same bytes.
func (s *Store) ReadFault() error { return s.unread.err }

// MayHold reports whether the log may hold id, although Get has just returned nil, because the disk fails.
func (s *Store) MayHold(id wire.ID) bool {
	if s.unread.err == nil {
		return false
	}
	verdict, err := s.lookup(id)
	return verdict == Held || errors.Is(err, ErrUnreadable)
}

// noteRead takes the result of a read. It returns nil and facts about the data as they are, and keeps any other error as a fault.
func (s *Store) noteRead(r paged.Range, err error) error {
	if err == nil || framed.Permanent(err) {
		return err
	}
	err = fmt.Errorf("%w: %w", ErrUnreadable, err)
	u := &s.unread
	if u.err == nil {
		u.err = err
	}
	if len(u.ranges) < maxUnread && !slices.Contains(u.ranges, r) {
		u.ranges = append(u.ranges, r)
	}
	if a := s.cache; a != nil { // the fault may lie in a descriptor
		a.log.Close()
		a.pages.Close()
	}
	return err
}

// readAgain repeats the reads that have failed, up to the first that still does. If none does, the fault is over.
func (s *Store) readAgain() {
	s.inspect()
	u := &s.unread
	for ; len(u.ranges) > 0; u.ranges = u.ranges[1:] {
		if opened, err := s.readRange(u.ranges[0]); err != nil && !framed.Permanent(err) {
			u.probes, u.blamed = u.probes+1, opened && framed.BlamesBytes(err)
			return
		}
	}
	*u = unread{}
	for _, d := range slices.Clone(s.damaged) {
		p, err := s.place(d.at.segment, d.at.record)
		if err != nil {
			continue
		}
		if b, _ := s.readBody(d.at.segment, &p); b != nil { // a failure begins a new fault
			s.clearDamage(d.at, b)
		}
	}
}

func (s *Store) readRange(r paged.Range) (opened bool, err error) {
	file, err := s.fs.Open(s.name(r.File.Number, r.File.Suffix))
	if err != nil {
		return false, err
	}
	defer framed.Release(file)
	w := framed.NewWindow(file)
	w.Size = min(w.Size, r.Offset+r.Length) // a bad sector beyond the range is not this read's
	for offset := r.Offset; offset < w.Size; offset += framed.WindowSize {
		w.At(offset, framed.WindowSize)
	}
	return true, w.Err
}
