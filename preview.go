package skein

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"kestrel.example/skein/internal/base/each"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/preview"
	"kestrel.example/skein/internal/store"
)

// Preview reads a channel at its keepers, however far behind this node's log is. It works while the channel sleeps or is paused.
//
// It gives only kept messages, with their signatures checked, in causal order unless they are marked Late, and without repeats. In an owned channel they are marked by
// all the bans and redactions that were kept before the call. Nothing enters the log, so the log still gives each message once
// later on. Whatever the node sends afterwards follows all that was previewed.
//
// A previewed message's Position and Arrived are those of one keeper's log. Such a position is good only for the methods of Preview. They
// fail with [ErrStalePosition] once that keeper is out of reach: call Latest again, and drop the posts that you have.
// They fail with [ErrNoKeepers] at once if the channel has no fleet or its keepers are too old, and otherwise when the context ends.
type Preview struct{ channel *Channel }

// Preview returns the channel's. It holds no state.
func (c *Channel) Preview() Preview { return Preview{c} }

// Latest returns the newest limit messages, oldest first, or as many as [MaxPage] allows.
func (p Preview) Latest(ctx context.Context, limit int) ([]Message, error) {
	return p.page(ctx, preview.Request{Span: preview.Newest}, limit)
}

// Before returns up to limit messages that directly precede the one at a position, oldest first. It also reads the history before a join
// from now. Only an empty page shows the start of what the keepers hold.
//
// From the position that Message has last given for the log's first message, it also returns what this node has trimmed and the keeper has logged later.
func (p Preview) Before(ctx context.Context, before Position, limit int) ([]Message, error) {
	return p.page(ctx, preview.Request{Span: preview.Before, Position: store.Position(before)}, limit)
}

// After returns up to limit messages that follow a position, oldest first, without waiting for new ones. The zero Position precedes
// all that the keepers hold.
func (p Preview) After(ctx context.Context, after Position, limit int) ([]Message, error) {
	return p.page(ctx, following(after, false), limit)
}

// Next is After that waits until there is at least one message. If ctx ends while the keepers answer and have no news, it returns
// an empty page.
func (p Preview) Next(ctx context.Context, after Position, limit int) ([]Message, error) {
	// The first call shows whether they answer.
	page, err := p.After(ctx, after, limit)
	if len(page) > 0 || err != nil || limit <= 0 {
		return page, err
	}
	page, err = p.page(ctx, following(after, true), limit)
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		return nil, nil
	}
	return page, err
}

// Messages yields every message that follows a position, and then each new one once it is kept. It ends only with an error.
func (p Preview) Messages(ctx context.Context, after Position) iter.Seq2[Message, error] {
	return func(yield func(Message, error) bool) {
		for position := after; ; {
			page, err := p.page(ctx, following(position, true), preview.MaxPage)
			if err != nil {
				yield(Message{}, cmp.Or(ctx.Err(), err))
				return
			}
			for _, m := range page {
				if position = m.Position; !yield(m, nil) {
					return
				}
			}
		}
	}
}

// Message returns the kept message with an ID, or [ErrUnknownMessage]. It has its payload even if it is a repeat.
func (p Preview) Message(ctx context.Context, id ID) (m Message, err error) {
	c := p.channel
	reply, err := c.fetchPreview(ctx, preview.Request{Span: preview.ByID, ID: wire.ID(id), Limit: 1})
	if errors.Is(err, store.ErrNotInLog) || err == nil && len(reply.Entries) == 0 {
		return m, errNotKept
	}
	if err != nil {
		return m, err
	}
	m = c.entry(reply.Entries[0])
	err = c.with(func(mono.Time) error {
		c.markOne(&m)
		return nil
	})
	if err != nil {
		return Message{}, err
	}
	return m, nil
}

var errNotKept = fmt.Errorf("the keepers lack it, and so %w", ErrUnknownMessage)

func following(after Position, wait bool) preview.Request {
	if after == (Position{}) {
		return preview.Request{Span: preview.Oldest, Wait: wait}
	}
	return preview.Request{Span: preview.After, Position: store.Position(after), Wait: wait}
}

// page joins as many of a keeper's replies as it takes. If a later one fails, it returns what it has, and the next call gets the error.
func (p Preview) page(ctx context.Context, asked preview.Request, limit int) (page []Message, err error) {
	const room = preview.MaxPageBytes + MaxPayload + preview.MaxPage*messageOverhead // for one more reply
	forward, waits := asked.Span == preview.Oldest || asked.Span == preview.After, asked.Wait
	for bytes, more := 0, true; len(page) < limit && bytes+room <= MaxPage && (more && !waits || waits && len(page) == 0); {
		asked.Limit, asked.Bytes = min(limit-len(page), preview.MaxPage), preview.MaxPageBytes
		reply, failed := p.channel.fetchPreview(ctx, asked)
		if err = failed; err != nil {
			break
		}
		messages := each.Map(reply.Entries, p.channel.entry)
		for i := range messages {
			bytes += messages[i].size()
		}
		if more = reply.More; forward {
			page, asked = append(page, messages...), following(Position(reply.Edge), waits)
		} else {
			page, asked = append(messages, page...), preview.Request{Span: preview.Before, Position: reply.Edge}
		}
	}
	if len(page) == 0 {
		return nil, err
	}
	if page = p.channel.mark(page); page == nil {
		return nil, ErrClosed
	}
	return slices.DeleteFunc(page, func(m Message) bool { return m.Repeat }), nil
}

// fetchPreview gets one reply.
func (c *Channel) fetchPreview(ctx context.Context, asked preview.Request) (*preview.Reply, error) {
	var reply *preview.Reply
	err := c.askKeepers(ctx, func(now mono.Time, done func(error)) func() {
		return c.inner.Preview(now, asked, func(page *preview.Reply, err error) {
			reply = page
			done(err)
		})
	})
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// askKeepers is runQuorumCall for a newcomer too, which may have yet to hear of the channel's fleet.
func (c *Channel) askKeepers(ctx context.Context, start func(now mono.Time, done func(error)) (stop func())) error {
	if err := c.awaitFleet(ctx); err != nil {
		return err
	}
	err := c.runQuorumCall(ctx, start)
	if errors.Is(err, engine.ErrOldKeepers) {
		return fmt.Errorf("%w: %w", ErrNoKeepers, err)
	}
	return err
}

// SkipToNow gives up the backlog between the log and the newest kept messages, for a user who will not read it. It returns once
// that is on disk, and works while the channel sleeps. Wake and sync the channel afterwards.
//
// The log, its positions and the outbox stay as they are. The log then goes on with about the last 50 messages, and with the latest of those that were
// previewed (docs/previews.md has the limit). [Status.Gaps] reports the rest, which the node never asks for. [Preview] can still read it.
//
// It fails like a preview, and with [ErrBusy] while [Status.Recovering] is set. If it fails or never returns, the skip may have been stored all the same.
func (c *Channel) SkipToNow(ctx context.Context) error {
	return c.askKeepers(ctx, func(now mono.Time, done func(error)) func() { return c.inner.SkipToNow(now, done) })
}

// SkipBehind has the node call [Channel.SkipToNow] by itself whenever it is awake and its keepers have over that many messages which
// it lacks. Zero means never, which is the default.
func SkipBehind(messages int) JoinOption {
	return func(s *engine.Settings) { s.SkipBehind = messages }
}
