package repair

import "time"

const (
	minWindow, firstWindow, maxWindow = 16 << 10, 128 << 10, 2 << 20
	// queueTarget is the standing queue over which the window shrinks, so that live traffic stays quick.
	queueTarget = 45 * time.Millisecond
	// fairGain is the bytes that a window gains each round trip at any queue that a server allows. Without
	// it, members that share servers would keep whatever unequal shares they happened to have.
	fairGain = 16 << 10
)

// window is how many bytes of history may be asked for and not yet complete. It follows the delay of the
// answers and never their loss, which is mostly the radio's.
type window struct {
	size    float64
	probing bool // it doubles each round trip until the first sign of a queue
	// delay is by how much answers are later than their sender's quickest, smoothed. standing is the same
	// but falls sooner than it rises, so that a burst or one slow neighbour does not count as a full link.
	delay, standing time.Duration
}

func (w *window) sample(late time.Duration) {
	w.delay += (late - w.delay) / 16
	if late < w.standing {
		w.standing += (late - w.standing) / 8
	} else {
		w.standing += (late - w.standing) / 64
	}
}

// completed takes a bundle of so many bytes.
func (w *window) completed(bytes int) {
	step := float64(bytes)
	if w.standing < historyWait {
		w.size += step * fairGain / w.size
	}
	switch {
	case w.standing > queueTarget:
		w.size, w.probing = max(minWindow, w.size-step/4), false
	case w.probing:
		w.size = min(maxWindow, w.size+step)
	default:
		w.size = min(maxWindow, w.size+step/8)
	}
}
