//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A promise is a row of the table in README.md.
type promise string

const (
	keepsSaved    promise = "saved messages reach everyone"
	atMostOnce    promise = "at most once"
	intact        promise = "only what was sent"
	causalOrder   promise = "causal order"
	idempotent    promise = "one key, one post"
	explicitError promise = "a refusal is explicit and true"
	exactAck      promise = "confirmed means held by another"
	upToDate      promise = "sync brings what the others had"
	honestMissing promise = "missing is true and visible"
	stableLog     promise = "positions and pages are exact"
	recovers      promise = "nodes recover unaided"
	fairTest      promise = "the test itself bit"
)

var promises = []promise{
	keepsSaved, atMostOnce, intact, causalOrder, idempotent, explicitError,
	exactAck, upToDate, honestMissing, stableLog, recovers, fairTest,
}

// withdrawalTime is how long a member may go on calling a message missing after a holder became reachable.
const withdrawalTime = 20 * time.Second

const (
	shortestSearch = 27 * time.Second // as documented
	dialling       = 10 * time.Second // as documented: before fewer than a quorum confirm
	statusLag      = 2 * time.Second  // a status may be this far behind the node's own log and parked messages
)

// quorum is how many other folders confirm a message.
const quorum = 3

// rememberedIDs is how many trimmed IDs a member remembers at least, as documented.
const rememberedIDs = 9216

// identify ties IDs to sends, which all other checks rely on.
func (h *history) identify() {
	h.eachLife(h.checkDrops, h.checkAnswers, h.checkPosts, h.checkDeliveries)
}

func (h *history) eachLife(steps ...func(*life)) {
	for _, step := range steps {
		for _, l := range h.lives {
			step(l)
		}
	}
}

// check fills in the findings.
func (h *history) check() {
	h.identify()
	h.eachLife(h.checkOrder, h.checkMarks, h.checkRepeats, h.checkCuts, h.checkMissing, h.checkGaps, h.checkSearches, h.checkEnd,
		h.checkSyncs, h.checkConsent, h.checkRecovery)
	h.checkCompleteness()
	h.checkPositions()
	for _, member := range h.members() {
		for _, e := range only(h.records[member], broke) {
			h.find(recovers, "member %d: %s", member, e.Text)
		}
		if member != faultsMember && len(only(h.records[member], ended)) == 0 {
			h.find(recovers, "member %d did not reach the end", member)
		}
	}
	if len(h.byID) == 0 {
		h.find(fairTest, "nothing was sent")
	}
}

func (h *history) checkAnswers(l *life) {
	answers := map[string]string{} // key -> ID
	for _, e := range only(l.events, saved, refused, forgotten) {
		switch s := h.byKey[e.Key]; {
		case e.Kind == forgotten && h.dropped[e.ID]:
		case e.Kind == forgotten && l.trims && (!l.last || heightOf(e.ID) < l.floor): // it must have been confirmed, and is checked as such
		case e.Kind == forgotten:
			h.find(keepsSaved, "%v saved %s and then called it unknown", l, e.ID)
		case e.Kind == refused:
			s.refusal = e.Text
			if e.Text == "too_large" && s.try.Size <= maxPayload {
				h.find(explicitError, "%v called %d bytes too large", l, s.try.Size)
			}
		case s.try.Size > maxPayload:
			h.find(explicitError, "%v accepted %d bytes", l, s.try.Size)
		case cmp.Or(answers[e.Key], e.ID) != e.ID:
			h.find(idempotent, "%v answered key %s with %s and then with %s", l, e.Key, answers[e.Key], e.ID)
		case h.byID[e.ID] != nil && h.byID[e.ID].try.Key != e.Key:
			h.find(idempotent, "%v answered keys %s and %s both with %s", l, h.byID[e.ID].try.Key, e.Key, e.ID)
		case s.id != "" && h.byID[e.ID] == nil:
			answers[e.Key] = e.ID
			h.addTry(l, s, e.ID, e.At)
		default:
			s = cmp.Or(h.byID[e.ID], s)
			s.id, s.savedAt, h.byID[e.ID], answers[e.Key] = e.ID, cmp.Or(s.savedAt, e.At), s, e.ID
		}
	}
}

