package repair

import "time"

const (
	minWindow, firstWindow, maxWindow = 16 << 10, 128 << 10, 2 << 20
	// queueTarget is the standing queue over which the window shrinks, so that live traffic stays quick.
	queueTarget = 45 * time.Millisecond
	// fairGain is the bytes that a window gains each round trip at any queue that a server allows. Without
	// it, members that share servers would keep whatever unequal shares they happened to have.
	fairGain = 16 << 10
	// leastAnswered is the share of requests that must be answered, of those that loss alone would let be.
	leastAnswered = 0.55
)

// window is how many bytes of history may be asked for and not yet complete. It follows the delay of the
// answers, and their absence only beyond what the radio loses: a server drops what it has no time for.
type window struct {
	size    float64
	probing bool // it doubles each round trip until the first sign of a queue
	// delay is by how much answers are later than their sender's quickest, smoothed. standing is the same
	// but falls sooner than it rises, so that a burst or one slow neighbour does not count as a full link.
	delay, standing time.Duration
	// unanswered is the share of requests that brought nothing, over about two windows. Starved is true
	// while loss does not explain it.
	unanswered float64
	starved    bool
}

// answered takes a request for so many bytes that brought something.
func (w *window) answered(bytes float64) {
	w.unanswered -= w.unanswered * w.weight(bytes)
	w.starved = w.starved && w.unanswered > 1-leastAnswered
}

// silence takes one that brought nothing, at a member that loses that share of packets.
func (w *window) silence(bytes, loss float64) {
	w.unanswered += (1 - w.unanswered) * w.weight(bytes)
	if w.starved = 1-w.unanswered < leastAnswered*(1-loss)*(1-loss); w.starved {
		w.size, w.probing = max(minWindow, w.size-bytes/2), false
	}
}

func (w *window) weight(bytes float64) float64 { return bytes / (2 * max(w.size, firstWindow)) }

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
	if w.standing < historyWait && !w.starved {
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
