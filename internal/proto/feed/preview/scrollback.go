package preview

import (
	"cmp"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// An app may scroll back from the first message of its node's log. A keeper can have logged some of the member's earlier messages
// after that one, such as those that the member wrote offline. So the member names the last IDs of what it has passed, and the page
// ends with those of their ancestors that follow the position here.

// fillWithPassed is fill for such a request. If those messages fill the page, the next one goes on from the first of them.
func (l *Log) fillWithPassed(p *Reply, q *Request) error {
	if err := l.fill(p, q); err != nil {
		return err
	}
	later, err := l.passedAfter(q.Position, q.Passed)
	if len(later) == 0 || err != nil {
		return err
	}
	all := append(p.Entries, later...)
	from, bytes := len(all), 0
	for from > 0 && len(all)-from < q.Limit && (from == len(all) || bytes < q.Bytes) {
		from--
		bytes += len(all[from].Message.Alone().Raw)
	}
	if p.Entries = all[from:]; from > 0 {
		p.Edge, p.More = all[from].Position, true
	}
	return nil
}

// passedAfter returns, in the order of the log, the entries after a position that are among some IDs or their ancestors.
func (l *Log) passedAfter(position store.Position, ids []wire.ID) (entries []store.Entry, _ error) {
	anchor, err := l.recordAt(position.Index)
	if err != nil {
		return nil, err
	}
	seen := map[wire.ID]bool{}
	for queue := slices.Clone(ids); len(queue) > 0 && len(entries) < maxCounted; queue = queue[1:] {
		id := queue[0]
		if at, logged := l.Store.Locate(id); !logged || at < anchor || seen[id] {
			continue
		}
		b := l.Store.Get(id)
		if b == nil {
			return nil, store.ErrDamaged
		}
		if seen[id], queue = true, slices.Concat(queue, b.Cites, b.Contents.Messages); !b.Solo() {
			continue
		}
		e, err := l.Store.Entry(id)
		if err != nil {
			return nil, err
		}
		if e.Position.Index > position.Index && !e.Repeat {
			entries = append(entries, e)
		}
	}
	slices.SortFunc(entries, func(a, b store.Entry) int { return cmp.Compare(a.Position.Index, b.Position.Index) })
	return entries, nil
}
