package transfer

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

const (
	// A window starts at firstWindow cells. After idleTime without a cell the node may be on another network, so the window
	// starts again from its last size, but from restartWindow at most.
	leastWindow, firstWindow, restartWindow = 3, 10, 32
	idleTime                                = 2 * time.Second
	// While the queue is empty, each cell adds its growth to the window. That is firstGrowth after a start, which triples
	// the window in each round trip. Once the line has been full, it begins at leastGrowth and doubles up to mostGrowth.
	firstGrowth, leastGrowth, mostGrowth = 2.0, 1.0 / 32, 1.0
	// From fastGrowth on, a window that overfills the line does so within a round trip.
	fastGrowth = 0.25
	// A small window that has lost over overflowLoss has overfilled a thin line. Tripling it again would lose most of a short wake,
	// so it starts again at fastGrowth.
	overflowLoss = 0.3
	// While the queue stands, the window is at most overshoot times what the measured rate needs.
	overshoot = 1.15
	// The bonus is what the line delivers in bonusTime, up to mostBonus cells.
	bonusTime, mostBonus = 5 * time.Millisecond, 6
	// cutFactor is how far under the line's rate a cut aims.
	cutFactor = 0.93
	// A cut makes up for trustedLoss at most. A higher baseline may itself come from overflow, which only a deeper cut shows.
	trustedLoss = 0.15
	// A rate that was measured across a pause is too low. So a cut goes at most deepestCut times as far as the lost cells explain.
	deepestCut = 8
	// slack is the credit beyond the window, as a share of it.
	slack = 0.125
	// Only loss takes a window under leastWindow. The credit then stays at that, and the pace falls, down to leastPace cells a second.
	leastPace = 4
	// queueGain is the part of the queue's error that one round trip corrects. More would make the window swing.
	queueGain = 0.5
	// drainEvery is how often the window is cut in any case, so that the line shows its delay and loss with an empty queue.
	drainEvery = 6 * time.Second
	// A rate is measured over half a round trip, and over spanCells cells at least.
	spanCells = 6
)

// window is the congestion controller. Its size is how many cells may be credited and not yet accounted for.
//
// Delay steers it. While the line's queue is nearly empty the window grows, ever faster. Otherwise it moves so as to hold
// the queue at its target. Loss as such does not shrink it, since a radio may lose a third of all packets at any rate.
// But a queue may be too short to show as delay. So the window is also cut when the loss rises significantly above what
// the line loses when it is not full.
type window struct {
	size, growth float64
	// floor is the least size, whatever the delay and the loss.
	floor float64
	// binding is false while something else limits the flows, such as slow servers or sinks. The window then does not grow.
	binding bool
	// queue and trip are those of recent cells, smoothed.
	queue, trip time.Duration

	span span
	// arrivalRates holds the cells a second that arrived in the last few spans, and fullRate the cells a second, lost ones
	// included, of the last span. That is zero unless the queue stood throughout.
	arrivalRates [4]float64
	fullRate     float64
	// passed is the share of the last span's cells that arrived.
	passed float64
	// bestRate is the highest arrival rate, and fades slowly.
	bestRate float64
	// pressed is true if the servers were short of credit in most of the last span. Otherwise its rate says little about the line.
	pressed bool

	activeAt, drainAt mono.Time
	// Until dipUntil the credit is only a third of the window. A reader that started behind another's queue then finds the true base delay.
	dipUntil mono.Time
	// Cells that are judged before steadyAt were credited before the last cut.
	steadyAt mono.Time
	loss     lossDetector
}

// span is the time over which the current rate is being measured.
type span struct {
	began mono.Time
	// arrived counts the cells that came, and cells the missing ones too.
	arrived, cells float64
	// queued counts the arrived cells that had waited for over half of the target, and prompt those whose credit was fresh.
	queued, prompt float64
	// drained counts those whose server had nothing more to send.
	drained float64
}

// sample is what one cell shows.
type sample struct {
	// cells counts this one and the missing ones before it. It is zero for a cell that others have overtaken.
	cells               float64
	queue, target, trip time.Duration
	// prompt is true if the server used the cell's credit as soon as it had it.
	prompt bool
	// backlog is true if the server had more to send.
	backlog bool
}

func newWindow() window {
	return window{size: firstWindow, activeAt: mono.LongAgo, loss: newLossDetector()}
}