func (h *history) checkDeliveries(l *life) {
	for i, e := range l.log {
		if first := l.place[e.ID]; first != i {
			h.find(atMostOnce, "%v got %s at %s and at %s", l, e.ID, l.log[first].Position, e.Position)
		}
		if s := h.byID[e.ID]; s == nil {
			h.trace(l, e)
		} else if e.Author != s.life.author || !e.Repeat && e.Sum != s.try.Sum {
			h.find(intact, "%v got %s with another author or payload than was sent", l, e.ID)
		}
	}
}

// trace finds the send behind a message whose ID no answer gave. It must be one that was never answered.
func (h *history) trace(l *life, e event) {
	sends := h.contents[content{e.Author, e.Sum}]
	open := slices.IndexFunc(sends, func(s *send) bool { return s.id == "" && s.refusal == "" })
	turnedDown := slices.IndexFunc(sends, func(s *send) bool { return s.refusal != "" })
	switch first := h.byPost[e.Post]; {
	case first != nil && h.retrier(first) != nil:
		h.addTry(h.retrier(first), first, e.ID, 0)
	case open >= 0:
		sends[open].id, h.byID[e.ID] = e.ID, sends[open]
	case turnedDown >= 0:
		h.find(explicitError, "%v got %s, though key %s was refused as %s", l, e.ID, sends[turnedDown].try.Key, sends[turnedDown].refusal)
	case len(sends) > 0:
		h.find(idempotent, "%v got %s, a second message for key %s (%s)", l, e.ID, sends[0].try.Key, sends[0].id)
	default:
		h.find(intact, "%v got %s, which nobody sent", l, e.ID)
	}
}

// checkOrder holds a reader's log against every author's record. Of all that the author had got or saved before a
// send, it follows the message that stands latest in the reader's log, and the new message must stand later still.
// A mark frees an entry from that only if the reader was entitled to go without it.
func (h *history) checkOrder(reader *life) {
	needed := map[string]int{} // what the log lacks -> the first place of an entry that follows it
	for _, author := range h.lives {
		latest, latestID := -1, ""
		var absent []string
		for _, e := range author.events {
			switch e.Kind {
			case got, saved:
				place, ok := reader.place[e.ID]
				if !ok && !h.excused(reader, e.ID) {
					absent = append(absent, e.ID)
				} else if ok && place > latest && !h.mayComeLate(reader, place) {
					latest, latestID = place, e.ID
				}
			case tried:
				id := h.byKey[e.Key].id
				place, ok := reader.place[id]
				if !ok {
					continue
				}
				if place < latest && !reader.isOlder(latest) {
					h.find(causalOrder, "%v got %s before %s, which its author, %v, already had", reader, id, latestID, author)
				}
				for _, earlier := range absent {
					if first, known := needed[earlier]; !known || place < first {
						needed[earlier] = place
					}
				}
				absent = nil
			}
		}
	}
	h.checkAbsent(reader, needed)
}

// mayComeLate reports whether an entry is marked, and is one that the life or an older release may have passed over.
func (h *history) mayComeLate(l *life, place int) bool {
	e := l.log[place]
	return e.Late && (h.excused(l, e.ID) || l.olderEnd > 0 || l.mayHaveGapBefore(place))
}

// checkAbsent faults an entry that follows more absent messages than had been trimmed unread before it.
func (h *history) checkAbsent(reader *life, needed map[string]int) {
	maps.DeleteFunc(needed, func(id string, place int) bool {
		reader.passedOver[id] = reader.isOlder(place)
		return reader.passedOver[id]
	})
	ids := slices.SortedFunc(maps.Keys(needed), func(a, b string) int { return cmp.Or(cmp.Compare(needed[a], needed[b]), cmp.Compare(a, b)) })
	for i, id := range ids {
		if place := needed[id]; i >= reader.unreadBefore(place) && !reader.mayHaveGapBefore(place) {
			h.find(causalOrder, "%v got %s without %s, which its author already had", reader, reader.log[place].ID, id)
			return
		}
	}
}

// isOvertaken reports whether an earlier entry was written by a later life of this entry's author, or on another member that runs a plain copy of the same folder,
// or by a member that may have read it before a restore or while it was blocked.
func (h *history) isOvertaken(l *life, place int) bool {
	forgotten := h.byID[l.log[place].ID]
	return forgotten != nil && slices.ContainsFunc(l.log[:place], func(e event) bool {
		s := h.byID[e.ID]
		return s != nil && (s.mayHaveSeen(forgotten) || s.life.author == forgotten.life.author &&
			(s.life.member == forgotten.life.member && s.life.number > forgotten.life.number || s.life.member != forgotten.life.member && h.hasPlainCopy(s.life.author)))
	})
}

