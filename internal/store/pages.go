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
	// writtenPages go in one write. More would raise the peak of a small node's memory each time that it seals.
	writtenPages = 32
)

// pageSum is seeded with the page's number and the file's chain, so a misplaced or outdated page fails it.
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
	if w.pages++; len(w.pending) >= writtenPages*pageSize {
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

// readCache is what a store keeps to read closed segments: two open files, and some pages, search results and bundles.
type readCache struct {
	log, index   handle
	pages        [cachedPages]*cachedPage
	searchCaches searchCaches
	loaded       loadedBundles
}

// pagedFile names the content of a file: one that is written anew with other rows has another chain.
type pagedFile struct {
	fileKey
	chain uint64
}

// fileKey names a numbered file.
type fileKey struct {
	number uint64
	suffix string
}

type cachedPage struct {
	file   pagedFile
	number int
	data   [pageSize]byte
}

// handle is the file that was read last.
type handle struct {
	key  fileKey
	file disk.File
}

func (h *handle) close() {
	release(h.file)
	*h = handle{}
}

func (s *Store) readCache() *readCache {
	if s.cache == nil {
		s.cache = new(readCache)
	}
	return s.cache
}

// dropReadCache closes the files and forgets what came from them.
func (s *Store) dropReadCache() {
	s.closeReadCache()
	s.cache = nil
}

// closeReadCache lets files be removed or replaced.
func (s *Store) closeReadCache() {
	if a := s.cache; a != nil {
		a.log.close()
		a.index.close()
		a.loaded = loadedBundles{}
	}
}

// hold makes h the handle of a file.
func (s *Store) hold(h *handle, key fileKey) error {
	if h.key != key {
		h.close()
		file, err := s.fs.Open(s.name(key.number, key.suffix))
		if err != nil {
			return err
		}
		*h = handle{key, file}
	}
	return nil
}

// readPage reads a page and checks it.
func readPage(file disk.File, page []byte, number int, chain uint64) error {
	err := readFull(file, page, int64(number)*pageSize)
	if err == nil && binary.BigEndian.Uint32(page[pageRoom:]) != pageSum(page, number, chain) {
		return ErrDamaged
	}
	return err
}

// eachRow shows visit the rows of an array. It leaves the page cache alone, so it may run on any goroutine.
func (s *Store) eachRow(f pagedFile, a array, visit func(row []byte)) error {
	file, err := s.fs.Open(s.name(f.number, f.suffix))
	if err != nil {
		return err
	}
	defer release(file)
	page, perPage := make([]byte, pageSize), a.perPage()
	for i := range a.rows {
		if i%perPage == 0 {
			if err := readPage(file, page, a.firstPage+i/perPage, f.chain); err != nil {
				return err
			}
		}
		visit(page[i%perPage*a.width:])
	}
	return nil
}

// pageReader reads the arrays of one file. After a failure it reads zeros, and keeps the error.
type pageReader struct {
	store *Store
	file  pagedFile
	err   error
}

// page returns a page, checked. It is valid until the next call.
func (x *pageReader) page(number int) ([]byte, error) {
	a := x.store.readCache()
	slot := &a.pages[mix(x.file.number, uint64(number))%cachedPages]
	if *slot == nil {
		*slot = new(cachedPage)
	}
	p := *slot
	if p.file != x.file || p.number != number {
		p.file = pagedFile{}
		err := x.store.hold(&a.index, x.file.fileKey)
		if err == nil {
			err = readPage(a.index.file, p.data[:], number, x.file.chain)
		}
		if err != nil {
			return nil, err
		}
		p.file, p.number = x.file, number
	}
	return p.data[:], nil
}

var zeroRow [pageRoom]byte

func (x *pageReader) row(a array, i int) []byte {
	if x.err == nil {
		var page []byte
		if page, x.err = x.page(a.firstPage + i/a.perPage()); x.err == nil {
			return page[i%a.perPage()*a.width:]
		}
	}
	return zeroRow[:]
}
