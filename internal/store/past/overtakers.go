package past

import (
	"maps"
	"math"
	"slices"

	"kestrel.example/skein/internal/format/blocked"
	"kestrel.example/skein/internal/format/resume"
	"kestrel.example/skein/internal/format/wire"
)

// A device that has lost messages can write ahead of them. If it knows of the loss, it says so in its next messages, of which
// the first in a log is a resumption. A snapshot of a disk does not know, and forks its chain. This file picks the logged messages that may have
// overtaken a new one in either way. The store then looks whether the new one follows them. An author can also write ahead of a blocked
// message that it was shown, and then names it.

// These bound the file at about 50 KB.
const maxResumptions, maxEnds, maxSpans = 256, 256, 256

// fewEnds is up to how many writers a log looks into each message that begins a stream. In a crowd that would be most of them.
const fewEnds = 64

// Suspect is a logged message that may have overtaken a new one.
type Suspect struct {
	ID wire.ID
	// Index is no lower than its place in the log.
	Index uint64
	// Likely says to take that for granted, if the log cannot show whether the new one follows it.
	Likely bool
}

// listing is a span of blocked messages, and the message that has named it.
type listing struct {
	blocked.Span
	by wire.ID
}

// resumption is a device's first message since a loss.
type resumption struct {
	resume.Notice
	author wire.Key
	mark   wire.FolderMark
	id     wire.ID
	// index is its place in the log.
	date, index uint64
}

// mayForget reports whether m is by the same device under another mark, which is an older one unless m resumes too.
// Of two resumptions, only the dates say which came first.
func (r *resumption) mayForget(m *wire.Message, device wire.FolderMark, resumes bool) bool {
	return r.author == m.Author && (r.Device == device || r.Former == m.Mark() && r.Former != wire.FolderMark{}) && r.mark != m.Mark() && (!resumes || m.Date < r.date)
}

// chainEnd is what the log has last had of a chain.
type chainEnd struct {
	// dated is the last entry that has a date and is not late, and date is that date.
	dated wire.ID
	date  uint64
	// inOrder is the index of the last entry that is not late. No resumption before that has forgotten the later ones.
	inOrder uint64
	// streams is true if that entry has no date.
	streams bool
	// late is the index of the last late entry.
	late uint64
}

func (e chainEnd) endsLate() bool { return e.late > e.inOrder }

func (e chainEnd) lastIndex() uint64 { return max(e.late, e.inOrder) }

// Overtakers holds the latest resumptions in a log, and the ends of the chains that have last written to it.
type Overtakers struct {
	// resumptions is oldest first, and by has the same by their authors.
	resumptions []*resumption
	by          map[wire.Key][]*resumption
	// widest may have forgotten all that any of them may have.
	widest resume.Restore
	ends   map[wire.Chain]chainEnd
	// spans holds the blocked messages that authors have been shown, oldest first, and spansTop is the greatest height among them.
	spans    []listing
	spansTop uint64
	filing
}

// Suspects returns the logged messages that were written after m, or may have been, unless m follows them.
func (o *Overtakers) Suspects(m *wire.Message) (suspects []Suspect) {
	if m.ID.Height <= o.spansTop {
		for _, s := range o.spans {
			if s.Covers(m) {
				suspects = append(suspects, Suspect{s.by, math.MaxUint64, true})
			}
		}
	}
	if m.Format1 { // all its folders have one mark
		return suspects
	}
	end, own := o.ends[m.Chain()], o.by[m.Author]
	resumed := slices.IndexFunc(own, func(r *resumption) bool { return r.mark == m.Mark() })
	if end.mayForkAt(m, resumed >= 0 || !end.streams && len(o.ends) <= fewEnds) {
		suspects = append(suspects, Suspect{end.dated, end.inOrder, resumed >= 0 && m.Date < min(end.date, own[resumed].date)})
	}
	if len(own) == 0 && !end.mayBeForgotten(m, o.widest) {
		return suspects
	}
	notice, resumes := resume.Of(m)
	if resumed >= 0 {
		notice, resumes = own[resumed].Notice, false
	} else if !resumes {
		notice.Device = m.Mark()
	}
	for _, r := range slices.Backward(o.resumptions) {
		if mayForget := r.mayForget(m, notice.Device, resumes); r.index > end.inOrder && (mayForget || end.mayBeForgotten(m, r.Restore)) {
			suspects = append(suspects, Suspect{r.id, r.index, mayForget && m.Date < r.date})
		}
	}
	return suspects
}

