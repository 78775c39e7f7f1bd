package skein

import (
	"context"
	"errors"
	"iter"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/store"
)

// A read holds the node's mutex, so history is read in batches that take well under a millisecond.
const (
	minBatch   = 8         // messages: the first batch, before their size is known
	maxBatch   = 256       // messages
	batchBytes = 256 << 10 // of payload
)

// Message is one message of a channel.
type Message struct {
	// Position is the message's place in this node's log. Reading after it continues with the next.
	Position Position
	ID       ID
	// Author is the key that signed the message.
	Author Key
	// Payload is the caller's own copy.
	Payload []byte
}

// Messages yields every message that follows a position, this node's own included, in causal order, and
// then each new one as it reaches the disk. A slow reader misses nothing and delays nobody.
//
// It ends only with an error: that of ctx, [ErrClosed], [ErrStalePosition], [ErrTrimmed] or a failure of
// the disk. At a damaged record it waits until the node has fetched that again.
func (c *Channel) Messages(ctx context.Context, after Position) iter.Seq2[Message, error] {
	return func(yield func(Message, error) bool) {
		for batch, err := range c.Batches(ctx, after) {
			for _, m := range batch {
				if err = ctx.Err(); err != nil {
					break
				}
				if !yield(m, nil) {
					return
				}
			}
			if err != nil {
				yield(Message{}, err)
				return
			}
		}
	}
}

// Batches is [Channel.Messages] for a reader that commits many messages at once. Each batch holds
// messages that are ready, at least one, and is valid until the next.
func (c *Channel) Batches(ctx context.Context, after Position) iter.Seq2[[]Message, error] {
	return func(yield func([]Message, error) bool) {
		r := reader{channel: c, position: after, size: minBatch}
		var batch []Message
		for err := error(nil); err == nil; clear(batch) {
			if batch, err = r.follow(ctx, batch[:0]); !yield(batch, err) {
				return
			}
		}
	}
}

// After returns up to limit messages that follow a position, oldest first. It returns fewer only at the
// end of the log, or if the next read would fail.
func (c *Channel) After(after Position, limit int) ([]Message, error) {
	r := reader{channel: c, position: after, size: minBatch}
	return r.page(limit)
}

// Before returns up to limit messages that directly precede the message at a position, oldest first. It
// returns fewer only at the start of the log, or if the next read would fail. The log grows only at its
// end, so pages never shift, even during a catch-up.
func (c *Channel) Before(before Position, limit int) ([]Message, error) {
	r := reader{channel: c, position: before, size: minBatch, backward: true}
	return r.page(limit)
}

// Latest returns the last limit messages, oldest first.
func (c *Channel) Latest(limit int) ([]Message, error) {
	end := c.End()
	earlier, err := c.Before(end, limit)
	if err != nil || limit <= 0 {
		return nil, err
	}
	// The message at the end itself follows the last of those.
	from := c.Start()
	if len(earlier) > 0 {
		from = earlier[len(earlier)-1].Position
	}
	last, err := c.After(from, 1)
	all := append(earlier, last...)
	return all[max(0, len(all)-limit):], err
}

// Start returns the position that precedes the oldest message kept. It is zero until retention removes one,
// unless the node joined with [FromNow].
func (c *Channel) Start() Position { return query(c, (*engine.Channel).First) }

// End returns the position of the newest message.
func (c *Channel) End() Position { return query(c, (*engine.Channel).End) }

// Blocked returns up to limit messages that have arrived but wait for an earlier one. They are not in
// the log and have no Position. They will be, in order, if the gap is filled.
func (c *Channel) Blocked(limit int) []Message {
	var blocked []Message
	for _, m := range query(c, func(inner *engine.Channel) []*wire.Message { return inner.Blocked(max(limit, 0)) }) {
		blocked = append(blocked, Message{ID: m.ID, Author: m.Author, Payload: slices.Clone(m.Payload)})
	}
	return blocked
}

// reader walks the log in one direction.
type reader struct {
	channel  *Channel
	position Position
	backward bool
	size     int // of the next batch, in messages
	entries  []store.Entry
}

// follow appends the next batch to into, and waits for one if need be.
func (r *reader) follow(ctx context.Context, into []Message) ([]Message, error) {
	for ctx.Err() == nil {
		var readable <-chan struct{}
		batch, err := r.read(into, r.size, func() { readable = r.channel.readable.next() })
		if len(batch) > 0 {
			return batch, nil
		}
		if err == nil || errors.Is(err, ErrDamaged) {
			err = r.channel.await(ctx, readable)
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

func (r *reader) page(limit int) (page []Message, err error) {
	for had := -1; had < len(page) && len(page) < limit && err == nil; {
		had = len(page)
		page, err = r.read(page, min(r.size, limit-had), func() {})
	}
	if len(page) == 0 {
		return nil, err
	}
	if r.backward {
		slices.Reverse(page)
	}
	return page, nil
}

// read appends up to count messages to into, in the order of the walk. If there are none it calls empty,
// before the log can grow.
func (r *reader) read(into []Message, count int, empty func()) ([]Message, error) {
	if len(r.entries) < count {
		r.entries = make([]store.Entry, count)
	}
	var entries []store.Entry
	err := r.channel.with(func(mono.Time) (err error) {
		read := r.channel.inner.Read
		if r.backward {
			read = r.channel.inner.ReadBefore
		}
		if entries, err = read(r.position, r.entries[:0:count]); len(entries) == 0 {
			empty()
		}
		return err
	})
	if len(entries) == 0 {
		return into, err
	}
	if r.backward {
		slices.Reverse(entries)
	}
	r.position = entries[len(entries)-1].Position
	bytes := 0
	for _, e := range entries {
		m := e.Message
		into = append(into, Message{e.Position, m.ID, m.Author, slices.Clone(m.Payload)})
		bytes += len(m.Payload)
	}
	r.size = max(minBatch, min(maxBatch, max(r.size, 4*len(entries)), batchBytes*len(entries)/max(bytes, 1)))
	clear(entries)
	return into, nil
}
