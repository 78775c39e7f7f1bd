package skein

import (
	"context"
	"iter"
	"slices"
	"time"

	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/mono"
)

const (
	// watchPause is the least time between two reports of status: as often as a screen is worth redrawing.
	watchPause = 100 * time.Millisecond
	// ephemeralQueue is how many ephemeral messages wait for a slow reader before newer ones are dropped.
	ephemeralQueue = 64
)

// Status returns the state of the channel as this node sees it.
func (c *Channel) Status() Status { return query(c, (*engine.Channel).Status) }

// Watch yields the status now, and again after it may have changed, at most ten times a second. It ends
// with ctx or the channel.
func (c *Channel) Watch(ctx context.Context) iter.Seq[Status] {
	return func(yield func(Status) bool) {
		for ctx.Err() == nil {
			var status Status
			var changed <-chan struct{}
			err := c.with(func(mono.Time) error {
				status, changed = c.inner.Status(), c.changed.next()
				return nil
			})
			if err != nil || !yield(status) {
				return
			}
			pause := time.After(watchPause)
			if c.await(ctx, changed) != nil {
				return
			}
			select {
			case <-pause:
			case <-ctx.Done():
			}
		}
	}
}

// Ephemeral is a message that is not stored, ordered or repaired, such as "typing" or "online".
type Ephemeral struct {
	From    Key
	Payload []byte
}

// SendEphemeral offers a payload of at most [MaxEphemeral] bytes to the members who are online now. Any
// of them may miss it.
func (c *Channel) SendEphemeral(payload []byte) error {
	return c.with(func(now mono.Time) error { return c.inner.SendEphemeral(now, payload) })
}

// Ephemerals yields the ephemeral messages of other members that arrive while it runs. A reader that
// falls behind misses some. It ends with ctx or the channel.
func (c *Channel) Ephemerals(ctx context.Context) iter.Seq[Ephemeral] {
	return func(yield func(Ephemeral) bool) {
		queue := make(chan Ephemeral, ephemeralQueue)
		c.node.mu.Lock()
		c.listeners = append(c.listeners, queue)
		c.node.mu.Unlock()
		defer func() {
			c.node.mu.Lock()
			defer c.node.mu.Unlock()
			c.listeners = slices.DeleteFunc(c.listeners, func(other chan Ephemeral) bool { return other == queue })
		}()
		for {
			select {
			case e := <-queue:
				if !yield(e) {
					return
				}
			case <-ctx.Done():
				return
			case <-c.done:
				return
			}
		}
	}
}

func (c *Channel) offer(from Key, payload []byte) {
	for _, queue := range c.listeners {
		select {
		case queue <- Ephemeral{from, slices.Clone(payload)}:
		default:
		}
	}
}
