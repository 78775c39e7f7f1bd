package judge

import "slices"

// This file is the rule on retries. Each try is a message, and so is owed to everybody. But of the tries of one post an
// app is shown only the first in its log that stands, and gets the later ones marked as repeats.

// countTry judges an entry's mark as a repeat, or its lack of one.
func (w *worker) countTry(t *thread, life int, e event) {
	c, total := w.ledgers[t.channel], &w.sheet.Tally
	post := c.byRank[c.bySeq[e.seq]].post
	switch had := w.posts.has(post) && !e.is(AfterVoid); {
	case had && e.is(Repeat):
		total.Repeats++
	case had:
		total.Duplicated++
		w.cite("was shown post %d of channel %d again at %v, as message %d", post, t.channel, asDuration(e.at), e.seq)
	case e.is(Repeat) && !w.mayHaveMissedTry(t, life, e):
		total.WronglyRepeated++
		w.cite("got message %d of channel %d as a repeat at %v, without an earlier try", e.seq, t.channel, asDuration(e.at))
	}
	w.posts.add(post)
}

// mayHaveMissedTry reports whether another try of an entry's post can have been trimmed before the app read it.
func (w *worker) mayHaveMissedTry(t *thread, life int, e event) bool {
	c := w.ledgers[t.channel]
	post := c.byRank[c.bySeq[e.seq]].post
	return slices.ContainsFunc(t.lives[life].skipMarkers, func(v skipMarker) bool {
		return v.grounds == trimmed && slices.ContainsFunc(c.Sends, func(s send) bool { return s.Post == post && s.Seq != e.seq && s.Due <= v.at })
	})
}