// mayHaveSeen reports whether the sender was restored after another send, or had listed blocked messages that were no higher.
func (s *send) mayHaveSeen(other *send) bool {
	return s.life.number > 1 && other.try.At < s.life.events[0].At || slices.ContainsFunc(only(s.life.events, missing), func(e event) bool {
		return e.ID != "" && (max(e.At, other.try.At) < s.savedAt || s.savedAt == 0) && heightOf(e.ID) <= heightOf(other.id)
	})
}

func (h *history) hasPlainCopy(author string) bool {
	return slices.ContainsFunc(h.lives, func(l *life) bool { return l.copies && l.author == author })
}

// checkMarks faults a late mark in a life that gave nothing up, unless the message was overtaken.
// One that joined from now may mark history, what is lower
// than a marked entry, and anything once some member has had a gap, since it inherits that doubt. It also faults
// a gap that names a message which the life got unmarked, or chose to skip and could have looked at.
func (h *history) checkMarks(l *life) {
	gaps := only(l.events, gap)
	doubts := slices.ContainsFunc(h.lives, func(other *life) bool { return len(other.gaps) > 0 || other.olderEnd > 0 })
	var highest uint64 // of the marked entries so far
	for place, e := range l.log {
		if !e.Late {
			continue
		}
		if len(gaps) == 0 && (!l.fromNow || !doubts && !h.excused(l, e.ID) && heightOf(e.ID) >= highest) && !l.endedSoonAfter(place) && !h.isOvertaken(l, place) {
			h.find(causalOrder, "%v got %s marked late, though it gave nothing up", l, e.ID)
		}
		highest = max(highest, heightOf(e.ID))
	}
	for _, e := range gaps {
		for _, id := range e.IDs {
			if place, read := l.place[id]; read && !l.log[place].Late && !l.isOlder(place) && !h.isBeyondRecall(l, place, e.At) {
				h.find(honestMissing, "%v reported %s as given up, and got it unmarked", l, id)
			} else if h.isHistory(l, id) && h.steadyHolder(id, e.At-withdrawalTime.Microseconds(), e.At) != nil && !h.cutOff(l.member, l.events[0].At, e.At) {
				h.find(honestMissing, "%v reported %s as given up, though it is from before its start", l, id)
			}
		}
	}
}

// isBeyondRecall reports whether a life may have forgotten an entry's ID by some time, and had nobody to show it the message.
// Each later entry may take two of the IDs that it remembers: its own and its bundle's.
func (h *history) isBeyondRecall(l *life, place int, at int64) bool {
	entry, since := l.log[place], at-withdrawalTime.Microseconds()
	return l.trims && slices.ContainsFunc(l.log, func(e event) bool {
		return e.At < at+statusLag.Microseconds() && heightOf(e.Position) >= heightOf(entry.Position)+rememberedIDs/2
	}) && (h.steadyHolder(entry.ID, since, at) == nil || h.cutOff(l.member, since, at))
}

// mayHaveGapBefore reports whether a life with a short memory, or that gave up, ended before its app could see a gap in the status.
func (l *life) mayHaveGapBefore(place int) bool {
	return l.endedSoonAfter(place) && (l.trims || l.fromNow || len(only(l.events, gaveUp)) > 0)
}

// endedSoonAfter reports whether a life ended before its app could read the status that went with an entry.
func (l *life) endedSoonAfter(place int) bool {
	return !l.last && l.events[len(l.events)-1].At-l.log[place].At < statusLag.Microseconds()
}

