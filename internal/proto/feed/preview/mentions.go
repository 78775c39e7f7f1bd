package preview

import (
	"slices"

	"kestrel.example/skein/internal/format/mention"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// A summary lists a member's mentions in a backlog that may be a million messages long. So a keeper holds an index of the tags in its
// log. The index is only in memory, and costs nothing until a member with a long backlog asks. From then on it follows the log,
// and grows backwards in small steps as far as members need it.

const (
	// MaxMentions is how many mentions a summary lists.
	MaxMentions = 32
	// indexStep is how many entries are read at a time. A request waits for up to eagerSteps of those.
	indexStep, eagerSteps = 256, 8
	// reordering is by how many entries two logs of a channel are taken to differ in their order.
	reordering = 512
	// The index reaches back over at most maxIndexedEntries entries of the log, and holds about maxIndexedTags tags, which take 1 MB.
	maxIndexedEntries, maxIndexedTags = 1 << 21, 1 << 16
)

// Mentions are the newest messages that mention a member and that its log may lack.
type Mentions struct {
	// IDs are oldest first.
	IDs []wire.ID
	// Complete is false if the member may have further ones.
	Complete bool
}

type indexedTag struct {
	tag   mention.Tag
	index uint64
}

// mentionIndex holds the tags of the log's entries after the index from, up to the index to.
type mentionIndex struct {
	// failed is true after a read has failed. The next request tries again.
	active, failed bool
	from, to       uint64
	// wanted is how far back members have asked.
	wanted uint64
	tags   []indexedTag // in the order of the log
}

// Indexing reports whether IndexMentions has work to do.
func (l *Log) Indexing() bool {
	x := &l.index
	return x.active && !x.failed && (l.Store.End().Index >= x.to+indexStep || x.from > x.floor(l.Store))
}

// IndexMentions reads a little more of the log into the index.
func (l *Log) IndexMentions() {
	grown := l.index.forward(l.Store)
	l.index.failed = !l.index.backward(l.Store) && !grown
}

// floor returns how far back the index should reach.
func (x *mentionIndex) floor(log *store.Store) uint64 {
	if len(x.tags) >= maxIndexedTags {
		return x.from
	}
	return max(x.wanted, log.First().Index, x.to-min(x.to, maxIndexedEntries))
}

// forward reports whether the index has grown, and so does backward.
func (x *mentionIndex) forward(log *store.Store) bool {
	if x.to < log.First().Index {
		x.from, x.to, x.tags = log.First().Index, log.First().Index, nil
	}
	entries, _ := log.ReadRange(x.to, x.to+indexStep)
	x.to, x.tags = x.to+uint64(len(entries)), append(x.tags, tagsIn(entries)...)
	if excess := len(x.tags) - maxIndexedTags; excess > maxIndexedTags/4 {
		x.from, x.tags = x.tags[excess-1].index, slices.Clone(x.tags[excess:])
	}
	return len(entries) > 0
}

func (x *mentionIndex) backward(log *store.Store) bool {
	floor := x.floor(log)
	if x.from <= floor {
		return false
	}
	from := max(floor, x.from-min(x.from, indexStep))
	entries, _ := log.ReadRange(from, x.from)
	if uint64(len(entries)) < x.from-from {
		return false
	}
	x.from, x.tags = from, slices.Insert(x.tags, 0, tagsIn(entries)...)
	return true
}

func tagsIn(entries []store.Entry) (tags []indexedTag) {
	for _, e := range entries {
		for _, tag := range mention.Tags(e.Message) {
			tags = append(tags, indexedTag{tag, e.Position.Index})
		}
	}
	return tags
}

// backlogStart returns an index that precedes what a member lacks, which is at least the last so many entries.
//
// A message that was written offline can be lower than the member's log, so the landmarks' places count too. And the member may have
// read the same messages in another order, so it goes back further. The member drops the mentions that it has.
func (l *Log) backlogStart(q *Request, lacked int) uint64 {
	end := l.Store.End().Index
	start := end - min(end, uint64(lacked))
	for _, id := range q.Landmarks {
		e, found := l.firstEntry(id)
		if !found {
			var err error
			e, err = l.Store.Entry(id) // a message within a bundle
			found = err == nil
		}
		if found {
			start = min(start, e.Position.Index)
		}
	}
	return max(start-min(start, reordering), l.Store.First().Index)
}

// mentionsAmong returns a member's mentions in a backlog of at least so many entries.
func (l *Log) mentionsAmong(member wire.Key, q *Request, lacked int) Mentions {
	x, after, end := &l.index, l.backlogStart(q, lacked), l.Store.End().Index
	if !x.active || x.to > end {
		*x = mentionIndex{active: true, from: end, to: end, wanted: end}
	}
	x.wanted, x.failed = min(x.wanted, after), false
	for range eagerSteps {
		if !x.forward(l.Store) && !x.backward(l.Store) {
			break
		}
	}
	found, own := Mentions{Complete: x.from <= after && x.to == end}, mention.TagOf(l.Channel, member)
	read, under := 0, l.walkFrom(l.othersLandmarks(member, q), q.Floor)
	for _, t := range slices.Backward(x.tags) {
		if t.index <= after {
			break
		}
		if t.tag != own {
			continue
		}
		e, err := l.Store.EntryAt(t.index)
		if err == nil && under.provesHad(e.Message.ID, 3*reordering) {
			continue // it must not take the place of one that the member lacks
		}
		if len(found.IDs) == MaxMentions || read == 4*MaxMentions {
			found.Complete = false
			break
		}
		if read++; err != nil {
			found.Complete = false
		} else if !e.Repeat && e.Message.ID.Height >= q.Floor && mention.Names(e.Message, l.Channel, member) && !l.hides(e.Message) {
			found.IDs = append(found.IDs, e.Message.ID)
		}
	}
	slices.Reverse(found.IDs)
	return found
}

// listed returns the mentions of a backlog that has been read whole, newest first.
func listed(ids []wire.ID) Mentions {
	newest := ids[:min(len(ids), MaxMentions)]
	slices.Reverse(newest)
	return Mentions{newest, len(ids) <= MaxMentions}
}
