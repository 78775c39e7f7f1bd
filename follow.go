package skein

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/engine"
)

// follower queues the channels that have changed, each once, for one reader of all channels. So the
// reader's work follows the traffic, and not the number of channels. The node's mutex guards it.
type follower struct {
	queue   channelQueue
	nonzero signal
}

func (f *follower) add(c *Channel) {
	if f.queue.add(c) {
		f.nonzero.raise()
	}
}

// channelQueue holds each channel once, in the order of their coming.
type channelQueue struct {
	order  []*Channel
	queued map[*Channel]bool
}

// add reports whether c is new to the queue.
func (q *channelQueue) add(c *Channel) bool {
	if q.queued[c] {
		return false
	}
	if q.queued == nil {
		q.queued = map[*Channel]bool{}
	}
	q.queued[c], q.order = true, append(q.order, c)
	return true
}

// take empties the queue.
func (q *channelQueue) take() (taken []*Channel) {
	taken, q.order = q.order, nil
	for _, c := range taken {
		delete(q.queued, c)
	}
	return taken
}

// follow returns a follower with every channel queued, and the function that ends it.
func (n *Node) follow() (f *follower, stop func()) {
	f = new(follower)
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.joined() {
		f.add(c)
	}
	n.followers = append(n.followers, f)
	return f, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.followers = slices.DeleteFunc(n.followers, func(other *follower) bool { return other == f })
	}
}

// changes waits until f has channels queued, and takes them.
func (n *Node) changes(ctx context.Context, f *follower) (changed []*Channel, err error) {
	for ctx.Err() == nil {
		var ready <-chan struct{}
		n.step(func(*engine.Node, mono.Time) { changed, ready = f.queue.take(), f.nonzero.next() })
		if len(changed) > 0 {
			return changed, nil
		}
		select {
		case <-ready:
		case <-ctx.Done():
		case <-n.done:
			return nil, ErrClosed
		}
	}
	return nil, ctx.Err()
}

// ChannelError is an error of one channel, among several.
type ChannelError struct {
	Channel ChannelID
	// Start is set with [ErrTrimmed]: what is left of the log follows it.
	Start Position
	Err   error
}

func (e *ChannelError) Error() string { return fmt.Sprintf("channel %v: %v", e.Channel, e.Err) }

// Unwrap returns Err.
func (e *ChannelError) Unwrap() error { return e.Err }

// Batches is [Channel.Batches] for all of the node's channels, those joined later included. after holds
// the position stored for each, and a channel that is not in it is read from the zero Position. Channels take
// turns, and a batch may span several, so store the position of each message under its Channel.
//
// A [*ChannelError] concerns one channel, and the loop may go on. After [ErrTrimmed] that channel goes on
// from the error's Start. After any other, such as [ErrStalePosition], it yields nothing more. An error of
// another type is the last: that of ctx, or [ErrClosed].
func (n *Node) Batches(ctx context.Context, after map[ChannelID]Position) iter.Seq2[[]Message, error] {
	after = maps.Clone(after)
	return func(yield func([]Message, error) bool) {
		f, stop := n.follow()
		defer stop()
		all := nodeReader{follower: f, positions: map[ChannelID]Position{}, failed: map[*Channel]bool{}, reader: reader{size: minBatch}}
		maps.Copy(all.positions, after)
		for {
			changed, err := n.changes(ctx, f)
			if err != nil {
				yield(nil, err)
				return
			}
			for i, c := range changed {
				if ctx.Err() != nil { // the caller may have ended ctx in the last yield
					break
				}
				fault := all.read(c)
				if len(all.batch) > 0 && (fault != nil || all.reader.bytes >= batchBytes || i == len(changed)-1) {
					if !yield(all.batch, nil) {
						return
					}
					clear(all.batch)
					all.batch, all.reader.bytes = all.batch[:0], 0
				}
				if fault != nil && ctx.Err() == nil && !yield(nil, fault) {
					return
				}
			}
		}
	}
}

// nodeReader walks the logs of all channels.
type nodeReader struct {
	follower *follower
	// positions outlast a Leave, so that a channel that is joined again is never repeated unasked.
	positions map[ChannelID]Position
	failed    map[*Channel]bool
	reader    reader
	batch     []Message
}

// read adds the next messages of c to the batch, and queues c again if more may follow.
func (r *nodeReader) read(c *Channel) (err error) {
	if r.failed[c] {
		return nil
	}
	had := len(r.batch)
	r.reader.channel, r.reader.position = c, r.positions[c.id]
	r.batch, err = r.reader.read(r.batch, r.reader.size, func() {})
	switch {
	case len(r.batch) > had:
		r.positions[c.id] = r.reader.position
	case err == nil || isAwaited(err) || errors.Is(err, ErrClosed):
		return nil // the channel announces a repair, and its end is no fault
	case errors.Is(err, ErrTrimmed):
		r.positions[c.id] = c.Start()
		err = &ChannelError{c.id, r.positions[c.id], err}
	default:
		r.failed[c] = true
		return &ChannelError{Channel: c.id, Err: err}
	}
	c.node.mu.Lock()
	defer c.node.mu.Unlock()
	r.follower.add(c)
	return err
}
