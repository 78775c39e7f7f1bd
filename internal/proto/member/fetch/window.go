package fetch

import (
	"cmp"
	"math"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/net/mesh"
)

// window bounds the history that is on its way from one neighbour. It follows the queueing delay, as LEDBAT's does,
// within the limit that loss sets.
type window struct {
	bytes float64
	loss  lossLimit
	// asked counts the bytes that have been asked for, and passed those that have either come or been lost.
	// cut is the first count at the last cut for loss.
	asked, passed, cut int64
	// packets is the sum of its links' counts.
	packets mesh.Packets
	heardAt mono.Time

	// Of the answers: the least delay, the smoothed one and its variation, the last, and the smoothed
	// difference from one to the next. All are zero before the first.
	base, delay, variation, latest, jitter time.Duration
	// fastest is a link that has seen about the least delay.
	fastest *mesh.Peer
	// squeezed counts the answers in a row that have found the window at its least.
	squeezed int
	// declined is the wait at the neighbour that it last gave as a reason to decline. It fades with each answer.
	declined time.Duration
}

// flying returns the bytes that are on their way.
func (w *window) flying() float64 { return float64(w.asked - w.passed) }

func (w *window) full() bool { return w.flying() >= w.bytes }

// hasRoom reports whether enough of the window is free for a refill, which is at least a packet's worth. So requests
// share packets, and so do their answers. TCP avoids silly windows in the same way.
func (w *window) hasRoom() bool { return w.flying() <= w.bytes-max(w.bytes/refills, piece.MaxLen) }

// pieces returns how many pieces so many windows hold, and at least one.
func (w *window) pieces(windows float64) uint8 {
	return uint8(min(max(windows*w.bytes/piece.MaxLen, 1), 255))
}

// target returns the queueing delay to aim at. It is shorter for a larger window, as in Swift, so that links which
// share a bottleneck tend to equal parts of it.
func (w *window) target() time.Duration {
	scale := min(0.2+0.8*math.Sqrt(evenWindow/w.bytes), 2)
	return time.Duration(scale*float64(queueTarget)) + 2*w.jitter
}

// timeout returns how long an answer may take. A link that is seldom asked remembers a queue long after it has gone,
// so the round trip, which is measured all the time, bounds the timeout.
func (w *window) timeout(p *mesh.Peer) time.Duration {
	if w.delay == 0 {
		return p.Timeout() + 2*queueTarget + p.Stall()
	}
	learnt := max(p.Timeout(), w.delay+max(4*w.variation, queueTarget))
	return min(learnt, 2*(p.RTT()+queueTarget+w.declined)) + p.Stall() + 3*p.Lag()
}

// noteLink keeps the link with the least round trip. That may be out of date if even the least window seems to queue.
func (w *window) noteLink(p *mesh.Peer) {
	if w.fastest == nil || w.fastest.Gone() || p.MinRTT() < w.fastest.MinRTT() || w.squeezed > lossBatch {
		w.fastest = p
	}
}

// sample takes the delay of so many bytes.
func (w *window) sample(p *mesh.Peer, took time.Duration, bytes int) {
	took = max(took, time.Millisecond)
	if w.squeezed++; w.bytes > leastWindow {
		w.squeezed = 0
	}
	w.noteLink(p)
	if w.delay == 0 {
		w.base, w.delay, w.variation, w.latest = took, took, took/4, took
	}
	if p != w.fastest { // it may only ever have been timed in the queue
		w.base = min(w.base, w.fastest.MinRTT()+queueTarget/2)
	} else if p.MinRTT() > w.base+queueTarget { // that is no queue of this window's making: the route has grown longer
		// The longer path has shrunk the window. A limit by loss that began from there would hold it down for minutes.
		w.base, w.loss.bytes, w.cut = p.MinRTT(), 0, w.asked+4*evenWindow
	}
	w.base, w.declined = min(w.base, took), w.declined-w.declined/16
	w.jitter += ((took - w.latest).Abs() - w.jitter) / 16
	w.variation += ((took - w.delay).Abs() - w.variation) / 8
	w.delay, w.latest = w.delay+(took-w.delay)/8, took

	base, target := min(w.base, p.RTT()), w.target()+p.Stall()
	off := min(max(1-float64(took-base)/float64(target), -2), 1)
	gain := 1.0
	// While no queue shows, the window doubles each round trip. With one, so great a gain would overshoot.
	if w.delay-base > target/2 {
		gain = float64(target) / float64(base+target)
	}
	// A window grows only while it is used. A lone request takes half of it, and less as its pieces come.
	if off < 0 || w.flying() >= w.bytes/4 {
		w.bytes = min(max(w.bytes+gain*off*float64(bytes), leastWindow), cmp.Or(w.loss.bytes, mostWindow))
	}
}

// judgeLoss takes a link's count of packets, now and at its last answer, and applies the limit that loss sets. What was
// asked for before a cut says nothing about the new window.
func (w *window) judgeLoss(count, before mesh.Packets) {
	w.packets.Sent, w.packets.Arrived = w.packets.Sent+count.Sent-before.Sent, w.packets.Arrived+count.Arrived-before.Arrived
	switch {
	case w.passed <= w.cut:
		w.loss.restart(w.packets)
	case w.loss.judge(w.packets, w.bytes):
		w.bytes, w.cut = w.loss.bytes, w.asked
	}
}
