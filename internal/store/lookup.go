package store

import (
	"cmp"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
)

// recordRef names a record.
type recordRef struct {
	segment *segment
	record  int
}

// find returns the record that is, or that logged, k. Its segment is nil if there is none.
func (s *Store) find(k *wire.ID) (at recordRef, failure error) {
	height := k.Height
	for _, g := range s.reaching(height) {
		if height < g.Low || height > g.High {
			continue
		}
		switch n, found, err := s.findIn(g, k); {
		case found:
			return recordRef{g, n}, nil
		case err != nil && (failure == nil || err != errUnsure): //nolint:errorlint // never wrapped
			failure = err
		}
	}
	return recordRef{}, failure
}

// reaching returns the segments from the first that reached height. That one holds nearly all of that height,
// and the later ones only what came late.
func (s *Store) reaching(height uint64) []*segment {
	return s.segments[logfile.SearchBack(len(s.segments), func(i int) bool { return s.segments[i].End.Top >= height }):]
}

// Durable reports whether the log holds id, synced and not known to be damaged.
func (s *Store) Durable(id wire.ID) bool {
	at, _ := s.find(&id)
	return at.segment != nil && s.durableAt(at)
}

// Logged reports whether the log has a synced record of id, be it damaged or not. The app may have read it.
func (s *Store) Logged(id wire.ID) bool {
	at, _ := s.find(&id)
	return at.segment != nil && at.record < s.durableRecords(at.segment)
}

func (s *Store) durableAt(at recordRef) bool {
	return at.record < s.durableRecords(at.segment) && s.damageAt(at) < 0 &&
		indexOfRecord(s.mended, at) < 0 && indexOfRecord(s.commit.mend.records, at) < 0
}

func (s *Store) durableRecords(g *segment) int {
	switch {
	case g.Number < s.durable.Number:
		return g.Records
	case g.Number == s.durable.Number:
		return s.durable.Records
	}
	return 0
}

// Get returns a delivered bundle, or a message of a packed bundle as a solo one. It returns nil if id is
// absent or damaged.
func (s *Store) Get(id wire.ID) *wire.Bundle {
	at, _ := s.find(&id)
	if at.segment == nil {
		return nil
	}
	b, err := s.load(at)
	if err != nil {
		return nil
	}
	if b.ID == id {
		return s.restored(b)
	}
	if m := b.Find(id); m != nil {
		return m.Alone()
	}
	return nil
}

// Enclosing returns the packed bundle that logged the message id, if one did and it can be served.
func (s *Store) Enclosing(id wire.ID) (wire.ID, bool) {
	at, _ := s.find(&id)
	if at.segment == nil || s.damageAt(at) >= 0 {
		return wire.ID{}, false
	}
	p, err := s.place(at.segment, at.record)
	return p.ID, err == nil && p.ID != id
}

// List appends to into, as far as its capacity, the lowest IDs of delivered bundles that are at least
// from and whose heights are less than below, in ascending order. With ErrUnreadable some may be left out.
func (s *Store) List(from wire.ID, below uint64, into []wire.ID) (_ []wire.ID, failure error) {
	found := into[len(into):]
	// keep merges one segment's next ID into found, and reports whether a later one could follow it.
	keep := func(r wire.ID) bool {
		i := logfile.SearchBack(len(found), func(i int) bool { return found[i].Compare(r) >= 0 })
		if r.Height >= below || i == cap(found) {
			return false
		}
		if i == len(found) || found[i] != r {
			found = slices.Insert(found[:min(len(found), cap(found)-1)], i, r)
		}
		if len(found) == cap(found) {
			below = found[len(found)-1].Height + 1
		}
		return true
	}
	for _, g := range s.reaching(from.Height) {
		if g.High >= from.Height && g.LowBundle < below {
			if err := s.walk(g, &from, keep); !framed.Permanent(err) { // a segment that is lost has nothing to list
				failure = cmp.Or(failure, err)
			}
		}
	}
	return into[:len(into)+len(found)], failure
}
