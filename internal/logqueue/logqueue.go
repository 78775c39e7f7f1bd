// Package logqueue puts a bounded queue before a log's handler, so that logging never waits for it.
// A handler that stalls costs lines of the log, and nothing else.
package logqueue

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const (
	// limit is how many records may wait: about a megabyte. Later ones are counted and dropped.
	limit = 4096
	// flushWait is how long a stalled handler can delay a stop.
	flushWait = time.Second
)

// New returns a logger that passes its records to target, in order, from another goroutine. Flush waits until
// they have been passed on, for a second at most. A nil target discards all.
func New(target *slog.Logger) (log *slog.Logger, flush func()) {
	if target == nil {
		return slog.New(slog.DiscardHandler), func() {}
	}
	q := &queue{target: target}
	return slog.New(handler{target.Handler(), q}), q.flush
}

// handler queues records for target.
type handler struct {
	target slog.Handler
	queue  *queue
}

// Enabled leaves the choice to the queue's goroutine, since the target may need a lock to answer.
func (handler) Enabled(context.Context, slog.Level) bool { return true }

func (h handler) Handle(_ context.Context, r slog.Record) error {
	h.queue.add(entry{h.target, r.Clone()})
	return nil
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.target.WithAttrs(attrs), h.queue}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.target.WithGroup(name), h.queue}
}

type entry struct {
	target slog.Handler
	record slog.Record
}

type queue struct {
	target *slog.Logger

	mu      sync.Mutex
	waiting []entry
	dropped int
	// drained is nil while no goroutine runs, and is closed when that one ends.
	drained chan struct{}
}

func (q *queue) add(e entry) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == limit {
		q.dropped++
		return
	}
	q.waiting = append(q.waiting, e)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
}

func (q *queue) drain() {
	ctx := context.Background()
	for {
		entries, dropped := q.take()
		if len(entries) == 0 {
			return
		}
		for _, e := range entries {
			if e.target.Enabled(ctx, e.record.Level) {
				_ = e.target.Handle(ctx, e.record) // a log that fails cannot be told so
			}
		}
		if dropped > 0 {
			q.target.Warn("the log was too slow, and has lost lines", "count", dropped)
		}
	}
}

// take empties the queue. If it returns nothing, the goroutine must end.
func (q *queue) take() (entries []entry, dropped int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	entries, dropped = q.waiting, q.dropped
	q.waiting, q.dropped = nil, 0
	if len(entries) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return entries, dropped
}

func (q *queue) flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(flushWait):
	}
}
