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
	// The index reaches back over at most maxIndexedEntries entries of the log, and holds about maxIndexedTags tags, which take 1.5 MB.
	maxIndexedEntries, maxIndexedTags = 1 << 21, 1 << 16
)

// Mentions are the newest messages that mention a member and that its log may lack.
type Mentions struct {
	// IDs are oldest first.
	IDs []wire.ID
	// Complete is false if the member may have further ones.
	Complete bool
}

func (m Mentions) append(b []byte) []byte { return AppendList(appendFlag(b, m.Complete), m.IDs) }

func readMentions(r *wire.Reader, limit int) Mentions {
	return Mentions{Complete: r.Byte() == 1, IDs: ReadList(r, limit)}
}

type indexedTag struct {
	tag   mention.Tag
	index uint64
	// hiddenUnder is the digest of the records under which its message was last found void or erased, or 0.
	hiddenUnder uint64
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
			tags = append(tags, indexedTag{tag: tag, index: e.Position.Index})
		}
	}
	return tags
}

// backlogStart returns an index that precedes the mentions which a member lacks, given those between which the records above its Top were counted.
//
// A message that was written offline can be lower than the member's log, so the landmarks' places count too. And the member may have
// read the same messages in another order, so it goes back further.
func (l *Log) backlogStart(q *Request, start, counted uint64) uint64 {
	if !l.lingering.covers(counted) {
		return l.Store.First().Index
	}
	for _, id := range q.Landmarks {
		if entries, _ := l.Store.RecordEntries(id); len(entries) > 0 && id.Height >= q.Floor {
			start = min(start, entries[0].Position.Index)
		}
	}
	return max(start-min(start, reordering), l.Store.First().Index)
}

// reach has the index cover the entries that follow one, as far as a request may wait for that, and reports whether it does.
func (x *mentionIndex) reach(log *store.Store, after uint64) bool {
	end := log.End().Index
	if !x.active || x.to > end {
		*x = mentionIndex{active: true, from: end, to: end, wanted: end}
	}
	x.wanted, x.failed = min(x.wanted, after), false
	for range eagerSteps {
		if !x.forward(log) && !x.backward(log) {
			break
		}
	}
	return x.from <= after && x.to == end
}

// addIndexedMentions adds the member's newest mentions after an index, in a backlog that is too long to read. It lists those that the member may have.
func (c *counter) addIndexedMentions(after uint64) {
	x, own := &c.index, mention.TagOf(c.Channel, c.member)
	c.Mentions.Complete = x.reach(c.Store, after)
	records, read, above := c.digest(), 0, 0
	for i := len(x.tags) - 1; i >= 0 && x.tags[i].index > after && above <= MaxMentions; i-- {
		t := &x.tags[i]
		if t.tag != own || records != 0 && t.hiddenUnder == records {
			continue
		}
		e, err := c.Store.EntryAt(t.index)
		if read++; err != nil || read > maxCounted || len(c.Listed) == 4*MaxMentions {
			c.Mentions.Complete = false
			return
		}
		switch m := e.Message; {
		case c.hides(m):
			t.hiddenUnder = records // so that the next request gets further
		case !c.shows(c.member, e) || !mention.Names(m, c.Channel, c.member):
		case m.ID.Height > c.asked.Top:
			c.Mentions.IDs, above = append(c.Mentions.IDs, m.ID), above+1
		case !c.landmarks.has(m.ID):
			listed := c.describe(m.Alone())
			listed.Mentions = true
			c.Listed = append(c.Listed, listed)
		}
	}
}
