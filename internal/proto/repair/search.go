package repair

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
)

const (
	// searchAfter is how long plain requests get before a search, which involves the whole channel.
	searchAfter = 3 * time.Second
	// searchRound is the time between reports. Each is repeated half a round later: a count waits for all
	// neighbours, so otherwise loss would hold it up in most rounds.
	searchRound = time.Second
	// diameter is more links than lie between any two connected members. A random graph of a million
	// members with four links each has about 16.
	diameter = 24
	// deafRounds is how many reports a neighbour may leave unanswered before it counts as unreachable.
	// At 36% loss each way a live one does so once in 3,000 times, and it is still told every round.
	deafRounds = 8
	// maxSearches is how many searches a member takes part in at once, for others and for itself each.
	// Their reports fit one packet.
	maxSearches = 16
	// searchRounds is how long a member stays in a search that only others need.
	searchRounds = 4 * diameter
	// maxMissing bounds the findings that are kept.
	maxMissing = 256
)

// report is what one neighbour has said in a search.
type report struct {
	radius     uint8
	unanswered uint8
	holds      bool
	// fresh is true if it has reported since it was last told.
	fresh bool
}

// search finds out whether anybody holds one ID. Each member that lacks it reports a radius within which
// nobody does: one more than the least of its neighbours' reports. A holder answers with an announcement
// instead, and the bundle is then fetched along the searchers.
type search struct {
	id  wire.ID
	own bool
	// counting is false while a neighbour claims to hold the ID.
	counting bool
	radius   uint8
	rounds   int
	reports  neighbour.Table[report]
}

type searches struct {
	running []*search
	missing []wire.ID
	due     mono.Time
	// halfway is true if the reports of this round have yet to be repeated.
	halfway bool
}

func (s *searches) deadline() mono.Time {
	if len(s.running)+len(s.missing) == 0 {
		return mono.Never
	}
	return s.due
}

func (s *searches) find(id wire.ID) *search {
	for _, q := range s.running {
		if q.id == id {
			return q
		}
	}
	return nil
}

// claimed reports whether a search for id has just begun or been answered, so that requests should go on.
func (s *searches) claimed(id wire.ID) bool {
	q := s.find(id)
	return q != nil && q.radius <= 1
}

func (s *searches) forget(link *neighbour.Link) {
	for _, q := range s.running {
		q.reports.Reset(link)
	}
}

// search starts a search on this member's own behalf.
func (f *Fetcher) search(id wire.ID) {
	s := &f.searches
	if slices.Contains(s.missing, id) || len(s.missing) >= maxMissing {
		return
	}
	if q := s.find(id); q != nil {
		q.own = true
	} else if f.host.Blocks(id) {
		f.join(id, true, 1)
	}
}

func (f *Fetcher) join(id wire.ID, own bool, radius uint8) *search {
	s, alike := &f.searches, 0
	for _, q := range s.running {
		if q.own == own {
			alike++
		}
	}
	if alike >= maxSearches {
		return nil
	}
	if len(s.running) == 0 {
		s.due, s.halfway = f.links.Now, false
	}
	q := &search{id: id, own: own, radius: radius}
	s.running = append(s.running, q)
	return q
}

// Search takes a neighbour's report.
func (f *Fetcher) Search(from *neighbour.Link, said frame.Search) {
	ref := said.ID
	if b := f.host.Servable(ref); b != nil && b.ID == said.ID {
		from.Put(frame.Have{Hop: frame.FarHop, ID: ref}.Append(f.links.Scratch()))
		return
	}
	if w := f.wants[ref]; w != nil {
		w.holders &^= from.Mask()
	}
	q := f.searches.find(said.ID)
	if q == nil && said.Radius < diameter {
		// A member that joins late takes up the count, or every restart in the channel would reset it.
		if q = f.join(said.ID, false, max(1, said.Radius)); q == nil {
			// With no room to look further it must hold the count back, not fall silent.
			from.Put(frame.Search{Radius: 0, ID: said.ID}.Append(f.links.Scratch()))
		}
	}
	if q != nil {
		*q.reports.At(from) = report{radius: max(1, said.Radius), fresh: true}
	}
}

// Recheck withdraws the findings for what has come since.
func (f *Fetcher) Recheck() {
	s := &f.searches
	if len(s.missing) == 0 {
		return
	}
	s.missing = slices.DeleteFunc(s.missing, func(id wire.ID) bool {
		if f.host.Needs(id) || !f.host.Holds(id) {
			return false
		}
		f.host.Found(id)
		return true
	})
}

func (f *Fetcher) advanceSearches() {
	s := &f.searches
	if s.deadline() > f.links.Now {
		return
	}
	s.due = f.links.Now.Add(searchRound / 2)
	if s.halfway = !s.halfway; !s.halfway {
		if f.links.CanSpare() && !f.links.Jammed() {
			f.repeatReports()
		}
		return
	}
	f.Recheck()
	var unheld []wire.ID
	s.running = slices.DeleteFunc(s.running, func(q *search) bool {
		q.own = q.own && f.host.Needs(q.id)
		if !q.own && (q.rounds >= searchRounds || f.host.Servable(q.id) != nil) {
			return true
		}
		if f.widen(q) && q.own && f.Behind() == 0 {
			q.own, unheld = false, append(unheld, q.id)
		}
		return false
	})
	for _, link := range f.links.All {
		for _, q := range s.running {
			f.report(q, link)
		}
	}
	for _, id := range unheld {
		if f.host.Blocks(id) {
			s.missing = append(s.missing, id)
			f.host.Unheld(id)
		}
	}
}

func (f *Fetcher) repeatReports() {
	for _, link := range f.links.All {
		for _, q := range f.searches.running {
			if q.counting && q.radius < diameter {
				link.Put(frame.Search{Radius: q.radius, ID: q.id}.Append(f.links.Scratch()))
			}
		}
	}
}

// widen runs one round of q, and reports whether it has covered the channel and found no holder.
func (f *Fetcher) widen(q *search) bool {
	q.rounds++
	var holders neighbour.Mask
	if w := f.wants[q.id]; w != nil {
		holders = w.holders
	}
	least, leastSaid, heard := uint8(diameter), uint8(diameter), false
	for _, link := range f.links.All {
		r := q.reports.At(link)
		r.holds = holders.Has(link)
		if r.unanswered < deafRounds {
			if least = min(least, r.radius); r.radius > 0 {
				leastSaid, heard = min(leastSaid, r.radius), true
			}
		}
	}
	switch {
	case holders != 0:
		q.radius, q.rounds = 1, min(q.rounds, 1)
	case heard && least >= q.radius:
		q.radius = min(q.radius+1, diameter)
	case q.radius < diameter:
		q.radius = min(q.radius, leastSaid+1)
	}
	return heard && least == diameter && q.radius == diameter && q.rounds >= diameter
}

// report tells one neighbour how far q has come. While some claim to hold the ID, the search spreads no
// further. They are told, so that they withdraw a claim that is no longer true; and so are those that
// search already, who would take silence for a dead end.
func (f *Fetcher) report(q *search, link *neighbour.Link) {
	r := q.reports.At(link)
	claimed := slices.ContainsFunc(q.reports, func(r report) bool { return r.holds })
	if q.counting = !claimed; claimed && !r.holds && !r.fresh || !q.own && q.radius == diameter && r.radius == diameter && r.unanswered >= deafRounds/2 {
		return
	}
	if r.fresh = false; !claimed {
		r.unanswered = min(r.unanswered+1, deafRounds)
	}
	link.Put(frame.Search{Radius: q.radius, ID: q.id}.Append(f.links.Scratch()))
}
