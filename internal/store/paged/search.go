package paged

import (
	"bytes"
	"encoding/binary"
	"sort"

	"kestrel.example/skein/internal/format/wire"
)

const (
	// searchCacheBytes bounds a store's search caches. It holds those of 2,000 small arrays, or of the IDs and the posts in
	// six of the largest segments.
	searchCacheBytes = 640 << 10
	// searchCacheOverhead is about what a cache takes beyond its firsts and its filter.
	searchCacheOverhead = 160
)

// searchCache is what searches have learnt of one sorted array. Each row starts with its key, an ID or a post, which ends in a hash.
type searchCache struct {
	// firsts holds the first eight bytes of each page, or 0 if no search has read it. With them a search
	// reads one page, and not one for each of its steps.
	firsts []uint64
	// filter is made once the searches that found nothing have cost as much as making it does.
	filter wire.Filter
	misses int
}

// searchCaches holds the caches that have been made since they last outgrew searchCacheBytes.
type searchCaches struct {
	all   map[searchKey]*searchCache
	bytes int
}

type searchKey struct {
	file      File
	firstPage int
}

// of returns the cache of an array.
func (g *searchCaches) of(file File, a Array) *searchCache {
	key := searchKey{file, a.FirstPage}
	if known := g.all[key]; known != nil {
		return known
	}
	if g.all == nil || g.bytes > searchCacheBytes {
		*g = searchCaches{all: map[searchKey]*searchCache{}}
	}
	made := &searchCache{firsts: make([]uint64, a.EndPage()-a.FirstPage)}
	g.all[key], g.bytes = made, g.bytes+searchCacheOverhead+8*len(made.firsts)
	return made
}

// Search returns the row that starts with k, or nil.
func (x *Reader) Search(a Array, k *wire.ID) []byte {
	_, row := x.searchRows(a, AppendFixedID(make([]byte, 0, IDSize), k))
	return row
}

// SearchPost returns the first row that starts with post and its rank, or nil.
// A post's first bytes will do, if all searches of the array give as many.
func (x *Reader) SearchPost(a Array, post []byte) (rank int, row []byte) {
	return x.searchRows(a, post)
}

func (x *Reader) searchRows(a Array, key []byte) (rank int, row []byte) {
	if a.Rows == 0 {
		return 0, nil
	}
	caches := &x.cache.searchCaches
	g := caches.of(x.file, a)
	if g.filter != nil && !g.filter.MayHold(filterKey(key)) {
		return 0, nil
	}
	rank = x.locate(a, g.firsts, key)
	if row = x.RowWith(a, rank, key); row != nil {
		return rank, row
	}
	if g.misses++; g.misses == len(g.firsts)+1 {
		g.filter = x.filter(a, len(key))
		caches.bytes += 2 * a.Rows
	}
	return rank, nil
}

// RowWith returns the row of that rank if it starts with key, and otherwise nil.
func (x *Reader) RowWith(a Array, rank int, key []byte) []byte {
	if rank < a.Rows {
		if row := x.Row(a, rank); x.Err == nil && bytes.HasPrefix(row, key) {
			return row
		}
	}
	return nil
}

// filterKey returns what a filter takes of a key: its hash.
func filterKey(key []byte) (id wire.ID) {
	copy(id.Hash[:], key[max(0, len(key)-wire.HashSize):])
	return id
}

// filter returns nil if a page is bad. That fails only the searches that need the page.
func (x *Reader) filter(a Array, keySize int) wire.Filter {
	f, pages := wire.NewFilter(a.Rows), *x
	for i := range a.Rows {
		f.Add(filterKey(pages.Row(a, i)[:keySize]))
	}
	if pages.Err != nil {
		return nil
	}
	return f
}

// Rank returns how many rows have an ID below k.
func (x *Reader) Rank(a Array, k *wire.ID) int {
	if a.Rows == 0 {
		return 0
	}
	return x.locate(a, x.cache.searchCaches.of(x.file, a).firsts, AppendFixedID(make([]byte, 0, IDSize), k))
}

// locate returns how many rows are below key.
func (x *Reader) locate(a Array, firsts []uint64, key []byte) int {
	perPage, start := a.perPage(), binary.BigEndian.Uint64(key)
	reaches := func(row []byte) bool { return bytes.Compare(row[:len(key)], key) >= 0 }
	page := sort.Search(len(firsts), func(page int) bool {
		if first := firsts[page]; first != 0 && first != start {
			return first > start
		}
		row := x.Row(a, page*perPage)
		firsts[page] = binary.BigEndian.Uint64(row)
		return reaches(row)
	}) - 1
	if page < 0 {
		return 0
	}
	rows := x.Row(a, page*perPage)
	return page*perPage + sort.Search(min(perPage, a.Rows-page*perPage), func(i int) bool { return reaches(rows[i*a.Width:]) })
}