// SetFloor keeps the window from shrinking under so many cells. It is for a node whose line has room to spare, so that any delay
// comes from busy processors. A smaller window would not shorten that delay.
func (r *Reader) SetFloor(cells int) { r.window.floor = float64(cells) }

// resume restarts the window if it has been idle. It forgets what was measured, and keeps what the window's owner has set.
func (w *window) resume(now mono.Time) {
	if now.Sub(w.activeAt) > idleTime+4*w.round() {
		growth := firstGrowth
		if w.size < firstWindow && w.loss.recent > overflowLoss {
			growth = fastGrowth
		}
		w.loss.restart()
		size := max(min(max(w.size, leastWindow), restartWindow), w.floor)
		*w = window{size: size, floor: w.floor, binding: w.binding, growth: growth, drainAt: now.Add(drainEvery), loss: w.loss}
	}
	w.activeAt = now
}

// credit returns how many cells may be credited.
func (w *window) credit() int {
	if w.activeAt < w.dipUntil {
		return max(int(w.size/3), leastWindow)
	}
	return withSlack(max(w.size, leastWindow))
}

// withSlack adds the credit that waits at a server between two requests, so that the pace and not the credit spaces its cells.
func withSlack(cells float64) int { return int(cells * (1 + slack)) }

func (w *window) round() time.Duration { return w.trip + w.queue }

// arrivalRate returns the most cells a second that have lately arrived.
func (w *window) arrivalRate() float64 {
	return max(w.arrivalRates[0], w.arrivalRates[1], w.arrivalRates[2], w.arrivalRates[3])
}

// reviewBase starts anew if a path's delay stays high although the rate has fallen to a fraction of what it was, and of what
// the line can deliver. That delay is then not of this node's making. A route has grown longer, or a download that
// ignores delay keeps the queue full.
func (w *window) reviewBase(now mono.Time, p *path) {
	starved := w.pressed && w.arrivalRate() < w.bestRate/4 && w.arrivalRate()*p.leastGap.value().Seconds() < 0.25
	if starved && p.leastDelay.value() > p.base+2*p.target() {
		p.base = p.leastDelay.value()
		w.growth, w.queue, w.span = firstGrowth, 0, span{began: now}
	}
}

func (w *window) arrived(now mono.Time, s sample) {
	w.resume(now)
	if w.trip == 0 {
		w.trip, w.span.began = s.trip, now
	}
	w.queue += (s.queue - w.queue) / 8
	w.trip += (s.trip - w.trip) / 8
	queued := w.queue > s.target/2
	w.measure(now, s, queued)

	// Only loss keeps a window under leastWindow. Delay does not, and nor does another server's silence.
	paced, growth := w.size < leastWindow, max(w.growth, 1/w.size)
	switch {
	case w.settling(now):
		growth = 0
	case paced:
		growth = w.growth * w.size / leastWindow
	}
	change := growth
	if queued {
		// A few cells more in each round trip favour small windows, so that readers behind one bottleneck converge.
		bonus := min(max(w.bestRate*bonusTime.Seconds(), 0.5), mostBonus)
		change = max(queueGain*float64(s.target-s.queue)/float64(w.round()), -0.5) + bonus/max(w.size, leastWindow)
	}
	if paced {
		change = max(change, growth)
	}
	if change < 0 && s.backlog || change > 0 && s.prompt && (w.binding || paced) {
		// The cells of a long queue come for a while yet after the window has shrunk enough.
		floor := min(w.size, w.fullRate*w.trip.Seconds())
		w.resize(max(w.size+min(s.cells, 4)*change, floor))
	}
	if now >= w.drainAt && w.fullRate > 0 {
		w.cut(now, max(w.size*float64(w.trip)/float64(w.round()), min(w.size, leastWindow)/cutFactor))
		w.dipUntil = now.Add(w.trip)
	}
}

// settling reports whether the window stays as it is after a cut, so that the line's own loss can be learnt.
func (w *window) settling(now mono.Time) bool {
	return w.growth < firstGrowth && (now < w.steadyAt || w.loss.learning())
}

