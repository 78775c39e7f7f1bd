package preview

import (
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/store"
)

const (
	// readStep is how many entries are read at a time, before their size is known.
	readStep = 16
	// maxRead bounds the entries that one page may look at, since it leaves some out.
	maxRead = 2 * MaxPage
)

// Records is what a keeper knows of an owned channel's records.
type Records interface {
	// Digest stands for all that can change a verdict. It is never 0.
	Digest() uint64
	// Passes returns the records that admit an author.
	Passes(author wire.Key) [][]byte
	// Bars reports whether a key is banned, or has lost its role otherwise.
	Bars(key wire.Key) bool
	// Hides reports whether a message is void or redacted.
	Hides(h policy.Header) bool
}

// Log is a keeper's log of one channel, as the source of previews.
type Log struct {
	Channel wire.ChannelID
	Store   *store.Store
	// Records is nil in an open channel.
	Records   Records
	index     mentionIndex
	lingering lingering
}

func (l *Log) state() State {
	s := State{WholeFrom: l.Store.WholeFrom(), Records: l.digest()}
	// A trimmed head follows nothing that a page can hold, and whoever cited it would send readers on a search.
	s.Heads = slices.DeleteFunc(slices.Clone(l.Store.DurableHeads()), func(id wire.ID) bool { return !l.Store.Logged(id) })
	return s
}

// digest returns that of the records, or 0 in an open channel.
func (l *Log) digest() uint64 {
	if l.Records == nil {
		return 0
	}
	return l.Records.Digest()
}

// AtEnd reports whether q asks for what follows the log's last entry.
func (l *Log) AtEnd(q *Request) bool {
	end := l.Store.End()
	return q.Span == After && q.Position == end || q.Span == Oldest && l.Store.First() == end
}

// Answer returns the encoded Reply to a member's request. It fails if the disk does, which may pass.
func (l *Log) Answer(member wire.Key, q *Request) ([]byte, error) {
	if err := l.Store.CheckSettled(); err != nil {
		return nil, err
	}
	p := Reply{State: l.state()}
	if q.Limit == 0 {
		return p.append(nil, q), nil
	}
	err := l.compose(member, &p, q)
	if errors.Is(err, store.ErrStalePosition) || errors.Is(err, store.ErrTrimmed) || errors.Is(err, store.ErrNotInLog) {
		return p.append(nil, q), nil
	}
	if err != nil {
		return nil, err
	}
	p.Found, p.Passes = true, l.passes(p.Entries)
	p.Covered = l.covered(q.Noted)
	return p.append(nil, q), l.Store.ReadFault()
}

// compose reads the entries and makes the count that a request asks for.
func (l *Log) compose(member wire.Key, p *Reply, q *Request) (err error) {
	switch {
	case q.Enough > 0 && (q.Span == Newest || q.Span == Before):
		return l.countBack(member, p, q)
	case len(q.Passed) > 0:
		return l.fillWithPassed(p, q)
	case q.Enough > 0 && (q.Span == Summary || q.Span == Further):
		p.Tally, err = l.tally(member, q)
	case q.Span == Summary:
		p.New, p.Mentions, err = l.estimate(member, *q)
	}
	if err != nil || q.Span == Further {
		return err
	}
	return l.fill(p, q)
}

// Confirm returns the encoded Confirmation of some IDs.
func (l *Log) Confirm(ids []wire.ID) ([]byte, error) {
	s := l.state()
	answer := appendSubset(s.append(nil), ids, l.Store.Had)
	return answer, errors.Join(l.Store.CheckSettled(), l.Store.ReadFault())
}

// fill reads the page's entries. It leaves out repeats, unless one is asked for by its ID.
func (l *Log) fill(p *Reply, q *Request) error {
	if q.Span == ByID {
		e, err := l.Store.Entry(q.ID)
		p.Entries, p.Edge = []store.Entry{e}, e.Position
		return err
	}
	bytes, read := 0, 0
	full := func() bool {
		return len(p.Entries) == q.Limit || len(p.Entries) > 0 && bytes >= q.Bytes || read == maxRead
	}
	next, err := l.first(p, q)
	for len(next) > 0 && err == nil {
		for _, e := range next {
			if full() {
				break
			}
			if p.Edge, read = e.Position, read+1; !e.Repeat && (q.Span != Summary || !l.hides(e.Message)) {
				p.Entries, bytes = append(p.Entries, e), bytes+len(e.Message.Alone().Raw)
			}
		}
		if full() {
			break
		}
		next, err = l.beyond(p.Edge, q)
	}
	if p.More = p.Edge.Index < l.Store.End().Index; !q.Span.forward() {
		p.More = p.Edge.Index > l.Store.First().Index+1
		slices.Reverse(p.Entries)
	}
	return err
}

// first sets the edge at which a page begins, and returns the first entries in the order of the walk.
func (l *Log) first(p *Reply, q *Request) ([]store.Entry, error) {
	switch first, end := l.Store.First(), l.Store.End(); {
	case q.Span.Positioned():
		p.Edge = q.Position
	case q.Span == Oldest || first == end:
		p.Edge = first
	default:
		e, err := l.Store.EntryAt(end.Index)
		return []store.Entry{e}, err
	}
	return l.beyond(p.Edge, q)
}

func (l *Log) beyond(edge store.Position, q *Request) ([]store.Entry, error) {
	room := make([]store.Entry, 0, min(q.Limit, readStep))
	if q.Span.forward() {
		return l.Store.Read(edge, room)
	}
	entries, err := l.Store.ReadBefore(edge, room)
	slices.Reverse(entries)
	return entries, err
}

func (l *Log) hides(m *wire.Message) bool {
	return l.Records != nil && l.Records.Hides(policy.HeaderOf(m))
}

// passes returns each record once.
func (l *Log) passes(entries []store.Entry) (raws [][]byte) {
	if l.Records == nil {
		return nil
	}
	authors, listed := map[wire.Key]bool{}, map[string]bool{}
	for _, e := range entries {
		if authors[e.Message.Author] {
			continue
		}
		authors[e.Message.Author] = true
		for _, raw := range l.Records.Passes(e.Message.Author) {
			if !listed[string(raw)] {
				listed[string(raw)], raws = true, append(raws, raw)
			}
		}
	}
	return raws
}
