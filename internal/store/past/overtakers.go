package past

import (
	"maps"
	"slices"

	"kestrel.example/skein/internal/format/blocked"
	"kestrel.example/skein/internal/format/resume"
	"kestrel.example/skein/internal/format/wire"
)

// A device that has lost messages can write ahead of them. If it knows of the loss, it says so in its next messages, of which
// the first in a log is a resumption. A snapshot of a disk does not know, and forks its chain. This file picks the logged messages that may have
// overtaken a new one in either way. The store then looks whether the new one follows them. An author can also write ahead of a blocked
// message that it was shown, and then names it.

// These bound the file at about 45 KB.
const maxResumptions, maxEnds, maxSpans = 256, 256, 256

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
	return r.author == m.Author && r.Device == device && r.mark != m.Mark() && (!resumes || m.Date < r.date)
}

// chainEnd is what the log has last had of a chain.
type chainEnd struct {
	// dated is the last entry that has a date and is not late, and date is that date.
	dated wire.ID
	date  uint64
	// inOrder is the index of the last entry that is not late. No resumption before that has forgotten the later ones.
	inOrder uint64
	// late is the index of the last overtaken entry, height its height, and by the message that overtook it.
	late, height uint64
	by           wire.ID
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
	spans    []blocked.Span
	spansTop uint64
	filing
}

// Suspects returns the logged messages that were written after m, or may have been, unless m follows them.
func (o *Overtakers) Suspects(m *wire.Message) (ids []wire.ID) {
	if m.Format1 { // all its folders have one mark
		return nil
	}
	end, own := o.ends[m.Chain()], o.by[m.Author]
	resumed := slices.IndexFunc(own, func(r *resumption) bool { return r.mark == m.Mark() })
	if end.mayForkAt(m, resumed >= 0) {
		ids = append(ids, end.dated)
	}
	if len(own) == 0 && !end.mayBeForgotten(m, o.widest) {
		return ids
	}
	notice, resumes := resume.Of(m)
	if resumed >= 0 {
		notice, resumes = own[resumed].Notice, false
	} else if !resumes {
		notice.Device = m.Mark()
	}
	for _, r := range slices.Backward(o.resumptions) {
		if r.index > end.inOrder && (r.mayForget(m, notice.Device, resumes) || end.mayBeForgotten(m, r.Restore)) {
			ids = append(ids, r.id)
		}
	}
	return ids
}

// mayBeForgotten reports whether a restored device may have read m. Unless it gave up, it has got back all that was written by the
// members which it knew, and a chain that the log had before is taken for one of theirs. A message with no date is as old as the one before it.
func (e chainEnd) mayBeForgotten(m *wire.Message, r resume.Restore) bool {
	return r.At != 0 && (r.GaveUp || e.inOrder == 0) && (m.Date == 0 && e.endsLate() || m.Date != 0 && m.Date < r.At)
}

// mayForkAt reports whether m may be on an older branch of the chain. A device that has resumed dates all that it writes.
func (e chainEnd) mayForkAt(m *wire.Message, hasResumed bool) bool {
	if m.Date != 0 || e.date == 0 {
		return m.Date < e.date
	}
	return hasResumed || m.ID.Height <= e.dated.Height || e.endsLate()
}

// HasOvertaken reports whether id is known to have overtaken m, or a later message of its chain.
func (o *Overtakers) HasOvertaken(id wire.ID, m *wire.Message) bool {
	end := o.ends[m.Chain()]
	return end.by == id && m.ID.Height <= end.height
}

// Note takes the entry at an index. A start notes the unsealed entries again.
func (o *Overtakers) Note(m *wire.Message, index uint64, late bool) {
	if notice, resumes := resume.Of(m); resumes {
		o.add(&resumption{notice, m.Author, m.Mark(), m.ID, m.Date, index})
	}
	for _, s := range blocked.Of(m) {
		o.addSpan(s)
	}
	end, known := o.ends[m.Chain()]
	if late || m.Format1 || m.Date == 0 && !known && len(o.by[m.Author]) == 0 {
		return
	}
	if end.inOrder = index; m.Date != 0 {
		end.dated, end.date = m.ID, m.Date
	}
	o.setEnd(m.Chain(), end)
}

// NoteOvertaken says which message has overtaken the entry at an index.
func (o *Overtakers) NoteOvertaken(m *wire.Message, index uint64, by wire.ID) {
	end := o.ends[m.Chain()]
	end.late, end.height, end.by, o.unwritten = index, m.ID.Height, by, true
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

func (o *Overtakers) addSpan(latest blocked.Span) {
	if !slices.ContainsFunc(o.spans, func(s blocked.Span) bool { return s.Contains(latest) }) {
		others := slices.DeleteFunc(o.spans, latest.Contains)
		o.spans, o.spansTop, o.unwritten = append(others[max(0, len(others)+1-maxSpans):], latest), max(o.spansTop, latest.High), true
	}
}

// WasListed reports whether the author of a logged message had been shown m while it was blocked.
func (o *Overtakers) WasListed(m *wire.Message) bool {
	return m.ID.Height <= o.spansTop && slices.ContainsFunc(o.spans, func(s blocked.Span) bool { return s.Covers(m) })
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
