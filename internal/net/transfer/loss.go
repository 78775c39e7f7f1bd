package transfer

import "math"

const (
	// After a cut, the baseline is learnt from half a window of cells, and from learnCells at least.
	learnCells = 48
	// The baseline rests on baselineCells at most, so that it follows the line.
	baselineCells = 4096
	// mostRandomLoss is the highest loss that is ever taken for random.
	mostRandomLoss = 0.4
	// alarmLevel is the evidence at which congestion counts as shown, in a small window.
	alarmLevel = 4
	// recentCells is how many cells the recent loss is averaged over, at least.
	recentCells = 256
)

// lossDetector tells congestion from random loss. It learns a baseline from the cells that come while the line is not
// overflowing, such as those after a cut. It then runs a CUSUM test, which adds up the evidence that the loss has risen
// above that baseline.
type lossDetector struct {
	// recent is the share of all recent cells that were lost.
	recent float64
	// noted counts the cells that recent rests on.
	noted float64
	// usual holds the cells of the baseline. current and previous hold those of the last two spans, which may yet join them.
	usual, previous, current tally
	// toLearn is how many more cells join the baseline untested.
	toLearn float64
	// evidence is the test's sum, a log-likelihood ratio.
	evidence float64
}

type tally struct{ lost, cells float64 }

func (t *tally) add(other tally) { t.lost, t.cells = t.lost+other.lost, t.cells+other.cells }

// limit scales the tally down to so many cells.
func (t *tally) limit(cells float64) {
	if t.cells > cells {
		t.lost, t.cells = t.lost*cells/t.cells, cells
	}
}

func newLossDetector() lossDetector { return lossDetector{recent: 0.05, noted: 16} }

// restart nearly forgets the baseline.
func (d *lossDetector) restart() {
	*d = lossDetector{recent: d.recent, noted: min(max(d.noted, 16), 64), usual: tally{8 * d.recent, 8}, toLearn: learnCells / 2}
}

// relearn follows a cut of the window.
func (d *lossDetector) relearn(window float64) {
	d.toLearn, d.evidence, d.previous, d.current = max(learnCells, window/2), 0, tally{}, tally{}
	d.usual.limit(2 * d.toLearn)
}

func (d *lossDetector) learning() bool { return d.toLearn > 0 }

func (d *lossDetector) baseline() float64 {
	return min((d.usual.lost+0.5)/(d.usual.cells+1), mostRandomLoss)
}

func (d *lossDetector) note(lost bool, window float64) {
	d.noted = min(d.noted+1, max(window, recentCells))
	d.recent += (count(lost) - d.recent) / d.noted
}

// endSpan adds the span before last to the baseline, if congestion in it would have shown by now.
func (d *lossDetector) endSpan(wouldHaveShown bool) {
	if wouldHaveShown {
		d.usual.add(d.previous)
		d.usual.limit(baselineCells)
	}
	d.previous, d.current = d.current, tally{}
}

// test takes the fate of a cell, and reports whether congestion has now been shown.
func (d *lossDetector) test(lost bool, window float64) bool {
	if d.learning() {
		d.usual.add(tally{count(lost), 1})
		d.toLearn--
		return false
	}
	d.current.add(tally{count(lost), 1})
	// The test is between the baseline, plus its standard error, and a loss that is clearly higher.
	usual := d.baseline()
	usual += math.Sqrt(usual * (1 - usual) / d.usual.cells)
	raised := usual + 0.04 + usual/4
	if lost {
		d.evidence += math.Log(raised / usual)
	} else {
		d.evidence = max(d.evidence+math.Log((1-raised)/(1-usual)), 0)
	}
	// A large window tests many cells in a round trip, and so needs more evidence for as few false alarms.
	return d.evidence >= alarmLevel+math.Log(max(window/32, 1))
}
