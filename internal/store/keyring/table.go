package keyring

import (
	"bytes"
	"encoding/binary"
	"errors"
	"path"
	"slices"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/paged"
)

// Suffixes end the names of a key table's two copies.
var Suffixes = [framed.Copies]string{".keys", ".keys2"}

const keysPerPage = paged.PageRoom / RowSize

// Table is a file of retired keys, in pages like an index's. The first has this header, and the others
// rows in the order of their keys. It never changes, and no memory is kept for its rows.
//
//	first[8] | segment[8] | rows[8]
type Table struct {
	// It replaces the tables numbered from first up to its own number.
	Number, First uint64
	// Segment is the last that can hold one of its messages.
	Segment uint64
	Rows    int
	// BadCopy is true if a copy is known to be bad.
	BadCopy bool
	// SparedAt, unless 0, is the outbox's entry that has taken over those of its keys which must outlast it.
	SparedAt uint64
}

func (t Table) Pages() int { return paged.Array{FirstPage: 1, Rows: t.Rows, Width: RowSize}.EndPage() }

// Reader reads a table from the first copy that has each page. It touches nothing in the store that changes.
type Reader struct {
	Dir framed.Dir
	Table
	files [framed.Copies]disk.File
	page  [paged.PageSize]byte
}

func (r *Reader) Close() {
	for _, file := range r.files {
		framed.Release(file)
	}
}

// load reads a page. It fails with ErrDamaged only if no copy will ever give it.
func (r *Reader) load(number int) error {
	failure := framed.ErrDamaged
	for i, suffix := range Suffixes {
		var err error
		if r.files[i] == nil {
			r.files[i], err = r.Dir.FS.Open(r.Dir.Numbered(r.Number, suffix))
		}
		if err == nil {
			err = paged.ReadPage(r.files[i], r.page[:], number, r.Number)
		}
		if err == nil {
			return nil
		}
		if framed.Permanent(err) {
			r.BadCopy = true
		} else {
			failure = err
		}
	}
	return failure
}

func (r *Reader) LoadHeader() error {
	err := r.load(0)
	word := func(i int) uint64 { return binary.BigEndian.Uint64(r.page[8*i:]) }
	r.First, r.Segment, r.Rows = word(0), word(1), int(word(2))
	return err
}

// LoadRows returns the rows of a page, counted from 0. They are valid until the next load.
func (r *Reader) LoadRows(page int) ([]byte, error) {
	return r.page[:min(keysPerPage, r.Rows-page*keysPerPage)*RowSize], r.load(1 + page)
}

// Find guesses each page from the key, since hashes are spread evenly. That takes about three reads.
func (r *Reader) Find(key Key) (Use, bool, error) {
	value := func(row []byte) float64 { return float64(binary.BigEndian.Uint64(row)) }
	low, high := 0, r.Pages()-1
	least, most := 0.0, float64(1<<64)
	for low < high {
		share := (value(key[:]) - least) / max(1, most-least)
		page := min(high-1, low+int(share*float64(high-low)))
		rows, err := r.LoadRows(page)
		if err != nil {
			return Use{}, false, err
		}
		switch last := rows[len(rows)-RowSize:]; {
		case bytes.Compare(key[:], rows[:len(key)]) < 0:
			high, most = page, value(rows)
		case bytes.Compare(key[:], last[:len(key)]) > 0:
			low, least = page+1, value(last)
		default:
			for row := range slices.Chunk(rows, RowSize) {
				if other, u := ParseRow(row); other == key {
					return u, true, nil
				}
			}
			return Use{}, false, nil
		}
	}
	return Use{}, false, nil
}

// AppendRows appends the rows of a table. If relisted, it skips a page that is bad in both copies.
func (t Table) AppendRows(d framed.Dir, rows []byte, relisted bool) ([]byte, error) {
	r := Reader{Dir: d, Table: t}
	defer r.Close()
	for page := range t.Pages() - 1 {
		more, err := r.LoadRows(page)
		if err == nil {
			rows = append(rows, more...)
		} else if !relisted || !errors.Is(err, framed.ErrDamaged) {
			return nil, err
		}
	}
	return rows, nil
}

// Write writes both copies of a table with these rows, in any order, and counts them.
func (t *Table) Write(d framed.Dir, fresh []byte) error {
	rows := slices.SortedFunc(slices.Chunk(fresh, RowSize), bytes.Compare)
	t.Rows = len(rows)
	write := func(file disk.File) error {
		w := paged.Writer{File: file, Chain: t.Number}
		for _, v := range [...]uint64{t.First, t.Segment, uint64(t.Rows)} {
			w.Add(binary.BigEndian.AppendUint64(nil, v))
		}
		w.EndPage()
		for _, row := range rows {
			w.Add(row)
		}
		w.EndPage()
		return w.Flush()
	}
	// A table replaces others as soon as it has its name, so by then it must be whole.
	for _, suffix := range Suffixes {
		if err := framed.ReplaceFile(d.FS, d.Numbered(t.Number, suffix), write); err != nil {
			return err
		}
	}
	return nil
}

func IsTable(name string) bool { return slices.Contains(Suffixes[:], path.Ext(name)) }