// measure adds a cell to the span, and draws the conclusions when the span is over.
func (w *window) measure(now mono.Time, s sample, queued bool) {
	sp := &w.span
	if queued && sp.queued == 0 && sp.arrived > 0 && w.growth >= fastGrowth { // the line has just filled, and now shows its rate
		*sp = span{began: now, queued: 1e-9}
		return
	}
	sp.arrived, sp.cells, sp.queued, sp.prompt = sp.arrived+1, sp.cells+s.cells, sp.queued+count(queued), sp.prompt+count(s.prompt)
	sp.drained += count(!s.backlog)
	took := now.Sub(sp.began)
	if took < max(w.trip/2, 2*time.Millisecond) || sp.arrived < spanCells {
		return
	}
	copy(w.arrivalRates[1:], w.arrivalRates[:])
	w.arrivalRates[0], w.fullRate = sp.arrived/took.Seconds(), 0
	w.passed = sp.arrived / max(sp.cells, sp.arrived)
	w.pressed = sp.drained < sp.arrived/4 && sp.prompt > sp.arrived/2
	w.bestRate = max(w.bestRate/(1+took.Seconds()/30), w.arrivalRates[0])
	switch {
	case sp.queued >= sp.arrived && w.pressed:
		w.fullRate = sp.cells / took.Seconds()
		// The window may have gone on growing during the round trip that the news took. The span may have held a pause.
		rate := max(w.fullRate, w.arrivalRate()*sp.cells/sp.arrived)
		w.resize(min(w.size, overshoot*rate*(w.trip+s.target).Seconds()+leastWindow))
		w.growth = leastGrowth
	case sp.queued < sp.arrived/2 && w.pressed && !w.settling(now) && w.growth < mostGrowth:
		w.growth = min(w.growth*(1+min(float64(took)/float64(w.round()), 1)), mostGrowth)
	}
	// A line has not overflowed if it then passed clearly more, or if its queue is deep enough to be held at the target.
	w.loss.endSpan(w.arrivalRates[0] > 1.2*w.arrivalRates[1] && w.growth >= fastGrowth || w.fullRate > 0)
	*sp = span{began: now}
}

// judged takes the fate of the next cell. Cells that were lost in an outage say nothing about congestion, unless most
// cells are lost: a policer that is far overloaded passes single cells, with silences between them.
func (w *window) judged(now mono.Time, lost, outage bool) {
	w.loss.note(lost, w.size)
	if outage && w.loss.recent < 0.5 {
		return
	}
	if now >= w.steadyAt && w.loss.test(lost, w.size) {
		size := w.size * min((1-w.loss.recent)/(1-mostRandomLoss), 1)
		if w.pressed {
			rate := max(w.arrivalRates[0], (w.arrivalRates[0]+w.arrivalRates[1]+w.arrivalRates[2])/3)
			size = min(size, max(rate/(1-min(w.loss.baseline(), trustedLoss))*w.trip.Seconds(), w.size*w.passed/deepestCut))
		}
		w.cut(now, size)
	}
}

// isOutage reports whether a silence in which so many cells were lost is an outage. A line that is full is never silent.
func (w *window) isOutage(lost uint32, silence time.Duration) bool {
	return lost >= 4 && silence > 8*time.Millisecond && silence.Seconds()*w.arrivalRate() > 3
}

// cut sets the window a little under the size that just fills the line.
func (w *window) cut(now mono.Time, filling float64) {
	w.size = max(cutFactor*filling, min(leastPace*w.trip.Seconds(), leastWindow), w.floor)
	w.growth, w.steadyAt, w.drainAt = leastGrowth, now.Add(w.round()*5/4), now.Add(max(drainEvery, 16*w.round()))
	w.loss.relearn(w.size)
}

// resize takes the window under leastWindow only if it is there already.
func (w *window) resize(size float64) {
	w.size = min(max(size, min(w.size, leastWindow), w.floor), maxWindow)
}

// holdBack returns for how long the pace may keep a server from using its credit, in a window under leastWindow.
func (w *window) holdBack(trip time.Duration) time.Duration {
	return time.Duration(float64(trip) * max(leastWindow/w.size-1, 0))
}

// pace returns the cells a second for a flow with a share of the credit.
func (w *window) pace(share int, trip time.Duration) float64 {
	cells := float64(share) / (1 + slack) * min(w.size/leastWindow, 1)
	return min(max((1+w.growth/2)*cells/trip.Seconds(), leastPace), 1<<24)
}

func count(yes bool) float64 {
	if yes {
		return 1
	}
	return 0
}
