//go:build linux

package main

import (
	"math"
	"slices"
)

// This file checks the promises of the calls in calls.go.

// checkSyncs requires in the log, when a sync returned, whatever every other member had got before the call.
func (h *history) checkSyncs(l *life) {
	for _, e := range only(l.events, synced) {
		others := slices.DeleteFunc(slices.Clone(h.lives), func(o *life) bool {
			return o.member == l.member || o.events[0].At > e.At || !o.last && o.events[len(o.events)-1].At < e.Until
		})
		if len(others) == 0 || slices.ContainsFunc(h.lives, func(o *life) bool {
			return o.member != l.member && !slices.ContainsFunc(others, func(p *life) bool { return p.member == o.member })
		}) {
			continue // somebody changed disks meanwhile
		}
		end := heightOf(e.Position)
		for _, entry := range others[0].log {
			place, read := l.place[entry.ID]
			if read && (l.log[place].Late || heightOf(l.log[place].Position) <= end) || !read && (!l.last || l.unread() > 0) {
				continue
			}
			if !h.excused(l, entry.ID) && !slices.ContainsFunc(others, func(o *life) bool {
				place, read := o.place[entry.ID]
				return !read || o.log[place].At > e.At
			}) {
				h.find(upToDate, "%v was synced at %s without %s, which all others had before the call", l, e.Position, entry.ID)
				break
			}
		}
	}
}

// checkConsent faults the first gap of a member that keeps everything and was synced, unless its app had given up.
// It also faults a recovery that had to be given up, unless some member was out of reach.
func (h *history) checkConsent(l *life) {
	if first := only(l.events, gap, gaveUp); len(first) > 0 && first[0].Kind == gap && !l.trims && !l.fromNow {
		if syncs := only(l.events, synced); len(syncs) > 0 && first[0].At-syncs[0].Until > statusLag.Microseconds() {
			h.find(honestMissing, "%v gave up %s, and its app had not asked for that", l, first[0].IDs[0])
		}
	}
	for _, e := range only(l.events, gaveUp) {
		if len(e.IDs) == 0 && e.Text != "" && !h.disturbedOthers(l, e.At) {
			h.find(recovers, "%v had to give up a recovery with nothing missing and everybody in reach: %s", l, e.Text)
			return
		}
	}
}

// disturbedOthers reports whether a fault has lately kept anybody from a life.
func (h *history) disturbedOthers(l *life, at int64) bool {
	return slices.ContainsFunc(h.members(), func(m int) bool { return m != l.member && h.disturbed(m, at-withdrawalTime.Microseconds(), at) })
}

// checkRecovery holds what a life sends after a known loss, and before it gives up, against all that its member had saved.
func (h *history) checkRecovery(before *life) {
	if before.last || !before.next.recovers {
		return
	}
	l, until := before.next, int64(math.MaxInt64)
	if calls := only(l.events, gaveUp); len(calls) > 0 {
		until = calls[0].At
	}
	earlier := only(before.events, saved)
	later := slices.DeleteFunc(only(l.events, saved), func(e event) bool { return e.At > until || h.byKey[e.Key].life != l })
	for _, reader := range h.lives {
		latest := -1
		for _, e := range earlier {
			if place, read := reader.place[e.ID]; read && !reader.log[place].Late {
				latest = max(latest, place)
			}
		}
		for _, e := range later {
			if place, read := reader.place[e.ID]; read && place < latest {
				h.find(causalOrder, "%v got %s before %s, which %v had sent before its loss", reader, e.ID, reader.log[latest].ID, l)
				break
			}
		}
	}
}

// checkDrops excuses as many saved messages that nobody got as a life counted as lost. A member may count any only
// once its app has given up, or its disk has lost something.
func (h *history) checkDrops(l *life) {
	count := 0
	for _, e := range only(l.events, dropped) {
		count += e.Size
	}
	if count == 0 {
		return
	}
	if !l.recovers && only(l.events, gaveUp, dropped)[0].Kind == dropped {
		h.find(keepsSaved, "%v counted %d saved messages as lost", l, count)
	}
	candidates := only(l.events, saved)
	for i := slices.Index(h.lives, l) - 1; i >= 0 && h.lives[i].member == l.member && h.lives[i].backup > 0; i-- {
		candidates = append(candidates, only(h.lives[i].events[:h.lives[i].backup], saved)...)
	}
	for _, e := range candidates {
		if count > 0 && !h.dropped[e.ID] && !slices.ContainsFunc(h.lives, func(o *life) bool { _, read := o.place[e.ID]; return read && o.last }) {
			h.dropped[e.ID] = true
			count--
		}
	}
}
