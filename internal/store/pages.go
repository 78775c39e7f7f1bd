package store

import (
	"encoding/binary"

	"kestrel.example/skein/internal/store/disk"
)

const (
	// pageSize is the unit in which an index is read and checked. Its last four bytes are its checksum.
	pageSize = 1024
	pageRoom = pageSize - 4
	// cachedPages holds the paths of a few searches, so that nearby lookups read nothing.
	cachedPages = 127
)

// pageSum ties a page to its place and to the very records that its index describes.
func pageSum(page []byte, number int, chain uint64) uint32 {
	return checksum(uint32(mix(chain, uint64(number))), page[:pageRoom])
}

// pageWriter fills pages with rows. Its first error sticks.
type pageWriter struct {
	file    disk.File
	chain   uint64
	pages   int
	pending []byte
	err     error
}

func (w *pageWriter) add(row []byte) {
	if len(w.pending)%pageSize+len(row) > pageRoom {
		w.endPage()
	}
	w.pending = append(w.pending, row...)
}

func (w *pageWriter) endPage() {
	used := len(w.pending) % pageSize
	if used == 0 {
		return
	}
	w.pending = append(w.pending, make([]byte, pageRoom-used)...)
	w.pending = binary.BigEndian.AppendUint32(w.pending, pageSum(w.pending[len(w.pending)-pageRoom:], w.pages, w.chain))
	if w.pages++; len(w.pending) >= windowSize {
		w.err = w.flush()
	}
}

func (w *pageWriter) flush() error {
	pending := w.pending
	w.pending = pending[:0]
	if w.err != nil {
		return w.err
	}
	return w.file.Append(pending, nil)
}

// archive is what a store keeps to read closed segments: two files, a few pages and a few bundles.
type archive struct {
	log, index handle
	pages      [cachedPages]*cachedPage
	loaded     loadedBundles
}

type cachedPage struct {
	segment *segment
	number  int
	data    [pageSize]byte
}

// handle is the file of some segment that was read last.
type handle struct {
	segment *segment
	file    disk.File
}

func (h *handle) close() {
	release(h.file)
	*h = handle{}
}

func (s *Store) archive() *archive {
	if s.cold == nil {
		s.cold = new(archive)
	}
	return s.cold
}

// dropArchive closes the files and forgets what came from them.
func (s *Store) dropArchive() {
	if s.cold != nil {
		s.cold.log.close()
		s.cold.index.close()
		s.cold = nil
	}
}

// readAt reads from one of g's files through h.
func (s *Store) readAt(h *handle, g *segment, suffix string, into []byte, offset int64) error {
	if h.segment != g {
		h.close()
		file, err := s.fs.Open(s.name(g.number, suffix))
		if err != nil {
			return err
		}
		*h = handle{g, file}
	}
	return readFull(h.file, into, offset)
}

// page returns a page of g's index, checked. It is valid until the next call.
func (s *Store) page(g *segment, number int) ([]byte, error) {
	a := s.archive()
	slot := &a.pages[mix(g.number, uint64(number))%cachedPages]
	if *slot == nil {
		*slot = new(cachedPage)
	}
	p := *slot
	if p.segment != g || p.number != number {
		p.segment = nil
		if err := s.readAt(&a.index, g, indexSuffix, p.data[:], int64(number)*pageSize); err != nil {
			return nil, err
		}
		if binary.BigEndian.Uint32(p.data[pageRoom:]) != pageSum(p.data[:], number, g.end.chain) {
			return nil, ErrDamaged
		}
		p.segment, p.number = g, number
	}
	return p.data[:], nil
}
