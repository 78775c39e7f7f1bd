package skein

import "context"

// signal wakes all who wait for something to change. It costs nothing while nobody waits. The node's
// mutex guards it.
type signal struct{ waiting chan struct{} }

// next returns a channel that the next raise closes.
func (s *signal) next() <-chan struct{} {
	if s.waiting == nil {
		s.waiting = make(chan struct{})
	}
	return s.waiting
}

func (s *signal) raise() {
	if s.waiting != nil {
		close(s.waiting)
		s.waiting = nil
	}
}

// outcome is a result to come. err is set before settled is closed.
type outcome struct {
	settled chan struct{}
	err     error
}

// outcomes holds what is awaited of messages in the outbox, so the outbox bounds it. The node's mutex
// guards it.
type outcomes map[ID]*outcome

func (m *outcomes) of(id ID) *outcome {
	if *m == nil {
		*m = outcomes{}
	}
	if (*m)[id] == nil {
		(*m)[id] = &outcome{settled: make(chan struct{})}
	}
	return (*m)[id]
}

func (m *outcomes) settle(id ID, err error) {
	if o := (*m)[id]; o != nil {
		o.err = err
		close(o.settled)
		delete(*m, id)
	}
}

// await returns nil once ready is closed, or else the reason why ctx or the channel ended.
func (c *Channel) await(ctx context.Context, ready <-chan struct{}) (err error) {
	select {
	case <-ready:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-c.done:
		err = c.err
	}
	select {
	case <-ready: // such as a message that was saved just before Close
		return nil
	default:
		return err
	}
}

// awaitOutcome waits for o, if there is one.
func (c *Channel) awaitOutcome(ctx context.Context, o *outcome) error {
	if o == nil {
		return nil
	}
	if err := c.await(ctx, o.settled); err != nil {
		return err
	}
	return o.err
}
