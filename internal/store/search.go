package store

import (
	"sort"

	"kestrel.example/skein/internal/format/wire"
)

const (
	// searchCacheBytes bounds a store's search caches. It holds those of 1,000 small arrays, or of 12 of the largest.
	searchCacheBytes = 320 << 10
	// searchCacheOverhead is about what a cache takes beyond its heights and its filter.
	searchCacheOverhead = 160
	// maxFiltered is the most rows that get a filter, which then takes 8 KiB. A larger array spans so much
	// history that few of them share a height.
	maxFiltered = 4096
)

// searchCache is what searches have learnt of one sorted array of IDs.
type searchCache struct {
	// firstHeights holds the height of each page's first row, or 0 if no search has read it. With them a search
	// reads one page, and not one for each of its steps.
	firstHeights []uint64
	// filter is made once the searches have cost as much as making it does.
	filter   wire.Filter
	searches int
}

// searchCaches holds the caches that have been made since they last outgrew searchCacheBytes.
type searchCaches struct {
	all   map[searchKey]*searchCache
	bytes int
}

type searchKey struct {
	file      pagedFile
	firstPage int
}

// of returns the cache of an array.
func (g *searchCaches) of(file pagedFile, a array) *searchCache {
	key := searchKey{file, a.firstPage}
	if known := g.all[key]; known != nil {
		return known
	}
	if g.all == nil || g.bytes > searchCacheBytes {
		*g = searchCaches{all: map[searchKey]*searchCache{}}
	}
	made := &searchCache{firstHeights: make([]uint64, a.endPage()-a.firstPage)}
	g.all[key], g.bytes = made, g.bytes+searchCacheOverhead+8*len(made.firstHeights)
	return made
}

// search returns the row that starts with k, or nil.
func (x *pageReader) search(a array, k *wire.ID) []byte {
	if a.rows == 0 {
		return nil
	}
	caches := &x.store.readCache().searchCaches
	g := caches.of(x.file, a)
	g.searches++
	if g.searches == len(g.firstHeights)+1 && a.rows <= maxFiltered {
		g.filter = x.filter(a)
		caches.bytes += 2 * a.rows
	}
	if g.filter != nil && !g.filter.MayHold(*k) {
		return nil
	}
	_, row := x.locate(a, g.firstHeights, k)
	return row
}

// filter returns nil if a page is bad. That fails only the searches that need the page.
func (x *pageReader) filter(a array) wire.Filter {
	f, pages := wire.NewFilter(a.rows), *x
	for i := range a.rows {
		f.Add(fixedID(pages.row(a, i)))
	}
	if pages.err != nil {
		return nil
	}
	return f
}

// rank returns how many rows have an ID below k.
func (x *pageReader) rank(a array, k *wire.ID) int {
	if a.rows == 0 {
		return 0
	}
	rank, _ := x.locate(a, x.store.readCache().searchCaches.of(x.file, a).firstHeights, k)
	return rank
}

// locate returns k's rank, and its row if it has one.
func (x *pageReader) locate(a array, firstHeights []uint64, k *wire.ID) (rank int, row []byte) {
	perPage := a.perPage()
	page := sort.Search(len(firstHeights), func(page int) bool {
		if height := firstHeights[page]; height != 0 && height != k.Height {
			return height > k.Height
		}
		first := fixedID(x.row(a, page*perPage))
		firstHeights[page] = first.Height
		return below(k, &first)
	}) - 1
	if page < 0 {
		return 0, nil
	}
	rows := x.row(a, page*perPage)
	i, found := sort.Find(min(perPage, a.rows-page*perPage), func(i int) int { return k.Compare(fixedID(rows[i*a.width:])) })
	if found && x.err == nil {
		row = rows[i*a.width:]
	}
	return page*perPage + i, row
}
