// Package postindex says which sealed segments of a log may hold a post. A reader then searches only those segments' own
// indexes, so the cost of recognising a retry hardly grows with the log.
//
// The index is a few immutable tables, each for a run of segments, that are merged as in an LSM tree. A table is a hash table on
// disk: a post's key decides its page, so a lookup reads one page of each table and needs nothing of it in memory.
//
// The tables are a cache. They can be built again from the segments' indexes, and they never decide that an entry is a repeat.
//
//	table    pages of rows | a last page with the footer
//	page     count[1] | rows, ascending. A row is in its key's home page, or after it if all pages between are full.
//	row      key[5] | the low bytes of a segment's number[3]
//	footer   first segment | last segment | chain | salt | rows | home pages
package postindex

import (
	"encoding/binary"
	"math/bits"
	"sort"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/paged"
)

// Suffix ends the name of a table's file.
const Suffix = ".posts"

const (
	rowSize, segmentBits = 8, 24
	segmentMask          = 1<<segmentBits - 1
	// A page has room for pageRows, and gets meanRows on average. About one page in 200 then spills into the next.
	pageRows, meanRows = (paged.PageRoom - 1) / rowSize, 100
	// unlistedKey marks a segment whose posts could not be listed. No post has this key.
	unlistedKey = 0
)

// row says that a segment has a post with some key.
type row uint64

func newRow(key, segment uint64) row { return row(key<<segmentBits | segment&segmentMask) }

func (r row) key() uint64 { return uint64(r) >> segmentBits }

// Table describes one file of the index.
type Table struct {
	// Number names the file.
	Number uint64
	// It covers the segments from First to Last. Chain is the log's running hash at the end of Last, which shows whether it
	// still describes this log.
	First, Last, Chain uint64
	// salt keeps authors from aiming many posts at one page. Tables that are merged must share it.
	salt uint64
	// pages counts those that hold rows, and the keys are spread evenly over the first homePages of them.
	rows, homePages, pages int
	// unlisted holds the segments that every lookup returns, since damage hid their posts when the table was built.
	unlisted []uint64
}

// Bytes returns the size of the file.
func (t *Table) Bytes() int64 { return int64(t.pages+1) * paged.PageSize }

// HalfTrimmed reports whether half of the table's rows are dead, given how many posts its segments still have.
func (t *Table) HalfTrimmed(live int) bool { return 2*live <= t.rows }

// SharesSalt reports whether two tables can be merged.
func (t *Table) SharesSalt(other *Table) bool { return t.salt == other.salt }

func (t *Table) keyOf(post []byte) uint64 {
	return max(unlistedKey+1, framed.Mix(framed.Mix(t.salt, binary.BigEndian.Uint64(post)), binary.BigEndian.Uint64(post[8:]))>>segmentBits)
}

func (t *Table) homeOf(key uint64) int {
	page, _ := bits.Mul64(key<<segmentBits, uint64(t.homePages))
	return int(page)
}

func (t *Table) segmentOf(r row) uint64 { return t.Last - (t.Last-uint64(r))&segmentMask }

func (t *Table) footer() (b []byte) {
	for _, v := range [...]uint64{t.First, t.Last, t.Chain, t.salt, uint64(t.rows), uint64(t.homePages)} {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

// Load reads the description of the table with a number.
func Load(dir framed.Dir, number uint64) (Table, error) {
	file, err := dir.FS.Open(dir.Numbered(number, Suffix))
	if err != nil {
		return Table{}, err
	}
	defer framed.Release(file)
	t := Table{Number: number, pages: int(file.Size()/paged.PageSize) - 1}
	if t.pages < 1 {
		return Table{}, framed.ErrDamaged
	}
	var p page
	if err := p.read(file, &t, t.pages); err != nil {
		return Table{}, err
	}
	r := wire.NewReader(p[:paged.PageRoom])
	t.First, t.Last, t.Chain, t.salt = r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()
	t.rows, t.homePages = r.Count(t.pages*pageRows), r.Count(t.pages)
	if r.Err() != nil || t.First > t.Last || t.homePages == 0 {
		return Table{}, framed.ErrDamaged
	}
	t.unlisted, err = t.find(file, &p, unlistedKey, nil)
	return t, err
}

type page [paged.PageSize]byte

func (p *page) read(file disk.File, t *Table, number int) error {
	return paged.ReadPage(file, p[:], number, t.Number)
}

func (p *page) count() int { return min(int(p[0]), pageRows) }

func (p *page) row(i int) row { return row(binary.BigEndian.Uint64(p[1+i*rowSize:])) }

// find appends the segment of each row with a key. It uses p as its buffer.
func (t *Table) find(file disk.File, p *page, key uint64, segments []uint64) ([]uint64, error) {
	for number := t.homeOf(key); number < t.pages; number++ {
		if err := p.read(file, t, number); err != nil {
			return segments, err
		}
		i := sort.Search(p.count(), func(i int) bool { return p.row(i).key() >= key })
		for ; i < p.count() && p.row(i).key() == key; i++ {
			segments = append(segments, t.segmentOf(p.row(i)))
		}
		if i < pageRows { // a greater key or a free place has ended the search
			break
		}
	}
	return segments, nil
}

// Reader looks posts up, and keeps the tables' files open. The zero value is ready.
type Reader struct {
	files []paged.Handle
	page  page
}

// Find appends the numbers of the segments in which table i may have a post, in no order. A segment that has two or more
// entries of the post, or whose posts are not known, is appended at least twice.
func (r *Reader) Find(dir framed.Dir, tables []Table, i int, post *wire.PostID, segments []uint64) ([]uint64, error) {
	for len(r.files) <= i {
		r.files = append(r.files, paged.Handle{})
	}
	t := &tables[i]
	if err := r.files[i].Hold(dir, paged.FileKey{Number: t.Number, Suffix: Suffix}); err != nil {
		return segments, err
	}
	return t.find(r.files[i].File, &r.page, t.keyOf(post[:]), append(append(segments, t.unlisted...), t.unlisted...))
}

// Close closes the files. The reader can still be used.
func (r *Reader) Close() {
	for i := range r.files {
		r.files[i].Close()
	}
}
