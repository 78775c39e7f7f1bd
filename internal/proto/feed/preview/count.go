package preview

import (
	"slices"

	"kestrel.example/skein/internal/format/mention"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// A keeper counts what a member lacks as Git counts the commits between two branches: it walks down from its own heads and
// the member's landmarks together, highest first, until everything that is left lies under a landmark. That takes a read of
// each bundle. So for a long backlog it subtracts two indexes of its log instead.

const (
	// ExactCount is up to how many new messages are counted one by one.
	ExactCount = 100
	// maxWalked bounds the steps of that walk, which also passes through messages that the member has.
	maxWalked = 8 * ExactCount
	// maxLandmarks bounds those of a request.
	maxLandmarks = 16
	// maxOwn is how many of its own last messages a member looks past for a landmark.
	maxOwn = 512
)

// Landmarks returns IDs that stand for a member's log: its highest heads, and the last bundle that is not its own message, since
// a keeper may lack those.
func Landmarks(log *store.Store, self wire.Key) []wire.ID {
	heads := log.Heads()
	ids, passed := slices.Clone(heads[max(0, len(heads)+1-maxLandmarks):]), 0
	for id := range log.Latest {
		if b := log.Get(id); b == nil || !b.Solo() || b.Publisher != self {
			return ascending(append(ids, id))
		}
		if passed++; passed == maxOwn {
			break
		}
	}
	return ids
}

// countNew returns how many messages of other authors the member lacks, and those that mention it.
func (l *Log) countNew(member wire.Key, q *Request) (int, Mentions) {
	estimate := l.entriesAbove(member, q)
	if estimate > 2*ExactCount {
		return estimate, l.mentionsAmong(member, q, estimate)
	}
	w := l.walkFrom(q.Landmarks, q.Floor)
	w.add(l.Store.DurableHeads(), false)
	count, mentions := 0, []wire.ID(nil)
	for w.lacking > 0 {
		if w.steps == maxWalked {
			return max(count, estimate), l.mentionsAmong(member, q, max(count, estimate))
		}
		if m := w.step(); m != nil && m.Author != member && l.shows(m) {
			if count++; mention.Names(m, l.Channel, member) {
				mentions = append(mentions, m.ID)
			}
		}
	}
	return count, listed(mentions)
}

func (l *Log) shows(m *wire.Message) bool {
	e, err := l.Store.Entry(m.ID)
	return err == nil && !e.Repeat && !l.hides(m)
}

// othersLandmarks leaves out the member's own messages. One of those may follow a preview, and so stand far above the rest of its log.
func (l *Log) othersLandmarks(member wire.Key, q *Request) []wire.ID {
	return slices.DeleteFunc(slices.Clone(q.Landmarks), func(id wire.ID) bool {
		b := l.Store.Get(id)
		return b != nil && b.Solo() && b.Publisher == member
	})
}

// entriesAbove counts the entries from the first record that is higher than the member's log.
func (l *Log) entriesAbove(member wire.Key, q *Request) int {
	top := max(q.Floor, 1) - 1
	for _, id := range l.othersLandmarks(member, q) {
		top = max(top, id.Height)
	}
	for from, ended := l.Store.FirstAbove(top), false; !ended; {
		var records []store.Stored
		records, from, ended = l.Store.Scan(from, 1, func(wire.ID) bool { return true })
		for _, r := range records {
			if e, found := l.firstEntry(r.ID); found {
				return int(l.Store.End().Index - e.Position.Index + 1)
			}
		}
	}
	return 0
}

// firstEntry returns the first entry that a record has logged.
func (l *Log) firstEntry(record wire.ID) (store.Entry, bool) {
	b := l.Store.Get(record)
	if b == nil {
		return store.Entry{}, false
	}
	at, _ := l.Store.Locate(record)
	for i := range b.Messages {
		if logged, _ := l.Store.Locate(b.Messages[i].ID); logged == at {
			e, err := l.Store.Entry(b.Messages[i].ID)
			return e, err == nil
		}
	}
	return store.Entry{}, false
}

// walk goes down a log from two sets of IDs at once.
type walk struct {
	log   *store.Store
	floor uint64
	// queue holds the IDs to visit, in ascending order. Had says which of them the member has, and lacking counts the others.
	queue   []wire.ID
	had     map[wire.ID]bool
	lacking int
	// messages holds those of the packed bundles that have been visited.
	messages map[wire.ID]*wire.Message
	steps    int
}

// walkFrom begins a walk at IDs that the member has.
func (l *Log) walkFrom(had []wire.ID, floor uint64) *walk {
	w := &walk{log: l.Store, floor: floor, had: map[wire.ID]bool{}, messages: map[wire.ID]*wire.Message{}}
	w.add(had, true)
	return w
}

// provesHad walks down to a message, and reports whether the member has it. It gives up after so many steps in all.
func (w *walk) provesHad(id wire.ID, maxSteps int) bool {
	for !w.had[id] && w.steps < maxSteps && len(w.queue) > 0 && w.queue[len(w.queue)-1].Height >= id.Height {
		w.step()
	}
	return w.had[id]
}

func (w *walk) add(ids []wire.ID, had bool) {
	for _, id := range ids {
		at, queued := slices.BinarySearchFunc(w.queue, id, wire.ID.Compare)
		switch {
		case id.Height < w.floor:
		case !queued:
			if w.queue, w.had[id] = slices.Insert(w.queue, at, id), had; !had {
				w.lacking++
			}
		case had && !w.had[id]:
			w.had[id], w.lacking = true, w.lacking-1
		}
	}
}

// step visits the highest ID. All that cites it has been visited, so it is known whether the member has it. If it is a
// message that the member lacks, step returns that.
func (w *walk) step() *wire.Message {
	w.steps++
	id := w.queue[len(w.queue)-1]
	had, m := w.had[id], w.messages[id]
	if w.queue = w.queue[:len(w.queue)-1]; !had {
		w.lacking--
	}
	if m == nil {
		b := w.log.Get(id)
		if b == nil {
			return nil
		}
		if !b.Solo() {
			w.addPacked(b, had)
			return nil
		}
		m = &b.Messages[0]
	}
	if w.add(m.Deps, had); had {
		return nil
	}
	return m
}

func (w *walk) addPacked(b *wire.Bundle, had bool) {
	for i := range b.Messages {
		w.messages[b.Messages[i].ID] = &b.Messages[i]
	}
	w.add(b.Cites, had)
	w.add(b.Contents.Messages, had)
}

func ascending(ids []wire.ID) []wire.ID {
	slices.SortFunc(ids, wire.ID.Compare)
	return slices.Compact(ids)
}
