package census

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

const (
	// EpochLength is how long one count lasts. Each new one costs every link a few notices.
	EpochLength = 20 * time.Minute
	// settling is how long a new count takes to include everybody, with room for a slow network.
	settling = 30 * time.Second
)

// Count is one member's view of the census. A sketch only grows, so members count afresh in each epoch:
// those that have left, and a liar's sketch, are then forgotten.
type Count struct {
	own, current, previous Sketch
	epoch                  uint64
	began                  mono.Time
	// The estimates from current, and from both sketches.
	ofCurrent, ofBoth int
}

// NewCount returns the count of a member that knows only itself.
func NewCount(now mono.Time, own Sketch) Count {
	return Count{own: own, current: own, began: now, ofCurrent: 1, ofBoth: 1}
}

// Current returns what neighbours are told.
func (c *Count) Current() (epoch uint64, sketch Sketch) { return c.epoch, c.current }

// Members returns the estimate. The previous epoch counts until this one has settled.
func (c *Count) Members(now mono.Time) int {
	if now.Sub(c.began) < settling {
		return c.ofBoth
	}
	return c.ofCurrent
}

// Hear takes a neighbour's count, and reports whether Current has changed.
func (c *Count) Hear(now mono.Time, epoch uint64, sketch Sketch) bool {
	if epoch < c.epoch || epoch == c.epoch && c.current.Merge(sketch) == c.current {
		return false
	}
	if epoch > c.epoch {
		if now.Sub(c.began) >= settling {
			c.previous = Sketch{}
		}
		c.previous, c.current, c.epoch, c.began = c.previous.Merge(c.current), c.own, epoch, now
	}
	c.current = c.current.Merge(sketch)
	c.ofCurrent, c.ofBoth = c.current.Members(), c.current.Merge(c.previous).Members()
	return true
}

// Renew starts the next epoch if this one is over and lastEpoch allows it, and reports whether it did.
// The caller renews only while the size matters, so a silent channel costs nothing.
func (c *Count) Renew(now mono.Time, lastEpoch uint64) bool {
	return now.Sub(c.began) >= EpochLength && c.epoch < lastEpoch && c.Hear(now, c.epoch+1, Sketch{})
}

// Standing returns how far this member's own entry in the sketch is under the highest. About one member has 0, and
// the number with n or less doubles with n. So members can take turns, the first at once, with no word between them.
func (c *Count) Standing() int { return c.current.highest() - c.own.highest() }
