package history

import (
	"bytes"
	"cmp"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// quickTries is how often the first page of what a neighbour has forgotten is asked for at the pace of a search. That is usually the
// only page, and the last thing that a short stay needs to give a gap up.
const quickTries = 6

// Download fetches one cut from one neighbour.
type Download struct {
	out  pace.Sender
	from *mesh.Peer
	kind frame.CutKind
	// asOf, unless zero, is the frame.EditionAsOf to ask for.
	asOf uint64

	edition uint64
	pages   [][]byte // nil where lacking
	// dueAt holds when each page is asked for next. Before an edition is known there is one page.
	dueAt   []mono.Time
	heardAt mono.Time
	// tries counts the requests.
	tries int
}

// NewDownload returns a download that is due at once.
func NewDownload(now mono.Time, out pace.Sender, from *mesh.Peer, kind frame.CutKind) *Download {
	return &Download{out: out, from: from, kind: kind, pages: make([][]byte, 1), dueAt: []mono.Time{now}, heardAt: now}
}

// From returns the neighbour that is asked.
func (d *Download) From() *mesh.Peer { return d.from }

// Stalled reports whether the neighbour has sent nothing of use for so long that another should be tried.
func (d *Download) Stalled(now mono.Time) bool {
	return now.Sub(d.heardAt) >= patience+2*d.from.Timeout()
}

// lacking yields the pages in the window.
func (d *Download) lacking(yield func(page int) bool) {
	for page, count := 0, 0; page < len(d.pages) && count < window; page++ {
		if d.pages[page] == nil {
			if count++; !yield(page) {
				return
			}
		}
	}
}

// Deadline returns when Tick is next due.
func (d *Download) Deadline() mono.Time {
	due := d.heardAt.Add(patience + 2*d.from.Timeout())
	for page := range d.lacking {
		due = min(due, d.dueAt[page])
	}
	return due
}

// Tick asks for the pages that are due. A repeated request replaces its answer in the neighbour's queue, so
// it adds no load there.
func (d *Download) Tick(now mono.Time) {
	for page := range d.lacking {
		if d.dueAt[page] <= now {
			pause := 2 * d.from.Timeout()
			if d.tries++; d.kind == frame.CutForgotten && d.edition == 0 && d.tries < quickTries && d.from.Jam() == 0 {
				pause = min(pause, round)
			}
			d.dueAt[page] = now.Add(pause)
			d.out.Send(now, d.from, terms(frame.KindAskCut, pace.Control, page), frame.AskCut{Kind: d.kind, Edition: cmp.Or(d.edition, d.asOf), Page: page}.Append(nil))
		}
	}
}

// Page takes a page, and returns the past once it is whole. Pages that do not make their edition leave
// the download to stall.
func (d *Download) Page(now mono.Time, from *mesh.Peer, p frame.CutPage) (past Past, done bool) {
	if from != d.from || p.Kind != d.kind {
		return past, false
	}
	if d.edition == 0 {
		d.edition, d.pages, d.dueAt = p.Edition, make([][]byte, p.Pages), slices.Repeat([]mono.Time{now}, p.Pages)
	}
	if p.Edition != d.edition || p.Pages != len(d.pages) || d.pages[p.Page] != nil || len(p.Data) == 0 {
		return past, false
	}
	d.pages[p.Page], d.heardAt = bytes.Clone(p.Data), now
	for range d.lacking {
		return past, false
	}
	data := slices.Concat(d.pages...)
	past, err := parsePast(data)
	return past, err == nil && editionOf(data) == d.edition
}
