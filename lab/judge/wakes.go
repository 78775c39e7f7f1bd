package judge

import (
	"slices"
)

// This file measures what follows a sleeper's wake: how soon the send that woke it is confirmed, and how well it uses its
// downlink to catch up. Both figures rest only on what apps sent and read, so they hold for any way of fetching.

const (
	// farBehindBytes is how far behind a phone must be for its wake to count as a long catch-up.
	farBehindBytes = 4 * megabyte
	// wholeShare is a share of 1 in the histogram of shares.
	wholeShare = 1e6
)

// countWakes measures each stretch of time between two moments at which the phone fell asleep.
func (w *worker) countWakes() {
	for i, slept := range w.sleptAt {
		sleepsAgain := int64(never)
		if i+1 < len(w.sleptAt) {
			sleepsAgain = w.sleptAt[i+1]
		}
		w.countWakingSend(slept, sleepsAgain)
		for j := range w.threads {
			t := &w.threads[j]
			if w.ledgers[t.channel].bytes < farBehindBytes {
				continue
			}
			woke, _ := w.firstWake(t, slept)
			if woke < sleepsAgain {
				w.countCatchUp(t, woke, sleepsAgain)
			}
		}
	}
}

// firstWake returns when one channel was first woken after the phone fell asleep, or never. If a send woke it, it returns that send too.
// A phone with several channels wakes only one of them for a send or a push, so the end of its nap does not say enough.
func (s *story) firstWake(t *thread, slept int64) (at int64, by *send) {
	at = never
	current := slices.IndexFunc(s.naps, func(n nap) bool { return n.From <= slept && slept < n.To })
	if current < 0 {
		return at, nil
	}
	at = s.naps[current].To
	for _, l := range t.looks {
		if l.at >= slept {
			at = min(at, l.at)
		}
	}
	for _, sent := range t.sends {
		if slept <= sent.Due && sent.Due <= at && (by == nil || sent.Due < at || sent.Seq < by.Seq) {
			at, by = sent.Due, sent
		}
	}
	return at, by
}

// countWakingSend counts the confirmation of the send that ended a sleep, if it was a send that did so.
func (w *worker) countWakingSend(slept, sleepsAgain int64) {
	var waker *send
	woke, channel := sleepsAgain, 0
	for i := range w.threads {
		at, by := w.firstWake(&w.threads[i], slept)
		if at < woke || at == woke && at < sleepsAgain && waker == nil {
			woke, waker, channel = at, by, w.threads[i].channel
		}
	}
	if waker == nil {
		return
	}
	c := w.ledgers[channel]
	if !c.byRank[c.bySeq[waker.Seq]].unhit {
		return
	}
	wait := since(waker.Due, waker.Confirmed)
	if waker.Confirmed > sleepsAgain {
		wait = never
	}
	w.sheet.Tally.Tables[w.plan.Channels[channel].Table].WokenConfirms.add(wait, 1)
}

// countCatchUp counts the share of its downlink that the phone used after a wake, if it woke far behind.
func (w *worker) countCatchUp(t *thread, woke, sleepsAgain int64) {
	c := w.ledgers[t.channel]
	w.times = w.hadSince(t, t.lifeAt(woke), w.times)
	behind, caughtUp := int64(0), woke
	for seq := range uint32(c.messages) {
		existed := int(seq) < c.backlog || c.Holdings[seq].first <= woke
		if existed && w.times[seq] > woke && t.sends[seq] == nil && !c.excused.has(seq) {
			behind, caughtUp = behind+int64(c.Sizes[seq]), max(caughtUp, w.times[seq])
		}
	}
	end := min(caughtUp, sleepsAgain, micros(w.plan.Scenario.Deadline()))
	if behind < farBehindBytes || end <= woke || w.wasHitDuring(w.node, woke, end) {
		return
	}
	var fresh int64
	for seq := range uint32(c.messages) {
		if woke < w.times[seq] && w.times[seq] <= end && t.sends[seq] == nil {
			fresh += int64(c.Sizes[seq])
		}
	}
	capacity := w.plan.Link(w.node).Downlink / 8 * asDuration(end-woke).Seconds()
	w.sheet.Tally.Tables[w.plan.Channels[t.channel].Table].LineShares.add(int64(wholeShare*float64(fresh)/capacity), 1)
}
