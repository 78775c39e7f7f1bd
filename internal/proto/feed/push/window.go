package push

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// A gateway that is given more than it can do queues the posts. If they wait there for longer than a post's timeout, the keeper
// repeats what the gateway still carries out, and the queue only grows. So a keeper limits its posts in flight by a window,
// as TCP does. It cannot tell a queue from a gateway that is merely distant, so it only keeps the answers clear of the timeout.
//
// Posts to endpoints that hang fill the window too, though the gateway is idle. The two look different: a queue shows in
// ever slower answers, while hanging endpoints turn quick answers into silence. So a silence that the last answer does not
// explain opens the window.

const (
	// The window stays between minWindow and maxWindow. It starts at the least, since a whole fleet may start at once,
	// and returns to that after a pause of idleAfter.
	minWindow, maxWindow = 4, 256
	idleAfter            = 10 * time.Second
	// An answer is prompt within promptWithin, and late after lateAfter. A post times out after 5 s.
	promptWithin, lateAfter = 100 * time.Millisecond, 3600 * time.Millisecond
	// A queue explains a silence of leastPatience more than twice the last answer's time, or of mostPatience after a late answer.
	// From then on the window doubles in each openEvery.
	leastPatience, mostPatience, openEvery = time.Second, time.Minute, 250 * time.Millisecond
)

// window counts a keeper's posts in flight. The zero value is ready for use.
type window struct {
	// repeats is true if the posts repeat unanswered ones. Silence does not open such a window, so that a gateway whose
	// queue has outgrown the timeout can work it off.
	repeats        bool
	inFlight, size int
	lastEndAt      mono.Time
	// No post that began before clearAt has met a long queue. The window last shrank at shrunkAt.
	clearAt, shrunkAt mono.Time
	// Unless an answer comes first, the silence is unexplained from patientUntil on, and next opens the window at opensAt.
	patientUntil, opensAt mono.Time
}

// flight is one post, and the size of the window when it began.
type flight struct {
	beganAt mono.Time
	size    int
}

// roomAt returns when another post may begin, unless the end of one comes first.
func (w *window) roomAt(now mono.Time) mono.Time {
	switch {
	case w.inFlight == 0 || w.inFlight < w.size:
		return now
	case w.repeats || w.inFlight >= maxWindow:
		return mono.Never
	}
	return max(now, w.opensAt)
}

func (w *window) begin(now mono.Time) flight {
	switch {
	case w.size == 0 || w.inFlight == 0 && now.Sub(w.lastEndAt) >= idleAfter:
		w.size = minWindow
		w.bePatient(now, leastPatience)
	case w.inFlight == 0 && now > w.lastEndAt:
		w.bePatient(now, max(w.patientUntil.Sub(w.lastEndAt), leastPatience)) // a pause is no silence
	case w.inFlight >= w.size:
		w.size, w.opensAt = min(2*w.inFlight, maxWindow), now.Add(openEvery)
	}
	w.inFlight++
	return flight{now, w.size}
}

func (w *window) bePatient(now mono.Time, patience time.Duration) {
	w.patientUntil, w.opensAt = now.Add(patience), now.Add(patience)
}

// overtake takes a post, of any window, that was answered in time. An earlier post that is still out has not waited in a
// queue, or this one would have too. Only its own endpoint is slow.
func (w *window) overtake(f flight) { w.clearAt = max(w.clearAt, f.beganAt) }

// end takes the end of a post, and reports whether it was answered in time.
func (w *window) end(now mono.Time, f flight, answered bool) (inTime bool) {
	took, inUse := now.Sub(f.beganAt), 2*w.inFlight >= w.size
	w.inFlight--
	w.lastEndAt = now
	switch {
	case took <= lateAfter && !answered: // such as a refused connection, which says nothing of a queue
	case took <= lateAfter:
		w.overtake(f)
		w.bePatient(now, leastPatience+2*took)
		// At worst the whole delay was a queue, which grows in step with the window. For example, a post that took half of
		// lateAfter shows that twice the window of that time is safe.
		if inUse && took <= promptWithin {
			w.grow(3)
		} else if inUse && took*time.Duration(w.size+1) <= lateAfter*time.Duration(f.size) {
			w.grow(1)
		}
		return true
	case f.beganAt < w.clearAt:
		if inUse {
			w.grow(1)
		}
	case answered:
		w.bePatient(now, mostPatience)
		w.shrink(now, f)
	case w.repeats || now < w.patientUntil:
		w.shrink(now, f)
	}
	return false
}

func (w *window) grow(by int) { w.size = min(w.size+by, maxWindow) }

// shrink halves the window once for all the posts in flight, since they have met the same queue.
func (w *window) shrink(now mono.Time, f flight) {
	if f.beganAt >= w.shrunkAt {
		w.size, w.shrunkAt = max(w.size/2, minWindow), now
	}
}