// checkCompleteness requires in every last log whatever was confirmed, and whatever was saved or got on a disk that
// survived. Only what lived on destroyed disks alone, unconfirmed, may be lost.
func (h *history) checkCompleteness() {
	due, acknowledged := map[string]string{}, map[string]bool{}
	for _, l := range h.lives {
		for _, e := range only(l.surviving(), saved, got) {
			if due[e.ID] == "" || e.Kind == saved {
				due[e.ID] = fmt.Sprintf("%v %s", l, e.Kind)
			}
		}
		for _, e := range only(l.events, confirmed, forgotten) {
			acknowledged[e.ID] = true
		}
	}
	for _, id := range slices.Sorted(maps.Keys(acknowledged)) {
		if due[id] == "" && !h.dropped[id] {
			h.find(exactAck, "%s was confirmed, but vanished with its author's disk", id)
		}
	}
	ids := slices.Sorted(maps.Keys(due))
	for _, l := range h.lives {
		if !l.last {
			continue
		}
		lacks := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { _, ok := l.place[id]; return ok || h.excused(l, id) })
		if len(lacks) > l.unread() {
			h.find(keepsSaved, "%v never got %d messages, such as %s, which %s", l, len(lacks), lacks[0], due[lacks[0]])
		}
	}
}

// checkCuts looks at messages written during a partition. None may cross it, or the partition was not real, and
// none may be confirmed if its author was alone, nor by fewer than a quorum before it has dialled for long.
func (h *history) checkCuts(l *life) {
	events := only(l.events, got, confirmed)
	for _, cut := range h.faults {
		if !cut.Cut {
			continue
		}
		inside, askingSince := slices.Contains(cut.Members, l.member), h.askingSince(l, cut.At)
		for _, e := range events {
			switch s := h.byID[e.ID]; {
			case s == nil || s.try.At < cut.At || e.At > cut.Until:
			case inside != slices.Contains(cut.Members, s.life.member):
				h.find(fairTest, "%s crossed a partition to %v", e.ID, l)
			case e.Kind == confirmed && inside && len(cut.Members) == 1:
				h.find(exactAck, "%v called %s confirmed while it was cut off", l, e.ID)
			case e.Kind == confirmed && inside && len(cut.Members) <= quorum && cut.Linked && e.At-askingSince < dialling.Microseconds():
				h.find(exactAck, "%v called %s confirmed by %d others, %d ms after it lost the rest", l, e.ID, len(cut.Members)-1, (e.At-cut.At)/1000)
			}
		}
	}
}

// askingSince returns from when on a life that is cut off at a time may have asked for receipts in vain. That is
// earlier if the cut came while a message was waiting for them.
func (h *history) askingSince(l *life, cutAt int64) int64 {
	since := cutAt
	for _, e := range only(l.events, confirmed) {
		if s := h.byID[e.ID]; s != nil && e.At > cutAt {
			since = min(since, s.try.At)
		}
	}
	return since
}

// checkMissing faults a report if a member had long held the message, and neither of the two had been disturbed.
func (h *history) checkMissing(l *life) {
	reported := map[string]bool{}
	for _, e := range only(l.events, missing) {
		since := e.At - withdrawalTime.Microseconds()
		if h.disturbed(l.member, since, e.At) {
			continue
		}
		for _, id := range e.IDs {
			if holder := h.steadyHolder(id, since, e.At); holder != nil && !reported[id] {
				reported[id] = true
				h.find(honestMissing, "%v called %s missing while %v held it", l, id, holder)
			}
		}
	}
}

// checkGaps faults a gap if a member in reach had long held a message under it that the life never got.
func (h *history) checkGaps(l *life) {
	gaps := only(l.events, gap)
	if len(gaps) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(h.byID)) {
		s := h.byID[id]
		first := slices.IndexFunc(gaps, func(e event) bool { return h.liesUnder(id, e) })
		_, has := l.place[id]
		if has || first < 0 || l.fromNow && s.try.At < l.began || l.unread() > 0 && !slices.Contains(gaps[first].IDs, id) {
			continue
		}
		at := gaps[first].At
		since := at - withdrawalTime.Microseconds()
		if holder := h.steadyHolder(id, since, at); holder != nil && l.last && !h.cutOff(l.member, since, at) {
			h.find(keepsSaved, "%v gave up %s while %v held it", l, id, holder)
			return
		}
	}
}

// checkSearches faults a report, whatever faults there are, if it comes sooner than a search can, or if the node
// itself has the message.
func (h *history) checkSearches(l *life) {
	reported, parkedSince := map[string]bool{}, map[string]int64{}
	for _, e := range only(l.events, missing) {
		for _, id := range e.IDs {
			if !slices.Contains(e.Parked, id) || parkedSince[id] == 0 {
				parkedSince[id] = e.At
			}
			place, read := l.place[id]
			switch s := h.byID[id]; {
			case reported[id]:
				continue
			case s != nil && e.At-s.try.At < shortestSearch.Microseconds():
				h.find(honestMissing, "%v called %s missing %d ms after it was written", l, id, (e.At-s.try.At)/1000)
			case read && e.At-l.log[place].At > statusLag.Microseconds():
				h.find(honestMissing, "%v called %s missing, which it had delivered", l, id)
			case e.At-parkedSince[id] > statusLag.Microseconds():
				h.find(honestMissing, "%v called %s missing, which it had parked", l, id)
			default:
				continue
			}
			reported[id] = true
		}
	}
}

