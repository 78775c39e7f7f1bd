package judge

import (
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/lab/scenario"
)

// This file is the rule on short memories: which messages a member may go without.
//
// A waiver never covers a message that the app got unmarked in the same life. So a message that comes unmarked
// after one that follows it is reordered, whatever was reported. Unordered is the one exception.

// Grounds say why an app may not get some messages.
type Grounds uint8

const (
	// Before means that the app joined from now, and that the members it first met already had them.
	Before Grounds = iota
	// Unheld means that they were reported to the app, and that no connected member held them.
	Unheld
	// Withheld means that they were reported to the app, though a connected member held them.
	Withheld
	// Unordered waives only their order, from now on. The app has itself given up something that follows them,
	// and that no connected member ever had. So nobody could tell them from new messages.
	Unordered

	// The rest name no messages, since the driver cannot tell which are meant.

	// began is Before for all that any member had at the time.
	began
	// gap is a report of all that was due by the time. It is Withheld if a steady member had it.
	gap
	// trimmed means that so many entries left the log while the app could not read.
	trimmed
)

// String is for traces.
func (g Grounds) String() string {
	return [...]string{"before", "unheld", "withheld", "unordered", "began", "gap", "trimmed"}[g]
}

// waiver is a record of messages that an app may not get: those from Seq first on, count in all.
type waiver struct {
	at           int64
	first, count uint32
	grounds      Grounds
}

// waived is what one life's waivers come to, as sets of ranks that the app did not get, or got late.
type waived struct {
	// all holds the messages that the app knew it would not get, and free those that it was not owed.
	all, free set
	// unread holds those of free that are only there because of trimmed, which covers at most allowance.
	unread    set
	allowance int
	// unclassified holds those that were Withheld, but that the member may have taken for old.
	unclassified set
	// unordered holds the records of Unordered that the replay has yet to reach.
	unordered []waiver
}

// waive sets the worker's waived to that of a life.
func (w *worker) waive(t *thread, index int) {
	c, v, l := w.ledgers[t.channel], &w.waived, &t.lives[index]
	v.all, v.free, v.unread = v.all.empty(t.messages), v.free.empty(t.messages), v.unread.empty(t.messages)
	v.unclassified, v.allowance = v.unclassified.empty(t.messages), 0
	v.unordered = nil
	if len(l.waivers) == 0 {
		return
	}
	// An app's own messages are no history to it, unless it wrote them before its disk was wiped.
	have, wrote := set(nil).empty(t.messages), set(nil).empty(t.messages)
	if l.backlog {
		have.addBelow(c.backlog)
	}
	for _, events := range [][]event{l.kept, t.fresh(index)} {
		for _, e := range events {
			if e.kind != got {
				wrote.add(c.bySeq[e.seq])
			} else if !e.late {
				have.add(c.bySeq[e.seq])
			}
		}
	}
	for _, record := range l.waivers {
		if record.grounds == Unordered {
			v.unordered = append(v.unordered, record)
			continue
		}
		first, end := record.first, record.first+record.count
		if record.grounds >= began {
			first, end = 0, uint32(t.messages)
		}
		for seq := first; seq < end; seq++ {
			if rank := c.bySeq[seq]; !have.has(rank) {
				if grounds, ok := w.groundsFor(c, record, seq); ok && (grounds != Before || !wrote.has(rank)) {
					w.addWaived(t, rank, grounds, record.at)
				}
			}
		}
		if record.grounds == trimmed {
			v.allowance += int(record.count)
		}
	}
	for i := range v.unread {
		v.unread[i] &^= v.free[i]
		v.free[i] |= v.unread[i]
	}
}

func (w *worker) addWaived(t *thread, rank uint32, grounds Grounds, at int64) {
	v := &w.waived
	switch v.all.add(rank); grounds {
	case Withheld:
		if w.cannotClassify(t, rank, at) {
			v.unclassified.add(rank)
		}
	case trimmed:
		v.unread.add(rank)
	default:
		v.free.add(rank)
	}
}

// passUnordered lets the reader pass the messages whose order was waived by a time.
func (w *worker) passUnordered(c *ledger, at int64) {
	for v := &w.waived; len(v.unordered) > 0 && v.unordered[0].at <= at; v.unordered = v.unordered[1:] {
		for i := range v.unordered[0].count {
			w.reader.pass(c.bySeq[v.unordered[0].first+i])
		}
	}
}

// groundsFor reports whether a record covers a message in its range, and on what grounds.
func (w *worker) groundsFor(c *ledger, record waiver, seq uint32) (Grounds, bool) {
	h, backlog := c.Holdings[seq], int(seq) < c.backlog
	exists := backlog || c.attempted.has(c.bySeq[seq]) && c.byRank[c.bySeq[seq]].due <= record.at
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

// countAbsent judges the messages that the app lacks at the end. The worker's reader and waived must be
// those of its last life.
func (w *worker) countAbsent(t *thread) {
	c, v, total := w.ledgers[t.channel], &w.waived, &w.sheet.Tally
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
		case v.unclassified.has(rank):
			total.excuse(int64(t.channel)<<32 | int64(m.seq))
			continue
		case v.all.has(rank):
			why = ", which it gave up while a connected member held it"
		}
		if total.Lost++; !w.cited {
			w.cite("never got message %d of channel %d%s", m.seq, t.channel, why)
		}
	}
}

// cannotClassify reports whether a member may be unable to tell a message from one that it has had: it has
// a short memory, and the author's disk was rolled back before the member gave the message up.
func (w *worker) cannotClassify(t *thread, rank uint32, at int64) bool {
	m := &w.ledgers[t.channel].byRank[rank]
	if m.author < 0 || w.plan.KeepsAll(t.channel, w.node, w.history) {
		return false
	}
	for hit := range w.history.Of(int(m.author)) {
		if hit.Kind == scenario.Rollback && micros(hit.At) <= at {
			return true
		}
	}
	return false
}
