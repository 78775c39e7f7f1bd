package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"kestrel.example/skein/internal/store/disk"
)

// keySuffixes end the names of a key table's two copies.
var keySuffixes = [copies]string{".keys", ".keys2"}

const keysPerPage = pageRoom / keyRowSize

// keyTable is a file of retired keys, in pages like an index's. The first has this header, and the others
// rows in the order of their keys. It never changes, and no memory is kept for its rows.
//
//	first[8] | segment[8] | rows[8]
type keyTable struct {
	// It replaces the tables numbered from first up to its own number.
	number, first uint64
	// segment is the last that can hold one of its messages.
	segment uint64
	rows    int
	// badCopy is true if a copy is known to be bad.
	badCopy bool
}

func (t keyTable) pages() int { return array{1, t.rows, keyRowSize}.endPage() }

// keyReader reads a table from the first copy that has each page. It touches nothing in the store that changes.
type keyReader struct {
	store *Store
	keyTable
	files [copies]disk.File
	page  [pageSize]byte
}

func (r *keyReader) close() {
	for _, file := range r.files {
		release(file)
	}
}

// load reads a page. It fails with ErrDamaged only if no copy will ever give it.
func (r *keyReader) load(number int) error {
	failure := ErrDamaged
	for i, suffix := range keySuffixes {
		var err error
		if r.files[i] == nil {
			r.files[i], err = r.store.fs.Open(r.store.name(r.number, suffix))
		}
		if err == nil {
			err = readPage(r.files[i], r.page[:], number, r.number)
		}
		if err == nil {
			return nil
		}
		if permanent(err) {
			r.badCopy = true
		} else {
			failure = err
		}
	}
	return failure
}

func (r *keyReader) loadHeader() error {
	err := r.load(0)
	word := func(i int) uint64 { return binary.BigEndian.Uint64(r.page[8*i:]) }
	r.first, r.segment, r.rows = word(0), word(1), int(word(2))
	return err
}

// loadRows returns the rows of a page, counted from 0. They are valid until the next load.
func (r *keyReader) loadRows(page int) ([]byte, error) {
	return r.page[:min(keysPerPage, r.rows-page*keysPerPage)*keyRowSize], r.load(1 + page)
}

// find guesses each page from the key, since hashes are spread evenly. That takes about three reads.
func (r *keyReader) find(key keyHash) (use, bool, error) {
	value := func(row []byte) float64 { return float64(binary.BigEndian.Uint64(row)) }
	low, high := 0, r.pages()-1
	least, most := 0.0, float64(1<<64)
	for low < high {
		share := (value(key[:]) - least) / max(1, most-least)
		page := min(high-1, low+int(share*float64(high-low)))
		rows, err := r.loadRows(page)
		if err != nil {
			return use{}, false, err
		}
		switch last := rows[len(rows)-keyRowSize:]; {
		case bytes.Compare(key[:], rows[:len(key)]) < 0:
			high, most = page, value(rows)
		case bytes.Compare(key[:], last[:len(key)]) > 0:
			low, least = page+1, value(last)
		default:
			for row := range slices.Chunk(rows, keyRowSize) {
				if other, u := parseKeyRow(row); other == key {
					return u, true, nil
				}
			}
			return use{}, false, nil
		}
	}
	return use{}, false, nil
}

// keySource gives rows in order: pending, and then those of the reader's pages from next on.
type keySource struct {
	pending []byte
	reader  *keyReader
	next    int
}

// fill leaves pending empty only at the end. It skips a page that is bad in both copies.
func (c *keySource) fill() error {
	for ; len(c.pending) == 0 && c.reader != nil && c.next < c.reader.pages()-1; c.next++ {
		if rows, err := c.reader.loadRows(c.next); err == nil {
			c.pending = rows
		} else if !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return nil
}

// mergeKeys writes the sources' rows in order after a page for the header, and returns how many they were.
func mergeKeys(w *pageWriter, sources []keySource) (rows int, err error) {
	for {
		var least *keySource
		for i := range sources {
			c := &sources[i]
			if err := c.fill(); err != nil {
				return 0, err
			}
			if len(c.pending) > 0 && (least == nil || bytes.Compare(c.pending[:keyRowSize], least.pending[:keyRowSize]) < 0) {
				least = c
			}
		}
		if least == nil {
			w.endPage()
			return rows, w.flush()
		}
		w.add(least.pending[:keyRowSize])
		least.pending, rows = least.pending[keyRowSize:], rows+1
	}
}

// writeKeyTable writes both copies of t from fresh, sorted rows and older tables, and counts its rows.
func (s *Store) writeKeyTable(t *keyTable, fresh []byte, older []keyTable) error {
	write := func(file disk.File) (err error) {
		sources := []keySource{{pending: fresh}}
		for _, old := range older {
			sources = append(sources, keySource{reader: &keyReader{store: s, keyTable: old}})
		}
		defer func() {
			for _, c := range sources[1:] {
				c.reader.close()
			}
		}()
		w := pageWriter{file: file, chain: t.number, pages: 1, pending: make([]byte, pageSize)}
		if t.rows, err = mergeKeys(&w, sources); err != nil {
			return err
		}
		header := make([]byte, pageRoom, pageSize)
		for i, v := range [...]uint64{t.first, t.segment, uint64(t.rows)} {
			binary.BigEndian.PutUint64(header[8*i:], v)
		}
		_, err = file.WriteAt(binary.BigEndian.AppendUint32(header, pageSum(header, 0, t.number)), 0)
		return err
	}
	// A table replaces others as soon as it has its name, so by then it must be whole.
	for _, suffix := range keySuffixes {
		if err := replaceFile(s.fs, s.name(t.number, suffix), write); err != nil {
			return err
		}
	}
	return nil
}
