package transfer_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/transfer"
)

// A session sends a backlog for four round trips, on a line with no queue and no loss.
func TestAControllersWindowGrowsAsFastAfterAPause(t *testing.T) {
	const trip, first = 100 * time.Millisecond, 8
	windowAfter := func(pause time.Duration) int {
		now := mono.Time(time.Second)
		c := transfer.NewController(now, first, trip)
		now = now.Add(pause)
		for range 4 {
			now = now.Add(trip)
			for range c.Window() {
				c.Measured(now, trip)
				c.Arrived(now, true)
			}
		}
		return c.Window()
	}
	if fresh, paused := windowAfter(0), windowAfter(5*time.Second); fresh < 16*first || paused < fresh {
		t.Errorf("the window has grown from %d to %d, and after a pause to %d", first, fresh, paused)
	}
}
