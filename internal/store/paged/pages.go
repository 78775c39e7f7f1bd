// Package paged writes and searches files of sorted rows in checksummed pages: indexes, ledgers and key tables.
package paged

import (
	"encoding/binary"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
)

const (
	// PageSize is the unit in which an index is read and checked. Its last four bytes are its checksum.
	PageSize = 1024
	PageRoom = PageSize - 4
	// cachedPages holds the paths of a few searches, so that nearby lookups read nothing.
	cachedPages = 31
	// heldFiles is how many files stay open for reading. A branch that was written offline has low heights and is spread over
	// many segments, so look-ups by ID go back and forth between files. Opening one costs as much as ten reads.
	heldFiles = 16
	// writtenPages go in one write. More would raise the peak of a small node's memory each time that it seals.
	writtenPages = 32
)

// pageSum is seeded with the page's number and the file's chain, so a misplaced or outdated page fails it.
func pageSum(page []byte, number int, chain uint64) uint32 {
	return framed.Checksum(uint32(framed.Mix(chain, uint64(number))), page[:PageRoom])
}

// Writer fills pages with rows. Its first error sticks.
type Writer struct {
	File    disk.File
	Chain   uint64
	pages   int
	pending []byte
	err     error
}

func (w *Writer) Add(row []byte) {
	if len(w.pending)%PageSize+len(row) > PageRoom {
		w.EndPage()
	}
	w.pending = append(w.pending, row...)
}

func (w *Writer) EndPage() {
	used := len(w.pending) % PageSize
	if used == 0 {
		return
	}
	w.pending = append(w.pending, make([]byte, PageRoom-used)...)
	w.pending = binary.BigEndian.AppendUint32(w.pending, pageSum(w.pending[len(w.pending)-PageRoom:], w.pages, w.Chain))
	if w.pages++; len(w.pending) >= writtenPages*PageSize {
		w.err = w.Flush()
	}
}

func (w *Writer) Flush() error {
	pending := w.pending
	w.pending = pending[:0]
	if w.err != nil {
		return w.err
	}
	return w.File.Append(pending, nil)
}

// Cache holds some open files, and some pages and results of searches. The zero value is ready.
type Cache struct {
	files        Handles
	pages        [cachedPages]*cachedPage
	searchCaches searchCaches
}

// Reader returns a reader of a file in d.
func (c *Cache) Reader(d framed.Dir, file File) Reader {
	return Reader{dir: d, cache: c, file: file}
}

// Close closes the open files. The cache can still be used.
func (c *Cache) Close() { c.files.Close() }

// DropPages forgets the pages, and keeps what searches have learnt.
func (c *Cache) DropPages() { clear(c.pages[:]) }

// File names the content of a file: one that is written anew with other rows has another chain.
type File struct {
	FileKey
	Chain uint64
}

// FileKey names a numbered file.
type FileKey struct {
	Number uint64
	Suffix string
}

type cachedPage struct {
	file   File
	number int
	data   [PageSize]byte
}

// Handle is the file that was read last.
type Handle struct {
	key  FileKey
	File disk.File
}

func (h *Handle) Close() {
	framed.Release(h.File)
	*h = Handle{}
}

// Hold makes h the handle of a file.
func (h *Handle) Hold(d framed.Dir, key FileKey) error {
	if h.key != key {
		h.Close()
		file, err := d.FS.Open(d.Numbered(key.Number, key.Suffix))
		if err != nil {
			return err
		}
		*h = Handle{key, file}
	}
	return nil
}

// Handles holds some of the files that were read last. The zero value holds none.
type Handles [heldFiles]Handle

func (all *Handles) of(key FileKey) *Handle { return &all[key.Number%heldFiles] }

// Open returns a file, which stays open until the next call of Open or Close at least.
func (all *Handles) Open(d framed.Dir, key FileKey) (disk.File, error) {
	h := all.of(key)
	err := h.Hold(d, key)
	return h.File, err
}

// Close closes the files. The handles can still be used.
func (all *Handles) Close() {
	for i := range all {
		all[i].Close()
	}
}

// ReadPage reads a page and checks it.
func ReadPage(file disk.File, page []byte, number int, chain uint64) error {
	err := framed.ReadFull(file, page, int64(number)*PageSize)
	if err == nil && binary.BigEndian.Uint32(page[PageRoom:]) != pageSum(page, number, chain) {
		return framed.ErrDamaged
	}
	return err
}

// EachRow shows visit the rows of an array. It leaves the page cache alone, so it may run on any goroutine.
func EachRow(d framed.Dir, f File, a Array, visit func(row []byte)) error {
	file, err := d.FS.Open(d.Numbered(f.Number, f.Suffix))
	if err != nil {
		return err
	}
	defer framed.Release(file)
	page, perPage := make([]byte, PageSize), a.perPage()
	for i := range a.Rows {
		if i%perPage == 0 {
			if err := ReadPage(file, page, a.FirstPage+i/perPage, f.Chain); err != nil {
				return err
			}
		}
		visit(page[i%perPage*a.Width:])
	}
	return nil
}

// Reader reads the arrays of one file. After a failure it reads zeros, and keeps the error.
type Reader struct {
	dir   framed.Dir
	cache *Cache
	file  File
	Err   error
}

// page returns a page, checked. It is valid until the next call.
func (x *Reader) page(number int) ([]byte, error) {
	slot := &x.cache.pages[framed.Mix(x.file.Number, uint64(number))%cachedPages]
	if *slot == nil {
		*slot = new(cachedPage)
	}
	p := *slot
	if p.file != x.file || p.number != number {
		p.file = File{}
		file, err := x.cache.files.Open(x.dir, x.file.FileKey)
		if err == nil {
			err = ReadPage(file, p.data[:], number, x.file.Chain)
		}
		if err != nil {
			return nil, err
		}
		p.file, p.number = x.file, number
	}
	return p.data[:], nil
}

var zeroRow [PageRoom]byte

func (x *Reader) Row(a Array, i int) []byte {
	if x.Err == nil {
		var page []byte
		if page, x.Err = x.page(a.FirstPage + i/a.perPage()); x.Err == nil {
			return page[i%a.perPage()*a.Width:]
		}
	}
	return zeroRow[:]
}

// EndsBefore reports whether a read has failed because the file ends where an array would begin.
func (x *Reader) EndsBefore(a Array) bool {
	h := x.cache.files.of(x.file.FileKey)
	return x.Err != nil && h.key == x.file.FileKey && h.File.Size() == int64(a.FirstPage)*PageSize
}

// Range is some bytes of a numbered file.
type Range struct {
	File           FileKey
	Offset, Length int64
}
