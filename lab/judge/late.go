package judge

import (
	"math"
	"slices"

	"kestrel.example/skein/lab/plan"
)

// This file is the rule on late messages. Only a member that has given something up, or joined from now, may get
// a marked entry. From then on, a message that it gets marked may come after messages that follow it.

// firstGaveUp returns from when on an app may get marked entries in a life, or never.
func (w *worker) firstGaveUp(t *thread, life int) int64 {
	if w.plan.FromNow(t.channel, w.node, w.history) {
		return math.MinInt64
	}
	if gaps := t.lives[life].gaps; len(gaps) > 0 {
		return gaps[0].at - w.options.Slack.Microseconds()
	}
	return never
}

// passLate lets the reader go on without the messages that it gets marked in a life.
func (w *worker) passLate(t *thread, life int) {
	for _, e := range t.fresh(life) {
		if e.late {
			w.reader.pass(w.ledgers[t.channel].bySeq[e.seq])
		}
	}
}

// countLate judges a marked entry.
func (w *worker) countLate(t *thread, e event, gaveUp int64) {
	w.sheet.Tally.Late++
	if e.at < gaveUp {
		w.sheet.Tally.WronglyLate++
		w.cite("got message %d of channel %d marked late at %v, though it had given nothing up", e.seq, t.channel, asDuration(e.at))
	}
}

// checkGaps finds the false reports of gaps in a life: those that name history from before the app's start, or a
// message that it got unmarked. The worker's reader must be at the end of that life.
func (w *worker) checkGaps(t *thread, life int) {
	l := &t.lives[life]
	if len(l.gaps) == 0 {
		return
	}
	for _, v := range l.waivers {
		if v.grounds == Needless && v.at >= l.from {
			w.sheet.Tally.FalseGaps++
			w.cite("reported message %d of channel %d as given up, though it is from before its start", v.first, t.channel)
		}
	}
	named, marked := set(nil).empty(t.messages), set(nil).empty(t.messages)
	for _, e := range slices.Concat(l.kept, t.fresh(life)) {
		if e.late {
			marked.add(e.seq)
		}
	}
	for _, e := range l.gaps {
		if plan.Seq(e.seq) != plan.Corrupt && e.at >= l.from {
			named.add(e.seq)
		}
	}
	for seq := range named.without(nil) {
		if w.reader.got.has(w.ledgers[t.channel].bySeq[seq]) && !marked.has(seq) {
			w.sheet.Tally.FalseGaps++
			w.cite("reported message %d of channel %d as given up, and got it unmarked", seq, t.channel)
		}
	}
}
