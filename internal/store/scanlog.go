package store

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
)

// This file reads the log in its own order, as stored bytes. Nothing here parses a bundle unless its checksum fails.

// Cursor is the place of a record in the log. A later record has a greater cursor, and the cursors of two neighbours
// in one segment differ by one. A cursor is valid only while the store is open, and must not be stored or sent.
type Cursor uint64

const cursorShift = 32

func cursorAt(g *segment, record int) Cursor { return Cursor(g.Number<<cursorShift) + Cursor(record) }

// Stored is a bundle in the form in which the log has it. Raw must not be changed.
type Stored struct {
	ID  wire.ID
	Raw []byte
}

// Locate returns the cursor of the durable record that is id, or that logged the message id.
func (s *Store) Locate(id wire.ID) (Cursor, bool) {
	at, _ := s.find(&id)
	if at.segment == nil || at.record >= s.durableRecords(at.segment) {
		return 0, false
	}
	return cursorAt(at.segment, at.record), true
}

// FirstAbove returns the cursor of the first durable record that is higher than a height. If there is none, it returns
// the cursor after the last durable record.
func (s *Store) FirstAbove(height uint64) Cursor {
	end := Cursor(s.durable.Number<<cursorShift) + Cursor(s.durable.Records)
	if height >= s.durable.End.Top {
		return end
	}
	// A bundle follows its parents in the log. So the first record above a height is among the lowest above it.
	const candidates = 64
	ids, _ := s.List(wire.ID{Height: height + 1}, wire.MaxHeight+1, make([]wire.ID, 0, candidates))
	for _, id := range ids {
		if at, found := s.Locate(id); found {
			end = min(end, at)
		}
	}
	return end
}

// TrimmedUnder returns a height that is above every record that has been trimmed, or 0 if none has.
func (s *Store) TrimmedUnder() uint64 {
	if s.First().Index == 0 {
		return 0
	}
	return s.segments[0].Start.Top + 1
}

// BytesFrom returns about how many bytes the log has from a cursor on.
func (s *Store) BytesFrom(from Cursor) (bytes int64) {
	for _, g := range s.segmentsFrom(from) {
		if first := firstRecord(g, from); first < g.Records {
			p, _ := s.place(g, first)
			bytes += g.Size - int64(p.Body.Offset)
		}
	}
	return bytes
}

// Scan returns the durable records from a cursor on for which wanted is true, until they have about so many bytes. It
// also returns the cursor at which to go on, and whether that is the end of the durable log. It leaves out records that
// cannot be read, and notes their damage.
func (s *Store) Scan(from Cursor, bytes int, wanted func(wire.ID) bool) (records []Stored, next Cursor, ended bool) {
	for _, g := range s.segmentsFrom(from) {
		const shortRecord = 160 // growing the slice would cost as much as reading the records
		run := make([]placed, 0, max(0, min(s.durableRecords(g)-firstRecord(g, from), bytes/shortRecord+1)))
		for n := firstRecord(g, from); n < s.durableRecords(g); n++ {
			if bytes <= 0 {
				return s.appendRun(records, run), from, false
			}
			p, err := s.place(g, n)
			from = cursorAt(g, n+1)
			if err == nil && wanted(p.ID) {
				run, bytes = append(run, placed{recordRef{g, n}, p}), bytes-int(p.Body.Length)
			} else {
				records, run = s.appendRun(records, run), run[:0]
			}
		}
		records = s.appendRun(records, run)
	}
	return records, from, true
}

// Latest yields the IDs of the log's records, last first.
func (s *Store) Latest(yield func(wire.ID) bool) {
	for i := len(s.segments) - 1; i >= 0; i-- {
		g := s.segments[i]
		for n := g.Records - 1; n >= 0; n-- {
			p, err := s.place(g, n)
			if err != nil || !yield(p.ID) {
				return
			}
		}
	}
}

func (s *Store) segmentsFrom(from Cursor) []*segment {
	rank := s.rank(max(uint64(from>>cursorShift), s.segments[0].Number))
	return s.segments[min(rank, len(s.segments)):]
}

// firstRecord returns the number of a segment's first record that is not before a cursor.
func firstRecord(g *segment, from Cursor) int { return int(max(from, cursorAt(g, 0)) - cursorAt(g, 0)) }

type placed struct {
	recordRef
	logfile.Place
}

func (p *placed) cached() *wire.Bundle {
	if table := p.segment.table; table != nil {
		return table.Records[p.record].Bundle
	}
	return nil
}

// appendRun appends records that are neighbours in one segment. It takes the recent ones from memory, and the others
// from a single read of the file.
func (s *Store) appendRun(records []Stored, run []placed) []Stored {
	if len(run) == 0 {
		return records
	}
	var data []byte
	records = slices.Grow(records, len(run))
	begin := int64(run[0].Body.Offset)
	if run[0].cached() == nil {
		data = make([]byte, run[len(run)-1].Body.End()-begin)
		if s.readLog(run[0].segment, data, begin) != nil {
			data = nil
		}
	}
	for i := range run {
		p := &run[i]
		if data != nil {
			raw := data[int64(p.Body.Offset)-begin:][:p.Body.Length]
			if framed.Checksum(0, raw) == p.Body.Sum {
				records = append(records, Stored{p.ID, raw})
				continue
			}
		}
		if b, err := s.load(p.recordRef); err == nil { // it finds out why a read has failed
			records = append(records, Stored{p.ID, b.Raw})
		}
	}
	return records
}
