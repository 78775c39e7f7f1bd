package store

import (
	"encoding/binary"
	"maps"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

const (
	// passedName is the small file of the IDs that were passed durably.
	passedName = "passed"
	// maxPassed bounds those IDs, at 190 KB of file, and apart from them the ones that are only in memory.
	maxPassed = 4096
	// maxGaps is how many of the reported IDs are listed.
	maxGaps = 256
)

// passKind says why an ID was passed. A greater kind replaces a lesser.
type passKind byte

const (
	passCached   passKind = iota + 1 // in memory only
	passAdopted                      // a head of an adopted cut
	passReported                     // only its entry keeps it out of the log
	passCovered                      // reported, and the forgotten cut keeps it out too
)

// passed holds the IDs that count as delivered and never were.
type passed struct {
	kinds map[wire.ID]passKind
	// cached holds those that came as passCached, oldest first.
	cached  []wire.ID
	gaps    []wire.ID
	skipped uint64
	// under is above every reported ID that has lost its entry. No unknown message under it is appended.
	under uint64
	// above is above every ID that was ever reported.
	above uint64
}

// Skipped returns how many IDs have been passed with a report.
func (s *Store) Skipped() uint64 { return s.passed.skipped }

// Gaps returns the latest 256 of them, oldest first. The caller must not change the slice.
func (s *Store) Gaps() []wire.ID { return s.passed.gaps }

// Pass makes IDs count as Forgotten, so that they are never appended. It leaves alone those that were
// delivered. With report they are durable on return, and counted once; without, they are only cached.
// After an error nothing has changed.
func (s *Store) Pass(ids []wire.ID, report bool) error {
	if report {
		return s.passDurably(ids, passReported)
	}
	p := &s.passed
	for _, id := range ids {
		if s.Has(id) {
			continue
		}
		p.set(id, passCached)
		if p.cached = append(p.cached, id); len(p.cached) > maxPassed {
			if p.kinds[p.cached[0]] == passCached {
				delete(p.kinds, p.cached[0])
			}
			p.cached = p.cached[1:]
		}
	}
	return nil
}

func (p *passed) set(id wire.ID, kind passKind) {
	if p.kinds == nil {
		p.kinds = make(map[wire.ID]passKind)
	}
	p.kinds[id] = kind
}

func (s *Store) passDurably(ids []wire.ID, kind passKind) error {
	next, changed := s.passed, false
	for _, id := range ids {
		if was := next.kinds[id]; was >= kind || was == 0 && s.Has(id) || id.Height == 0 {
			continue
		}
		if !changed {
			next.kinds, next.gaps, changed = maps.Clone(next.kinds), slices.Clone(next.gaps), true
		}
		if next.set(id, kind); kind == passReported {
			next.skipped, next.gaps, next.above = next.skipped+1, append(next.gaps, id), max(next.above, id.Height+1)
		}
	}
	if !changed {
		return nil
	}
	next.gaps = next.gaps[max(0, len(next.gaps)-maxGaps):]
	if err := WriteFile(s.fs, s.path(passedName), next.append(nil, next.shed(s.Top()))); err != nil {
		return s.failed(err)
	}
	s.passed = next
	return nil
}

// shed keeps the durable IDs within their bound, and returns them in ascending order. The lowest go,
// since they raise under the least. One that is not below top precedes nothing in the log, so it could
// come late without harm, and must not raise under above messages that are yet to be written.
func (p *passed) shed(top uint64) []wire.ID {
	var ids []wire.ID
	for id, kind := range p.kinds {
		if kind != passCached {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, wire.ID.Compare)
	excess := max(0, len(ids)-maxPassed)
	for _, id := range ids[:excess] {
		if p.kinds[id] == passReported && id.Height <= top {
			p.under = max(p.under, id.Height+1)
		}
		delete(p.kinds, id)
	}
	return ids[excess:]
}

// append encodes the file:
//
//	skipped | under | above | count, IDs (gaps) | (ID | kind[1]) ...
func (p *passed) append(b []byte, ids []wire.ID) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, p.skipped), p.under)
	b = wire.AppendIDs(binary.AppendUvarint(b, p.above), p.gaps)
	for _, id := range ids {
		b = append(wire.AppendID(b, id), byte(p.kinds[id]))
	}
	return b
}

func parsePassed(data []byte) (passed, bool) {
	r := wire.NewReader(data)
	p := passed{skipped: r.Uvarint(), under: r.Uvarint(), above: r.Uvarint()}
	for range r.Count(maxGaps) {
		p.gaps = append(p.gaps, r.ID())
	}
	for r.Len() > 0 {
		p.set(r.ID(), passKind(r.Count(int(passCovered))))
	}
	return p, r.Err() == nil
}

// loadPassed reports whether the file is there and beyond repair.
func (s *Store) loadPassed(names []string) (lost bool, err error) {
	data, err := s.readOptional(names, passedName)
	p, ok := parsePassed(data)
	if ok {
		s.passed = p
	}
	return !ok && slices.Contains(names, passedName), err
}
