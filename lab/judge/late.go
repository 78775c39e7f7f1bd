package judge

import (
	"slices"
	"time"

	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

// This file is the rule on late messages. A mark excuses nothing: a message may come after those that follow it only if
// the member was entitled to go without it (skipmarker.go), and then it must be marked. A message that an author may have
// forgotten may be marked too, where it comes after a later one of that author's.

// countLate judges a marked entry. The worker's field skipped must be that of its life.
//
// Nobody knows what a lost message followed, so from its first gap on a member may mark what turns out to be in order.
// A member from now inherits that doubt with its start. Otherwise it may mark only history, and what is lower than
// an entry that it has marked, or that those who lent it its start had: a fork can hide that entry's ancestors.
func (w *worker) countLate(t *thread, life int, e event) {
	c, by := w.ledgers[t.channel], e.at+w.options.Slack.Microseconds()
	gaps := t.lives[life].gaps
	gaveUp := len(gaps) > 0 && gaps[0].at <= by
	skipped := w.plan.FromNow(t.channel, w.node, w.history) && (w.skipped.all.has(c.bySeq[e.seq]) || c.FirstGap <= by || e.is(UnderLate))
	if w.sheet.Tally.Late++; !gaveUp && !skipped && !w.hasOvertaker(c, e) {
		w.sheet.Tally.WronglyLate++
		w.cite("got message %d of channel %d marked late at %v, though it had neither skipped it nor given anything up", e.seq, t.channel, asDuration(e.at))
	}
}

// hasOvertaker reports whether the worker's reader has a later message by the entry's author. Unless that author had
// forgotten the entry, this counts as a fault of order. After a rollback, a message that the entry does not follow will do too,
// since a reader cannot tell what that phone has forgotten, nor which of its two branches is the older.
func (w *worker) hasOvertaker(c *ledger, e event) bool {
	m := &c.byRank[c.bySeq[e.seq]]
	for rank := range w.reader.got.without(nil) {
		later := &c.byRank[rank]
		if m.author < 0 || later.author < 0 {
			continue
		}
		own := later.author == m.author
		mayForget := w.followsRollback(later) || own && w.followsRollback(m)
		if own && later.due > m.due || mayForget && !c.precedes(rank, c.bySeq[e.seq]) {
			return true
		}
	}
	return false
}

func (w *worker) followsRollback(m *message) bool {
	for hit := range w.history.Of(int(m.author)) {
		if hit.Kind == scenario.Rollback && time.Duration(hit.At) <= asDuration(m.due) {
			return true
		}
	}
	return false
}

// precedes reports whether the author of the message with the later rank had sent or got the other.
func (c *ledger) precedes(rank, later uint32) bool {
	for at := later; at != none; at = c.byRank[at].previous {
		p := &c.byRank[at].past
		if rank < p.floor || slices.ContainsFunc(p.words, func(w word) bool { return w.index == int(rank/64) && w.bits>>(rank%64)&1 == 1 }) {
			return true
		}
	}
	return false
}

// checkGaps finds the false reports of gaps in a life: those that name history from before the app's start, or a
// message that it got unmarked. The worker's reader must be at the end of that life.
func (w *worker) checkGaps(t *thread, life int) {
	l := &t.lives[life]
	if len(l.gaps) == 0 {
		return
	}
	for _, v := range l.skipMarkers {
		if v.grounds == Needless && v.at >= l.from {
			w.sheet.Tally.FalseGaps++
			w.cite("reported message %d of channel %d as given up, though it is from before its start", v.first, t.channel)
		}
	}
	named, marked := set(nil).empty(t.messages), set(nil).empty(t.messages)
	for _, e := range slices.Concat(l.kept, t.fresh(life)) {
		if e.is(Late) {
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