// kept returns the end of the log that retention has left, going by the length in a logSum.
func (l *life) kept(pages string) []event {
	var count int
	if _, err := fmt.Sscanf(pages, "%d:", &count); err != nil || !l.trims || l.floor == 0 || count == 0 || count > len(l.log) {
		return l.log
	}
	return l.log[len(l.log)-count:]
}

// unfinished says what a status shows to be still under way.
func unfinished(s status) map[promise]string {
	left := map[promise]string{}
	if s.Outbox > 0 {
		left[keepsSaved] = fmt.Sprintf("%d messages unconfirmed", s.Outbox)
	}
	if s.Parked > 0 && len(s.Missing) == 0 {
		left[honestMissing] = fmt.Sprintf("%d parked, and nothing called missing", s.Parked)
	}
	if s.CatchingUp {
		left[recovers] = fmt.Sprintf("a catch-up, %d behind", s.Behind)
	}
	return left
}

func (h *history) checkEnd(l *life) {
	for _, end := range only(l.events, ended) {
		for p, what := range unfinished(*end.Status) {
			h.find(p, "%v ended with %s", l, what)
		}
		if streamed := logSum(l.kept(end.Sum)); end.Sum != streamed || end.BackSum != streamed {
			h.find(stableLog, "%v streamed %s, but its pages gave %s forwards and %s backwards", l, streamed, end.Sum, end.BackSum)
		}
		if open := l.openSends(); len(open) > 0 {
			h.find(explicitError, "%v never answered %d sends, such as %s", l, len(open), open[0].Key)
		}
		for _, id := range end.Status.Missing {
			holder := slices.IndexFunc(h.lives, func(other *life) bool { return other.last && other.holdsUntil(id, end.At) })
			if holder >= 0 {
				h.find(honestMissing, "%v ended calling %s missing, which %v holds", l, id, h.lives[holder])
			} else if !slices.ContainsFunc(h.lives, func(other *life) bool { return !other.last }) {
				h.find(honestMissing, "%v ended calling %s missing, though no disk was lost", l, id)
			}
		}
	}
}

// checkPositions requires that a life's own positions hold, that a restored log starts as the backup did, and that an
// earlier life's position is accepted only if the log has grown again exactly as it was.
func (h *history) checkPositions() {
	for i, l := range h.lives {
		for _, e := range only(l.events, stale) {
			h.find(stableLog, "%v lost %s, which it had given to the app", l, e.Position)
		}
		if l.number == 1 {
			continue
		}
		earlier := h.lives[i-l.number+1 : i]
		kept := h.lives[i-1].log[:h.lives[i-1].backupLog]
		if !l.beginsWith(kept) {
			h.find(stableLog, "%v does not begin with the %d messages of its backup", l, len(kept))
		}
		for _, e := range only(l.events, accepted) {
			if !slices.ContainsFunc(earlier, func(old *life) bool { return old.lastPosition() == e.Position && l.agreesWith(old.log) }) {
				h.find(stableLog, "%v accepted %s, from a log that it no longer has", l, cmp.Or(e.Position, "the start"))
			}
		}
	}
}

// agreesWith is beginsWith for a log whose front may have been trimmed unread.
func (l *life) agreesWith(entries []event) bool {
	if l.unread() == 0 && (!l.trims || len(l.log) > 0) {
		return l.beginsWith(entries)
	}
	return !slices.ContainsFunc(entries, func(e event) bool {
		place, read := l.place[e.ID]
		return read && l.log[place].Position != e.Position
	})
}

// beginsWith compares the log with entries. A life that was cut short may have read only some of them.
func (l *life) beginsWith(entries []event) bool {
	n := min(len(entries), len(l.log))
	return (n == len(entries) || !l.last) && logSum(asStreamed(l.log[:n], entries)) == logSum(entries[:n])
}
