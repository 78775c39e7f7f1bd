package store

import (
	"encoding/binary"
	"slices"
	"sort"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

const (
	// pageSize is the unit in which an index is read and checked. Its last four bytes are its checksum.
	pageSize = 1024
	pageRoom = pageSize - 4
	// cachedPages holds the paths of a few searches, so that nearby lookups read nothing.
	cachedPages = 127
	// fencedFiles covers the segments and the ledgers of a log with a limit, which a late ID is looked for in.
	fencedFiles = 24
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

// archive is what a store keeps to read closed segments: two files, some fences, a few pages and a few bundles.
type archive struct {
	log, index handle
	pages      [cachedPages]*cachedPage
	fences     []*fences // the one used last comes first
	loaded     loadedBundles
}

// fences holds the height of the first row of each page of a file, or 0 if no search has read it yet. With
// them a search reads one page, and not one for each of its steps.
type fences struct {
	file    pagedFile
	heights []uint64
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

func (s *Store) archive() *archive {
	if s.cold == nil {
		s.cold = new(archive)
	}
	return s.cold
}

// dropArchive closes the files and forgets what came from them.
func (s *Store) dropArchive() {
	s.closeArchive()
	s.cold = nil
}

// closeArchive lets files be removed or replaced.
func (s *Store) closeArchive() {
	if a := s.cold; a != nil {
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

// pageReader reads the arrays of one file. After a failure it reads zeros, and keeps the error.
type pageReader struct {
	store *Store
	file  pagedFile
	err   error
}

// page returns a page, checked. It is valid until the next call.
func (x *pageReader) page(number int) ([]byte, error) {
	a := x.store.archive()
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

// fences returns those of a's pages.
func (x *pageReader) fences(a array) []uint64 {
	all := &x.store.archive().fences
	i := slices.IndexFunc(*all, func(f *fences) bool { return f.file == x.file })
	if i < 0 {
		i = min(len(*all), fencedFiles-1)
		*all = append((*all)[:i], &fences{file: x.file})
	}
	f := (*all)[i]
	copy((*all)[1:], (*all)[:i])
	(*all)[0] = f
	if lacking := a.endPage() - len(f.heights); lacking > 0 {
		f.heights = append(f.heights, make([]uint64, lacking)...)
	}
	return f.heights[a.firstPage:a.endPage()]
}

// rank returns how many rows have an ID below k, and the next row if that is k's.
func (x *pageReader) rank(a array, k *wire.ID) (rank int, match []byte) {
	heights, perPage := x.fences(a), a.perPage()
	page := sort.Search(len(heights), func(page int) bool {
		if height := heights[page]; height != 0 && height != k.Height {
			return height > k.Height
		}
		id := fixedID(x.row(a, page*perPage))
		heights[page] = id.Height
		return below(k, &id)
	}) - 1
	if page < 0 {
		return 0, nil
	}
	rows := x.row(a, page*perPage)
	i, found := sort.Find(min(perPage, a.rows-page*perPage), func(i int) int { return k.Compare(fixedID(rows[i*a.width:])) })
	if found && x.err == nil {
		match = rows[i*a.width:]
	}
	return page*perPage + i, match
}

// search returns the row that starts with k, or nil.
func (x *pageReader) search(a array, k *wire.ID) []byte {
	_, row := x.rank(a, k)
	return row
}
