package skein

import (
	"context"
	"errors"
	"iter"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// watchPause is the least time between two reports of status: as often as a screen is worth redrawing.
const watchPause = 100 * time.Millisecond

// Watch yields the status now, and again after it may have changed, at most ten times a second. It ends
// with ctx or the channel.
func (c *Channel) Watch(ctx context.Context) iter.Seq[Status] {
	return func(yield func(Status) bool) {
		for ctx.Err() == nil {
			status, changed, err := c.snapshot()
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

// snapshot returns the status, and a Go channel that is closed once it may have changed.
func (c *Channel) snapshot() (status Status, changed <-chan struct{}, err error) {
	err = c.with(func(now mono.Time) error {
		status, changed = c.status(now), c.changed.next()
		return nil
	})
	status.Left = errors.Is(err, ErrLeft)
	return status, changed, err
}
