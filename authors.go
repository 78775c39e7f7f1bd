package skein

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/store"
)

const (
	// talliedAuthors bounds a channel's tally. An author with more than one part in so many is always in it.
	talliedAuthors = 32
	// shownAuthors is the length of Status.TopAuthors.
	shownAuthors = 5
	// tallyHalfLife is how often the tally is halved, so that an author who has stopped drops out.
	tallyHalfLife = time.Hour
	// messageOverhead is about what a message costs beside its payload, in bytes, on disk and in memory.
	messageOverhead = 128
)

// Author is what one member has added to this node's log since it was opened. Both counts are halved every
// hour. Among more than 32 authors they may be too low, and are never too high.
type Author struct {
	Key      Key
	Messages uint64
	// Bytes counts each payload, and 128 more for its message.
	Bytes uint64
}

// tally finds the heaviest authors in bounded memory, by the Space-Saving algorithm: a new author takes
// the place of the lightest, and inherits its weight.
type tally struct {
	authors  []tallied
	halvedAt mono.Time
}

type tallied struct {
	Author
	inherited uint64
}

func (t *tallied) weight() uint64 { return t.Bytes + t.inherited }

func (t *tally) add(key Key, payload int) {
	at, lightest := 0, 0
	for ; at < len(t.authors) && t.authors[at].Key != key; at++ {
		if t.authors[at].weight() < t.authors[lightest].weight() {
			lightest = at
		}
	}
	switch {
	case at < len(t.authors):
	case at < talliedAuthors:
		t.authors = append(t.authors, tallied{Author: Author{Key: key}})
	default:
		at = lightest
		t.authors[at] = tallied{Author{Key: key}, t.authors[at].weight()}
	}
	t.authors[at].Messages++
	t.authors[at].Bytes += uint64(payload + messageOverhead)
}

func (t *tally) fade(now mono.Time) {
	halvings := now.Sub(t.halvedAt) / tallyHalfLife
	if halvings == 0 {
		return
	}
	t.halvedAt = t.halvedAt.Add(halvings * tallyHalfLife)
	for i := range t.authors {
		a := &t.authors[i]
		a.Messages, a.Bytes, a.inherited = a.Messages>>halvings, a.Bytes>>halvings, a.inherited>>halvings
	}
	t.authors = slices.DeleteFunc(t.authors, func(a tallied) bool { return a.Messages == 0 })
}

func (t *tally) top(now mono.Time) []Author {
	t.fade(now)
	top := convert(t.authors, func(a tallied) Author { return a.Author })
	slices.SortStableFunc(top, func(a, b Author) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return top[:min(len(top), shownAuthors)]
}

// countAuthors tallies what the last commit added to the log, while the store still has it in its cache.
func (c *Channel) countAuthors(now mono.Time) {
	c.authors.fade(now)
	var buffer [minBatch]store.Entry
	for end := c.inner.End(); c.counted != end; {
		entries, _ := c.inner.Read(c.counted, buffer[:0]) // readers meet the error too, and report it
		if len(entries) == 0 {
			c.counted = end
		}
		for _, e := range entries {
			c.authors.add(Key(e.Message.Author), c.inner.Box().TextSize(e.Message.Payload))
			c.counted = e.Position
		}
	}
}
