package preview

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// A count reads only the start of a long backlog. So it would miss a low message that precedes the backlog in the keeper's log, and that
// only a much later record cites. For example, a keeper logs a mention while the member is cut off with others, and then gets all that those
// have written. Such a message was a head for a long time, so the keeper notes those heads. The notes are only in memory.
// For a backlog that begins before them, the keeper lists the member's mentions in the whole log instead.

const (
	// maxLingered bounds the former heads that are noted.
	maxLingered = 256
	// A brief head lasts for up to briefSpan entries. If its note has been dropped, a count reads that much further to find what cites it.
	briefSpan = 2 * reordering
)

// headSpan says that a bundle was a head, at most while the log grew from one index to another.
type headSpan struct {
	id       wire.ID
	from, to uint64
}

// lingering holds the present heads, in ascending order, and the former ones that were heads for over half of Enough entries.
type lingering struct {
	present, former []headSpan
	// The notes cover the log from the index begin to the index end. Before the index briefFrom they may lack brief heads.
	begin, briefFrom, end uint64
}

// NoteHeads must follow each commit.
func (l *Log) NoteHeads() {
	n, end := &l.lingering, l.Store.End().Index
	if end == n.end {
		return
	}
	if n.end == 0 || end > n.end+reordering { // a head may have come and gone unseen, as in the refill of a lost folder
		n.begin = end
	}
	heads := l.Store.DurableHeads()
	present := make([]headSpan, len(heads))
	for i, id := range heads {
		present[i] = headSpan{id: id, from: n.end} // after a start that is 0
	}
	for _, span := range n.present {
		if at, still := slices.BinarySearchFunc(heads, span.id, wire.ID.Compare); still {
			present[at] = span
		} else if span.to = end; end > span.from+Enough/2 {
			n.add(span)
		}
	}
	n.present, n.end = present, end
}

// add notes a former head. In a busy channel nearly every head lasts for Enough entries, so the brief ones make room first.
func (n *lingering) add(span headSpan) {
	if n.former = append(n.former, span); len(n.former) <= maxLingered {
		return
	}
	at := slices.IndexFunc(n.former, func(s headSpan) bool { return s.to-s.from <= briefSpan })
	if at < 0 {
		at, n.begin = 0, max(n.begin, n.former[0].to)
	}
	n.briefFrom = max(n.briefFrom, n.former[at].to)
	n.former = slices.Delete(n.former, at, at+1)
}

// covers reports whether the heads were being noted when the log ended at an index.
func (n *lingering) covers(index uint64) bool { return n.end > 0 && index >= n.begin }

// at returns the former heads that may have been heads when the log ended at an index.
func (n *lingering) at(index uint64) (ids []wire.ID) {
	for _, span := range n.former {
		if span.from <= index && index < span.to {
			ids = append(ids, span.id)
		}
	}
	return ids
}

// headsAt returns IDs among which are the heads that the log had when it ended at an index, if they have lasted.
func (l *Log) headsAt(index uint64) ([]wire.ID, error) {
	ids := slices.Concat(l.Store.DurableHeads(), l.lingering.at(index))
	if index >= l.lingering.briefFrom {
		return ids, nil
	}
	from, err := l.recordAt(max(index-min(index, briefSpan), l.Store.First().Index+1))
	if err != nil {
		return nil, err
	}
	to, err := l.recordAt(min(index+briefSpan+1, l.Store.End().Index))
	if err != nil {
		return nil, err
	}
	at, err := l.recordAt(index)
	if err != nil {
		return nil, err
	}
	var later []wire.ID
	l.Store.Scan(at+1, 1, func(id wire.ID) bool { // it ends with the first record that is wanted
		place, _ := l.Store.Locate(id)
		later = append(later, id)
		return place >= to
	})
	for _, id := range later {
		b := l.Store.Get(id)
		if b == nil {
			return nil, store.ErrDamaged
		}
		ids = append(ids, slices.DeleteFunc(slices.Clone(b.Cites), func(cite wire.ID) bool {
			place, logged := l.Store.Locate(cite)
			return !logged || place < from || place > at
		})...)
	}
	return ids, nil
}

func (l *Log) recordAt(index uint64) (store.Cursor, error) {
	e, err := l.Store.EntryAt(index)
	if err != nil {
		return 0, err
	}
	at, _ := l.Store.Locate(e.Message.ID)
	return at, nil
}
