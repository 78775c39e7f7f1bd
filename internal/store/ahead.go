package store

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

// maxAhead bounds an Ahead, in bytes. The store reads whatever lies beyond it by itself.
const maxAhead = 256 << 10

// Ahead is a part of the log that a reader is about to ask for. The reader fetches it while others use the store, so
// a slow or hung disk holds up that reader alone. The store takes from it only bundles whose checksums hold.
type Ahead struct {
	fs   disk.FS
	name string
	fileRange
	data []byte
}

// Ahead returns the part of the log with the entries from one index to another, in either direction, as far as
// they are in the segment of the first. It returns nil if that entry is in memory, or is none of the log's.
func (s *Store) Ahead(from, to uint64) *Ahead {
	if from <= s.First().Index || from > s.End().Index {
		return nil
	}
	at, near, err := s.recordWith(from)
	if err != nil || at.segment.table != nil && at.segment.table.records[at.record].bundle != nil {
		return nil
	}
	g := at.segment
	_, far, err := s.recordWith(min(max(to, g.start.last.Index+1), g.end.last.Index, s.End().Index))
	if s.reading = at; err != nil {
		return nil
	}
	begin := max(int64(min(near.body.offset, far.body.offset)), near.body.end()-maxAhead)
	end := min(max(near.body.end(), far.body.end()), int64(near.body.offset)+maxAhead)
	begin, end = min(begin, int64(near.body.offset)), max(end, near.body.end())
	return &Ahead{fs: s.fs, name: s.name(g.number, logSuffix), fileRange: fileRange{fileKey{g.number, logSuffix}, begin, end - begin}}
}

// Fetch reads the bytes. It may run on any goroutine. After a failure the store reads them itself, and deals with the fault.
func (a *Ahead) Fetch() {
	file, err := a.fs.Open(a.name)
	if err != nil {
		return
	}
	defer release(file)
	if data := make([]byte, a.length); readFull(file, data, a.offset) == nil {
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
func (s *Store) fetchedAhead(g *segment, p *place) *wire.Bundle {
	a := s.ahead
	if a == nil || a.file.number != g.number || int64(p.body.offset) < a.offset || p.body.end() > a.offset+int64(len(a.data)) {
		return nil
	}
	raw := a.data[int64(p.body.offset)-a.offset:][:p.body.length]
	if checksum(0, raw) != p.body.sum {
		return nil
	}
	return s.parse(raw, p.id, true)
}
