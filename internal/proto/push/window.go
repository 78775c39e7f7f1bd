package push

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// A gateway that is given more than it can do queues the posts. If they wait there for longer than a post's timeout, the keeper
// repeats what the gateway still carries out, and the queue only grows. So a keeper limits its posts in flight by a window,
// as TCP does: the window grows while answers are quick, and shrinks once they have waited in a queue.

const (
	// The window stays between minWindow and maxWindow. It starts at firstWindow, and returns to that after a pause of idleAfter.
	minWindow, firstWindow, maxWindow = 4, 16, 256
	idleAfter                         = 10 * time.Second
	// An answer is late if it has taken maxQueueing longer than the gateway's quickest. That is a fifth of a post's timeout.
	maxQueueing = time.Second
	// quickestLife is for how long the quickest answer is remembered.
	quickestLife = 10 * time.Minute
)

// window counts a keeper's posts in flight. The zero value is ready for use.
type window struct {
	inFlight, size int
	// quickest is the least time in which the gateway has lately taken a push. It was seen at quickestAt.
	quickest   time.Duration
	quickestAt mono.Time
	measured   bool
	// Posts are numbered as they begin. A late answer counts only for one after heededUpTo.
	begun, heededUpTo uint64
	lastEndAt         mono.Time
}

// flight is one post.
type flight struct {
	number  uint64
	beganAt mono.Time
}

// hasRoom reports whether another post may begin.
func (w *window) hasRoom() bool { return w.inFlight == 0 || w.inFlight < w.size }

func (w *window) begin(now mono.Time) flight {
	if w.size == 0 || w.inFlight == 0 && now.Sub(w.lastEndAt) >= idleAfter {
		w.size = firstWindow
	}
	w.inFlight++
	w.begun++
	return flight{w.begun, now}
}

// end takes the outcome of a post. While the window is in use, quick answers double it in each round trip.
func (w *window) end(now mono.Time, f flight, outcome Outcome) {
	took, inUse := now.Sub(f.beganAt), 2*w.inFlight >= w.size
	w.inFlight--
	w.lastEndAt = now
	if outcome == Sent && (!w.measured || took <= w.quickest || now.Sub(w.quickestAt) >= quickestLife) {
		w.quickest, w.quickestAt, w.measured = took, now, true
	}
	switch {
	case took <= w.quickest+maxQueueing:
		// An earlier post that is still out has not waited in a queue, or this one would have too. Only its own endpoint is slow.
		w.heededUpTo = max(w.heededUpTo, f.number)
		if inUse {
			w.size = min(w.size+1, maxWindow)
		}
	case f.number > w.heededUpTo:
		// The other posts in flight have met the same queue, so the window shrinks once for all of them.
		w.size, w.heededUpTo = max(w.size/2, minWindow), w.begun
	}
}