// mayBeForgotten reports whether a restored device may have read m. Unless it gave up, it has got back all that was written by the
// members which it knew, and a chain that the log had before is taken for one of theirs. A message with no date is as old as the one before it.
func (e chainEnd) mayBeForgotten(m *wire.Message, r resume.Restore) bool {
	return r.At != 0 && (r.GaveUp || e.inOrder == 0) && (m.Date == 0 && e.endsLate() || m.Date != 0 && m.Date < r.At)
}

// mayForkAt reports whether m may be on an older branch of the chain. DoubtsStream says to suspect any message that has no date.
func (e chainEnd) mayForkAt(m *wire.Message, doubtsStream bool) bool {
	if m.Date != 0 || e.date == 0 {
		return m.Date < e.date
	}
	return doubtsStream || m.ID.Height <= e.dated.Height || e.endsLate()
}

// Note takes the entry at an index. A start notes the unsealed entries again.
func (o *Overtakers) Note(m *wire.Message, index uint64, late bool) {
	if notice, resumes := resume.Of(m); resumes {
		o.add(&resumption{notice, m.Author, m.Mark(), m.ID, m.Date, index})
	}
	for _, s := range blocked.Of(m) {
		o.addSpan(listing{s, m.ID})
	}
	end, known := o.ends[m.Chain()]
	switch {
	case m.Format1 || !late && m.Date == 0 && !known && len(o.by[m.Author]) == 0:
		return
	case late:
		end.late = index
	case m.Date == 0:
		end.inOrder, end.streams = index, true
	default:
		end.inOrder, end.streams, end.dated, end.date = index, false, m.ID, m.Date
	}
	o.setEnd(m.Chain(), end)
}

// add takes a resumption, unless it repeats an earlier entry's notice. A log that loses its end gets one again, perhaps at another index.
func (o *Overtakers) add(latest *resumption) {
	same := func(r *resumption) bool {
		return r.author == latest.author && r.mark == latest.mark && r.Notice == latest.Notice
	}
	if slices.ContainsFunc(o.by[latest.author], func(r *resumption) bool {
		return same(r) && (*r == *latest || r.index < latest.index && r.id != latest.id)
	}) {
		return
	}
	others := slices.DeleteFunc(o.resumptions, same)
	o.resumptions, o.unwritten = append(others[max(0, len(others)+1-maxResumptions):], latest), true
	o.group()
}

func (o *Overtakers) group() {
	o.by, o.widest = make(map[wire.Key][]*resumption, len(o.resumptions)), resume.Restore{}
	for _, r := range o.resumptions {
		o.by[r.author], o.widest = append(o.by[r.author], r), resume.Restore{At: max(o.widest.At, r.At), GaveUp: o.widest.GaveUp || r.GaveUp}
	}
}

func (o *Overtakers) addSpan(latest listing) {
	if !slices.ContainsFunc(o.spans, func(s listing) bool { return s.Contains(latest.Span) }) {
		others := slices.DeleteFunc(o.spans, func(s listing) bool { return latest.Contains(s.Span) })
		o.spans, o.spansTop, o.unwritten = append(others[max(0, len(others)+1-maxSpans):], latest), max(o.spansTop, latest.High), true
	}
}

// setEnd drops the quarter of the chains that have been silent for longest, if there are too many.
func (o *Overtakers) setEnd(chain wire.Chain, end chainEnd) {
	if o.ends == nil {
		o.ends = map[wire.Chain]chainEnd{}
	}
	if o.ends[chain], o.endsChanged = end, true; len(o.ends) <= maxEnds {
		return
	}
	indexes := make([]uint64, 0, len(o.ends))
	for _, e := range o.ends {
		indexes = append(indexes, e.lastIndex())
	}
	slices.Sort(indexes)
	maps.DeleteFunc(o.ends, func(_ wire.Chain, e chainEnd) bool { return e.lastIndex() <= indexes[maxEnds/4] })
}
