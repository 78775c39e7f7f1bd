package judge

import (
	"kestrel.example/skein/internal/base/mono"
)

// This file is the rule on short memories: which messages a member may go without.
//
// A skip marker never covers a message that the app got unmarked in the same life. So a message that comes unmarked
// after one that follows it is reordered, whatever was reported.

// Grounds say why an app may not get some messages.
type Grounds uint8

const (
	// Before means that the app joined from now, and that the members it first met already had them.
	Before Grounds = iota
	// Unheld means that they were reported to the app, and that no connected member held them.
	Unheld
	// Withheld means that they were reported to the app, though a connected member held them.
	Withheld
	// Needless is Before for history that was reported as a gap, though a connected member could have shown it to be history.
	Needless
	// Refillable means that the node gave them up by itself, and at the end has long had a neighbour or keepers that hold them.
	// They are owed again, although they were Unheld when they were reported.
	Refillable

	// The rest name no messages, since the driver cannot tell which are meant.

	// began is Before for all that any member had at the time.
	began
	// gap is a report of all that was due by the time, and before the message that it names was saved. It is Withheld if a steady member had it.
	gap
	// trimmed means that so many entries left the log while the app could not read.
	trimmed
)

// inEndedLife is added to the grounds in a record that is for an earlier life than the present one.
const inEndedLife Grounds = 1 << 4

// String is for traces.
func (g Grounds) String() string {
	return [...]string{"before", "unheld", "withheld", "needless", "refillable", "began", "gap", "trimmed"}[g]
}

// skipMarker is a record of messages that an app may not get: those from Seq first on, count in all.
type skipMarker struct {
	at           int64
	first, count uint32
	grounds      Grounds
	// ref is what a gap names.
	ref int64
}

// skipped is what one life's skip markers come to, as sets of ranks that the app did not get, or got late.
type skipped struct {
	// all holds the messages that the app knew it would not get, and free those that it was not owed.
	all, free set
	// unread holds those of free that are only there because of trimmed, which covers at most allowance.
	unread    set
	allowance int
	// refillable holds those that are owed again.
	refillable set
}

// skip sets the worker's field skipped to that of a life.
func (w *worker) skip(t *thread, index int) {
	c, v, l := w.ledgers[t.channel], &w.skipped, &t.lives[index]
	v.all, v.free, v.unread = v.all.empty(t.messages), v.free.empty(t.messages), v.unread.empty(t.messages)
	v.allowance, v.refillable = 0, v.refillable.empty(t.messages)
	if len(l.skipMarkers) == 0 {
		return
	}
	// An app's own messages are no history to it, unless it wrote them before its disk was wiped.
	have, wrote, late := set(nil).empty(t.messages), set(nil).empty(t.messages), set(nil).empty(t.messages)
	if l.backlog {
		have.addBelow(c.backlog)
	}
	for _, events := range [][]event{l.kept, t.fresh(index)} {
		for _, e := range events {
			switch rank := c.bySeq[e.seq]; {
			case e.kind != got:
				wrote.add(rank)
			case e.is(Late):
				late.add(rank)
			case !late.has(rank): // a second delivery is only a duplicate
				have.add(rank)
			}
		}
	}
	for _, record := range l.skipMarkers {
		first, end := record.first, record.first+record.count
		if record.grounds >= began {
			first, end = 0, uint32(t.messages)
		}
		latest := record.at
		if named, known := c.named(record.ref); known {
			latest = min(latest-w.options.Slack.Microseconds(), c.Holdings[named].anyone) + w.options.Slack.Microseconds()
		}
		for seq := first; seq < end; seq++ {
			if rank := c.bySeq[seq]; !have.has(rank) {
				if grounds, ok := w.groundsFor(c, record, latest, seq); ok && (grounds != Before || !wrote.has(rank)) {
					v.add(rank, grounds)
				}
			}
		}
		if record.grounds == trimmed {
			v.allowance += int(record.count)
		}
	}
	for i := range v.unread {
		v.free[i] &^= v.refillable[i]
		v.unread[i] &^= v.free[i]
		v.free[i] |= v.unread[i]
	}
}

func (v *skipped) add(rank uint32, grounds Grounds) {
	v.all.add(rank)
	switch grounds {
	case Withheld: // it breaks no order, but is still owed
	case Refillable:
		v.refillable.add(rank)
	case trimmed:
		v.unread.add(rank)
	default:
		v.free.add(rank)
	}
}

// groundsFor reports whether a record covers a message in its range, and on what grounds. One that names no
// messages covers none that was due after latest.
func (w *worker) groundsFor(c *ledger, record skipMarker, latest int64, seq uint32) (Grounds, bool) {
	h, backlog := c.Holdings[seq], int(seq) < c.backlog
	exists := backlog || c.attempted.has(c.bySeq[seq]) && c.byRank[c.bySeq[seq]].due <= latest
	switch record.grounds {
	case began:
		return Before, backlog || exists && h.anyone <= record.at+w.options.Slack.Microseconds()
	case gap:
		if backlog {
			h = c.Holdings[c.messages]
		}
		if h.steady <= record.at-w.options.Slack.Microseconds() && w.history.InReach(w.node, mono.Time(asDuration(record.at))) {
			return Withheld, exists
		}
		return Unheld, exists
	case trimmed:
		return trimmed, exists
	default:
		return record.grounds, true
	}
}

// countAbsent judges the messages that the app lacks at the end. The worker's reader and skipped must be
// those of its last life.
func (w *worker) countAbsent(t *thread) {
	c, v, total := w.ledgers[t.channel], &w.skipped, &w.sheet.Tally
	for rank := range c.owed.without(w.reader.got) {
		m, why := &c.byRank[rank], ""
		switch {
		case v.unread.has(rank) && v.allowance == 0:
			why = ", nor can it be among the entries that were trimmed unread"
		case v.free.has(rank):
			if total.Skipped++; v.unread.has(rank) {
				v.allowance--
			}
			continue
		case v.refillable.has(rank):
			why = ", which it gave up by itself and never fetched back from a neighbour or keepers that hold it"
		case v.all.has(rank):
			why = ", which it gave up while a connected member held it"
		}
		if total.Lost++; !w.cited {
			w.cite("never got message %d of channel %d%s", m.seq, t.channel, why)
		}
	}
}
