package store

import (
	"slices"
	"sort"

	"kestrel.example/skein/internal/format/wire"
)

const (
	// maxGuides covers the arrays of a log with a limit, in nearly all of which a late ID is looked for.
	maxGuides = 32
	// maxFiltered is the most rows that get a filter, which then takes 8 KiB. A larger array spans so much
	// history that few of them share a height.
	maxFiltered = 4096
)

// guide is what searches have learnt of one sorted array of IDs.
type guide struct {
	// fences holds the height of each page's first row, or 0 if no search has read it. With them a search
	// reads one page, and not one for each of its steps.
	fences []uint64
	// filter is made once the searches have cost as much as making it does.
	filter   wire.Filter
	searches int
}

// guides holds those that were used last.
type guides struct {
	all   []guideSlot
	clock uint64
}

type guideSlot struct {
	file      pagedFile
	firstPage int
	used      uint64
	guide
}

// of returns the guide to an array. It is valid until the next call.
func (g *guides) of(file pagedFile, a array) *guide {
	g.clock++
	oldest := 0
	for i := range g.all {
		switch slot := &g.all[i]; {
		case slot.file.chain == file.chain && slot.firstPage == a.firstPage && slot.file == file:
			slot.used = g.clock
			return &slot.guide
		case slot.used < g.all[oldest].used:
			oldest = i
		}
	}
	if len(g.all) == maxGuides {
		g.all = slices.Delete(g.all, oldest, oldest+1)
	}
	g.all = append(g.all, guideSlot{file, a.firstPage, g.clock, guide{fences: make([]uint64, a.endPage()-a.firstPage)}})
	return &g.all[len(g.all)-1].guide
}

// search returns the row that starts with k, or nil.
func (x *pageReader) search(a array, k *wire.ID) []byte {
	if a.rows == 0 {
		return nil
	}
	g := x.store.archive().guides.of(x.file, a)
	if g.searches++; g.searches == len(g.fences) && a.rows <= maxFiltered {
		g.filter = x.filter(a)
	}
	if g.filter != nil && !g.filter.MayHold(*k) {
		return nil
	}
	_, row := x.locate(a, g.fences, k)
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
	rank, _ := x.locate(a, x.store.archive().guides.of(x.file, a).fences, k)
	return rank
}

// locate returns k's rank, and its row if it has one.
func (x *pageReader) locate(a array, fences []uint64, k *wire.ID) (rank int, row []byte) {
	perPage := a.perPage()
	page := sort.Search(len(fences), func(page int) bool {
		if height := fences[page]; height != 0 && height != k.Height {
			return height > k.Height
		}
		first := fixedID(x.row(a, page*perPage))
		fences[page] = first.Height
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
