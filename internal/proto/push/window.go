package push

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// A gateway that is given more than it can do queues the posts. If they wait there for longer than a post's timeout, the keeper
// repeats what the gateway still carries out, and the queue only grows. So a keeper limits its posts in flight by a window,
// as TCP does. It cannot tell a queue from a gateway that is merely distant, so it only keeps the answers clear of the timeout.

const (
	// The window stays between minWindow and maxWindow. It starts at firstWindow, and returns to that after a pause of idleAfter.
	minWindow, firstWindow, maxWindow = 4, 16, 256
	idleAfter                         = 10 * time.Second
	// An answer is late if it has taken over lateAfter. A post times out after 5 s.
	lateAfter = 3600 * time.Millisecond
)

// window counts a keeper's posts in flight. The zero value is ready for use.
type window struct {
	inFlight, size int
	// Posts are numbered as they begin. A late answer counts only for one after heededUpTo.
	begun, heededUpTo uint64
	lastEndAt         mono.Time
}

// flight is one post, and the size of the window when it began.
type flight struct {
	number  uint64
	beganAt mono.Time
	size    int
}

// hasRoom reports whether another post may begin.
func (w *window) hasRoom() bool { return w.inFlight == 0 || w.inFlight < w.size }

func (w *window) begin(now mono.Time) flight {
	if w.size == 0 || w.inFlight == 0 && now.Sub(w.lastEndAt) >= idleAfter {
		w.size = firstWindow
	}
	w.inFlight++
	w.begun++
	return flight{w.begun, now, w.size}
}

// end takes the end of a post. While the window is in use, quick answers double it in each round trip.
func (w *window) end(now mono.Time, f flight) {
	took, inUse := now.Sub(f.beganAt), 2*w.inFlight >= w.size
	w.inFlight--
	w.lastEndAt = now
	switch {
	case took <= lateAfter:
		// An earlier post that is still out has not waited in a queue, or this one would have too. Only its own endpoint is slow.
		w.heededUpTo = max(w.heededUpTo, f.number)
		// At worst the whole delay was a queue, which grows in step with the window. For example, a post that took half of
		// lateAfter shows that twice the window of that time is safe.
		if inUse && took*time.Duration(w.size+1) <= lateAfter*time.Duration(f.size) {
			w.size = min(w.size+1, maxWindow)
		}
	case f.number > w.heededUpTo:
		// The other posts in flight have met the same queue, so the window shrinks once for all of them.
		w.size, w.heededUpTo = max(w.size/2, minWindow), w.begun
	}
}
