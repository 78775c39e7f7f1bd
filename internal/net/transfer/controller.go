package transfer

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// burstMargin is added to the queue's target, since a sender with no pace queues each burst for a moment on a line that is not full.
const burstMargin = 30 * time.Millisecond

// Controller is the reader's congestion controller, for a sender that learns of its line from acknowledgements.
// Package session uses it for long requests and answers. It sees round trips in place of one-way delays, and sets no pace.
type Controller struct {
	window  window
	path    path
	ackedAt mono.Time
}

// NewController returns one whose window starts at so many packets.
func NewController(now mono.Time, size int, trip time.Duration) *Controller {
	c := &Controller{window: newWindow(), path: newPath(trip)}
	c.window.resume(now)
	c.window.size, c.window.binding = float64(size), true
	return c
}

// Window returns how many packets may be on their way.
func (c *Controller) Window() int { return c.window.credit() }

// Measured takes a round trip.
func (c *Controller) Measured(now mono.Time, trip time.Duration) {
	sentAt := clockOf(now.Add(-trip))
	c.path.arrived(now, sentAt, sentAt, now.Sub(c.ackedAt), true)
	c.window.reviewBase(now, &c.path)
	c.ackedAt = now
}

// Arrived notes that a packet was acknowledged. Backlog is true if more are waiting.
func (c *Controller) Arrived(now mono.Time, backlog bool) {
	p := &c.path
	c.window.arrived(now, sample{cells: 1, queue: p.queue(), target: p.target() + burstMargin, trip: p.loop(), prompt: backlog, backlog: backlog})
	c.window.judged(now, false, false)
}

// Lost notes that a packet was lost.
func (c *Controller) Lost(now mono.Time) {
	c.window.span.cells++
	c.window.judged(now, true, false)
}
