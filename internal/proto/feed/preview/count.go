package preview

import (
	"math"
	"slices"

	"kestrel.example/skein/internal/format/mention"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// Only a member knows its log, so a keeper never decides that the member lacks a message which it might have. The member names a height,
// Top, above which it has nothing. The keeper reads its records above Top in order, and counts their messages. It lists whatever
// else those cite, and its other heads. The member strikes out what it has or has declined, and asks about the rest (check.go).
//
// For example, the keeper has the chain A1 A2 A3 A4, and C2 C3, which were written offline after A1. The member has A1 to A3, so
// its Top is 3. The keeper counts A4, and lists C3 and C2. It leaves out A1 and A3, because the member has named A3 as a landmark.

const (
	// ExactCount is up to how many new messages a count is promised to be exact.
	ExactCount = 100
	// Enough is how many messages above Top a summary has counted one by one. The rest is estimated from the length of the log, and so many samples.
	Enough, samples = 2 * ExactCount, 64
	// One request makes a keeper read about maxCounted messages at most, and pass over maxPassed lower records.
	maxCounted, maxPassed = 2048, 32 << 10
	// listedAhead is about how many IDs a keeper lists on the strength of landmarks, beside those that the counted records cite.
	listedAhead = 256
)

// counter makes one Tally.
type counter struct {
	*Log
	Tally
	member wire.Key
	asked  *Request
	// start is the cursor from which the records above Top are counted.
	start     store.Cursor
	landmarks *ancestry
	// queue holds the IDs that may have to be listed, each once.
	queue  []wire.ID
	queued map[wire.ID]bool
	// entries holds those of the records that listed messages are in.
	entries map[wire.ID]store.Entry
}

// tally answers a Summary, or a request that goes Further.
func (l *Log) tally(member wire.Key, q *Request) (*Tally, error) {
	c := &counter{
		Log: l, Tally: Tally{Mentions: Mentions{Complete: true}}, member: member, asked: q, start: l.Store.FirstAbove(q.Top),
		landmarks: newAncestry(l.Store, q.Landmarks), queued: map[wire.ID]bool{}, entries: map[wire.ID]store.Entry{},
	}
	if len(q.Roots) > 0 {
		c.enqueue(q.Roots)
		return &c.Tally, c.list(4*len(q.Roots)+q.Enough, func(wire.ID) bool { return true })
	}
	from := c.start
	if q.Span == Further {
		from, _ = l.Store.Locate(q.ID) // if that was trimmed, so was all before it
	}
	if err := c.countFrom(from); err != nil {
		return nil, err
	}
	// A keeper that lacks all the landmarks would list the member's whole history, so it leaves it to the member to ask.
	known := len(q.Landmarks) == 0 || slices.ContainsFunc(q.Landmarks, l.Store.Had)
	return &c.Tally, c.list(len(c.queue)+listedAhead, func(id wire.ID) bool { return known && id.Height >= q.Floor && c.landmarks.passed(id) })
}

// countFrom counts the records above Top from a cursor on, and queues what they cite and the heads that precede them.
func (c *counter) countFrom(from store.Cursor) error {
	records, next := c.recordsFrom(from)
	first, last := c.Store.End().Index, c.Store.End().Index // the entries after first, up to last, have been passed
	read := 0
	for _, id := range records {
		if c.Above >= c.asked.Enough || read >= maxCounted {
			next = id
			break
		}
		b := c.Store.Get(id)
		entries, err := c.Store.RecordEntries(id)
		if b == nil || err != nil {
			return store.ErrDamaged
		}
		for _, e := range entries {
			first, last = min(first, e.Position.Index-1), e.Position.Index
			c.count(e)
		}
		c.enqueue(b.Cites)
		c.enqueue(b.Contents.Messages)
		read += max(1, len(b.Messages))
	}
	end := store.Cursor(math.MaxUint64)
	if c.Next = next; next != (wire.ID{}) {
		end, _ = c.Store.Locate(next)
		c.Rest = max(0, c.shownAfter(last)-ancestorsFrom(c.Store, end, c.asked.Landmarks))
		c.addIndexedMentions(c.backlogStart(c.asked, first, last))
	}
	c.Mentions.IDs = newest(c.Mentions.IDs, MaxMentions+1)
	heads, err := c.headsAt(last)
	c.enqueue(slices.DeleteFunc(heads, func(id wire.ID) bool {
		at, _ := c.Store.Locate(id)
		return at >= end // Rest stands for it
	}))
	return err
}

// shownAfter estimates how many of the entries that follow an index remain without the member's own, repeats and hidden ones above Top.
func (c *counter) shownAfter(index uint64) int {
	entries := c.Store.End().Index - index
	taken, shown := min(entries, samples), uint64(0)
	for i := range taken {
		e, err := c.Store.EntryAt(index + 1 + (2*i+1)*entries/(2*taken))
		if err != nil || e.Message.ID.Height <= c.asked.Top || c.shows(c.member, e) {
			shown++
		}
	}
	return int(entries * shown / max(1, taken))
}

// recordsFrom returns enough of the records above Top for one request, and the record that follows them, or zero.
func (c *counter) recordsFrom(from store.Cursor) (records []wire.ID, next wire.ID) {
	passed := 0
	c.Store.Scan(from, 1, func(id wire.ID) bool { // it ends with the first record that is wanted
		switch {
		case next != wire.ID{}: // that one was unreadable
		case len(records) == maxCounted || passed == maxPassed:
			next = id
		case id.Height > c.asked.Top:
			records = append(records, id)
		default:
			passed++
		}
		return next != wire.ID{}
	})
	return records, next
}

func (c *counter) count(e store.Entry) {
	if m := e.Message; m.ID.Height > c.asked.Top && c.shows(c.member, e) {
		if c.Above++; mention.Names(m, c.Channel, c.member) {
			c.Mentions.IDs = append(c.Mentions.IDs, m.ID)
		}
	}
}

// shows reports whether an entry is another author's message that an app would show.
func (l *Log) shows(member wire.Key, e store.Entry) bool {
	return e.Message.Author != member && !e.Repeat && !l.hides(e.Message)
}

// enqueue leaves out what this or another step counts by its height, and what the keeper cannot serve.
func (c *counter) enqueue(ids []wire.ID) {
	for _, id := range ids {
		if c.queued[id] {
			continue
		}
		c.queued[id] = true
		if at, logged := c.Store.Locate(id); logged && (id.Height <= c.asked.Top || at < c.start) {
			c.queue = append(c.queue, id)
		}
	}
}

// list lists the queue. It also looks at each ID that the member is likely to lack, and queues its cites, until the queue has so many IDs.
func (c *counter) list(limit int, likely func(wire.ID) bool) error {
	for next := 0; next < len(c.queue); { // the queue grows
		id := c.queue[next]
		if next++; c.landmarks.has(id) {
			continue
		}
		open := len(c.queue) >= limit || !likely(id)
		if open && id.Height >= c.asked.Floor {
			c.Listed = append(c.Listed, Listed{ID: id, Open: true})
			continue
		}
		b := c.Store.Get(id)
		if b == nil {
			return store.ErrDamaged
		}
		listed := c.describe(b)
		// A bundle with no messages is in no cut, so the member could not tell whether it has skipped it.
		if listed.Open = open && (len(b.Messages) > 0 || len(c.queue) >= limit+maxCounted); !listed.Open {
			c.enqueue(b.Cites)
			c.enqueue(b.Contents.Messages)
		}
		if !listed.Open && b.Solo() {
			e, err := c.entry(id)
			if err != nil {
				return err
			}
			listed.Counts = c.shows(c.member, e)
			listed.Mentions = listed.Counts && mention.Names(e.Message, c.Channel, c.member)
		}
		if listed.Open || listed.Counts {
			c.Listed = append(c.Listed, listed)
		}
	}
	return nil
}

func (c *counter) describe(b *wire.Bundle) Listed {
	switch {
	case b.ID.Height >= c.asked.Floor:
		return Listed{ID: b.ID}
	case b.Solo():
		return Listed{ID: b.ID, Header: &b.Messages[0]}
	default:
		return Listed{ID: b.ID, Chain: new(b.Chain())}
	}
}

// entry reads each record once, however many of its messages are asked for.
func (c *counter) entry(id wire.ID) (store.Entry, error) {
	if _, read := c.entries[id]; !read {
		entries, _ := c.Store.RecordEntries(id)
		for _, e := range entries {
			c.entries[e.Message.ID] = e
		}
	}
	e, read := c.entries[id]
	if !read {
		return e, store.ErrDamaged
	}
	return e, nil
}

// estimate answers a Summary that the member does not check. It takes the member to lack all that its landmarks do not follow.
func (l *Log) estimate(member wire.Key, q Request) (int, Mentions, error) {
	q.Top, q.Enough = max(q.Floor, 1)-1, Enough
	for _, id := range q.Landmarks {
		q.Top = max(q.Top, id.Height)
	}
	t, err := l.tally(member, &q)
	if err != nil {
		return 0, Mentions{}, err
	}
	check := NewCheck(q, nil, func(l *Listed) bool { return !l.Open && l.ID.Height >= q.Floor })
	check.Take(&q, t)
	count, mentions := check.result()
	return count, mentions, nil
}

// countBack counts the messages above Top that precede the reply's edge, or that end the log, and moves the edge past them.
func (l *Log) countBack(member wire.Key, p *Reply, q *Request) error {
	t, start := &Tally{Lowest: wire.MaxHeight}, l.Store.FirstAbove(q.Top)
	p.Tally = t
	step := *q
	step.Limit = MaxPage
	next, err := l.first(p, &step)
	for read := 0; len(next) > 0 && err == nil; next, err = l.beyond(p.Edge, &step) {
		for _, e := range next {
			if p.More = t.Above >= q.Enough || read == maxCounted; p.More {
				return nil
			}
			if id := e.Message.ID; id.Height > q.Top && l.shows(member, e) {
				t.Above, t.Lowest = t.Above+1, min(t.Lowest, id.Height)
			}
			p.Edge, read = e.Position, read+1
		}
		if at, _ := l.Store.Locate(next[len(next)-1].Message.ID); at < start {
			break
		}
	}
	return err
}
