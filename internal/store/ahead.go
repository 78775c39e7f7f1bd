package store

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/paged"
)

// maxAhead bounds an Ahead, in bytes. The store reads whatever lies beyond it by itself.
const maxAhead = 256 << 10

// Ahead is a part of the log that a reader is about to ask for. The reader fetches it while others use the store, so
// a slow or hung disk holds up that reader alone. The store takes from it only bundles whose checksums hold.
type Ahead struct {
	fs   disk.FS
	name string
	paged.Range
	data []byte
}

// Ahead returns the part of the log with the entries from one index to another, in either direction, as far as
// they are in the segment of the first. It returns nil if that entry is in memory, or is none of the log's.
func (s *Store) Ahead(from, to uint64) *Ahead {
	if from <= s.First().Index || from > s.End().Index {
		return nil
	}
	at, near, err := s.recordWith(from)
	if err != nil || at.segment.table != nil && at.segment.table.Records[at.record].Bundle != nil {
		return nil
	}
	g := at.segment
	_, far, err := s.recordWith(min(max(to, g.Start.Last.Index+1), g.End.Last.Index, s.End().Index))
	if s.reading = at; err != nil {
		return nil
	}
	begin := max(int64(min(near.Body.Offset, far.Body.Offset)), near.Body.End()-maxAhead)
	end := min(max(near.Body.End(), far.Body.End()), int64(near.Body.Offset)+maxAhead)
	begin, end = min(begin, int64(near.Body.Offset)), max(end, near.Body.End())
	return &Ahead{fs: s.fs, name: s.name(g.Number, logfile.LogSuffix), Range: paged.Range{File: paged.FileKey{Number: g.Number, Suffix: logfile.LogSuffix}, Offset: begin, Length: end - begin}}
}

// Fetch reads the bytes. It may run on any goroutine. After a failure the store reads them itself, and deals with the fault.
func (a *Ahead) Fetch() {
	file, err := a.fs.Open(a.name)
	if err != nil {
		return
	}
	defer framed.Release(file)
	if data := make([]byte, a.Length); framed.ReadFull(file, data, a.Offset) == nil {
		a.data = data
	}
}

// ReadFrom lets the reads that call makes take their bundles from a, which may be nil.
func (s *Store) ReadFrom(a *Ahead, call func()) {
	s.ahead = a
	call()
	s.ahead = nil
}

// fetchedAhead returns a record's bundle if the present reader has fetched it whole, and otherwise nil.
func (s *Store) fetchedAhead(g *segment, p *logfile.Place) *wire.Bundle {
	a := s.ahead
	if a == nil || a.File.Number != g.Number || int64(p.Body.Offset) < a.Offset || p.Body.End() > a.Offset+int64(len(a.data)) {
		return nil
	}
	raw := a.data[int64(p.Body.Offset)-a.Offset:][:p.Body.Length]
	if framed.Checksum(0, raw) != p.Body.Sum {
		return nil
	}
	return s.parse(raw, p.ID, true)
}
