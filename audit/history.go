//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

// A life is a member's time on one disk. Kills and power losses do not end it; a wipe or a restore does.
type life struct {
	member, number int
	author         string
	last, fromNow  bool
	trims          bool
	floor          uint64  // in its last status
	gaps           []event // its reports of what it gave up
	began          int64   // when it had surely chosen its start, or 0
	events         []event
	log            []event        // the got events
	keeps          []event        // the keeps events
	place          map[string]int // ID -> first index in log
	next           *life
	backup         int // how many of the events the next life's disk has seen
	backupLog      int // and how many of the log's entries
	recovers, left bool
	copies         bool
	olderEnd       uint64          // the index of the last entry that an older release wrote, if it has a short memory
	passedOver     map[string]bool // what those entries follow, and the log lacks
}

func (l *life) String() string { return fmt.Sprintf("member %d (life %d)", l.member, l.number) }

func splitLives(member int, record []event) (lives []*life) {
	var l *life
	for _, e := range record {
		if e.Kind == born {
			before := l
			l = &life{member: member, number: len(lives) + 1, author: e.Author, fromNow: e.FromNow, trims: e.Trims, recovers: e.Recovers, copies: e.Copies, place: map[string]int{}, passedOver: map[string]bool{}}
			if e.Older && (e.Trims || e.FromNow) {
				l.olderEnd = math.MaxUint64
			}
			if lives = append(lives, l); before != nil {
				before.next = l
				l.inherit(before)
			}
		}
		if l == nil {
			continue
		}
		switch e.Kind {
		case got:
			if _, twice := l.place[e.ID]; !twice {
				l.place[e.ID] = len(l.log)
			}
			if l.log = append(l.log, e); e.Author != l.author {
				l.began = cmp.Or(l.began, e.At)
			}
		case began:
			l.began = cmp.Or(l.began, e.At)
		case gap:
			l.gaps = append(l.gaps, e)
		case ended:
			l.floor = e.Status.Floor
		case backedUp:
			l.backup, l.backupLog = len(l.events), len(l.log)
		case upgraded:
			l.olderEnd = min(l.olderEnd, heightOf(e.Position))
		case keeps:
			l.keeps = append(l.keeps, e)
		case left:
			l.left = true
		}
		l.events = append(l.events, e)
	}
	if l != nil {
		l.last = true
	}
	return lives
}

// inherit starts a life that trims with what its app had read at the backup, since it cannot read all that again.
func (l *life) inherit(before *life) {
	if !l.trims || before.backup == 0 {
		return
	}
	l.log, l.gaps = slices.Clone(before.log[:before.backupLog]), slices.Clone(before.gaps)
	if n := len(l.log); n > 0 && before.olderEnd > 0 {
		l.olderEnd = max(l.olderEnd, min(before.olderEnd, heightOf(l.log[n-1].Position)))
	}
	for i, e := range slices.Backward(l.log) {
		l.place[e.ID] = i
	}
}

func (l *life) lastPosition() string {
	if len(l.log) == 0 {
		return ""
	}
	return l.log[len(l.log)-1].Position
}

// surviving is the events whose effects were never taken off the disk. A restored backup can be wiped in its turn.
func (l *life) surviving() []event {
	switch {
	case l.last, l.left:
		return l.events
	case len(l.next.surviving()) == 0:
		return nil
	}
	return l.events[:l.backup]
}

// openSends is the tried events that have no answer.
func (l *life) openSends() []event {
	answered := map[string]bool{}
	for _, e := range only(l.events, saved, refused) {
		answered[e.Key] = true
	}
	return slices.DeleteFunc(only(l.events, tried), func(e event) bool { return answered[e.Key] })
}

func only(events []event, kinds ...kind) (chosen []event) {
	for _, e := range events {
		if slices.Contains(kinds, e.Kind) {
			chosen = append(chosen, e)
		}
	}
	return chosen
}

// A send is all the requests made under one key, or those of a later life that made a second message of it.
type send struct {
	try     event
	life    *life
	id      string // from the answer or, if there was none, from a delivery
	refusal string
	post    string // as its deliveries show it
	savedAt int64  // when it was first answered with its ID, or 0
}

// content is what a reader can tell a message's origin by.
type content struct{ author, sum string }

// A history is the records of one run, indexed.
type history struct {
	records  map[int][]event // by member
	faults   []event
	lives    []*life
	byKey    map[string]*send
	byID     map[string]*send
	byPost   map[string]*send
	contents map[content][]*send
	dropped  map[string]bool // IDs of saved messages that nobody got, and that their node counted as lost
	findings map[promise][]string
}

// faultsMember stands for the injector among the members.
const faultsMember = -1

func newHistory(records map[int][]event) *history {
	h := &history{
		records: records, byKey: map[string]*send{}, byID: map[string]*send{}, byPost: map[string]*send{},
		contents: map[content][]*send{}, dropped: map[string]bool{}, findings: map[promise][]string{},
	}
	for _, member := range h.members() {
		h.faults = append(h.faults, only(records[member], fault)...)
		h.lives = append(h.lives, splitLives(member, records[member])...)
	}
	for _, l := range h.lives {
		for _, try := range only(l.events, tried) {
			s := &send{try: try, life: l}
			h.byKey[try.Key] = s
			h.contents[s.content()] = append(h.contents[s.content()], s)
		}
	}
	return h
}

func (s *send) content() content { return content{s.life.author, s.try.Sum} }

// excused reports whether a life may go without a message: it lies under a gap that the life reported, or is
// history to one that joined from now. That it is not if the life wrote it, or had begun when it was written.
func (h *history) excused(l *life, id string) bool {
	s := h.byID[id]
	return h.dropped[id] || l.passedOver[id] || slices.ContainsFunc(l.gaps, func(e event) bool { return h.liesUnder(id, e) }) ||
		l.fromNow && s != nil && s.life != l && (l.began == 0 || s.try.At < l.began)
}

// liesUnder reports whether a gap can stand for a message. The API does not show what a lost message follows, but that
// is no higher, and was written before the lost one was saved. Of a bundle, only the time of the report is known.
// What an author who was behind writes afterwards is still owed.
func (h *history) liesUnder(id string, gap event) bool {
	s := h.byID[id]
	return slices.ContainsFunc(gap.IDs, func(top string) bool {
		latest := gap.At
		if lost := h.byID[top]; lost != nil && lost.savedAt != 0 {
			latest = min(latest, lost.savedAt)
		}
		return id == top || heightOf(id) <= heightOf(top) && (s == nil || s.try.At <= latest)
	})
}

// isOlder reports whether an older release wrote an entry. With a short memory, those skipped messages unreported.
func (l *life) isOlder(place int) bool {
	return l.olderEnd > 0 && heightOf(l.log[place].Position) <= l.olderEnd
}

// unread returns how many entries retention took from the log before the app had read them.
func (l *life) unread() int { return l.unreadBefore(len(l.log) - 1) }

// unreadBefore returns how many of those stood before an entry that it did read.
func (l *life) unreadBefore(place int) int {
	if !l.trims || place < 0 {
		return 0
	}
	return max(0, int(heightOf(l.log[place].Position))-place-1)
}

// holdsUntil reports whether the app got a message, and retention had not removed it by a time.
func (l *life) holdsUntil(id string, at int64) bool {
	place, read := l.place[id]
	return read && (!l.trims || slices.ContainsFunc(l.keeps, func(e event) bool {
		return e.At >= at && heightOf(e.Position) < heightOf(l.log[place].Position)
	}))
}

// heightOf returns the number that starts an ID or a position.
func heightOf(id string) (height uint64) {
	for i := 0; i < len(id) && '0' <= id[i] && id[i] <= '9'; i++ {
		height = 10*height + uint64(id[i]-'0')
	}
	return height
}

func (h *history) members() []int { return slices.Sorted(maps.Keys(h.records)) }

func (h *history) find(p promise, format string, args ...any) {
	h.findings[p] = append(h.findings[p], fmt.Sprintf(format, args...))
}

// disturbed reports whether any fault hit a member in a span of time.
func (h *history) disturbed(member int, from, to int64) bool {
	return slices.ContainsFunc(h.faults, func(f event) bool {
		return f.At <= to && f.Until >= from && slices.Contains(f.Members, member)
	})
}

// cutOff is disturbed for faults of the network alone.
func (h *history) cutOff(member int, from, to int64) bool {
	return slices.ContainsFunc(h.faults, func(f event) bool {
		return (f.Network || f.Cut) && f.At <= to && f.Until >= from && slices.Contains(f.Members, member)
	})
}

// steadyHolder returns a life that had held a message undisturbed from one time to another.
func (h *history) steadyHolder(id string, from, to int64) *life {
	for _, holder := range h.lives {
		alive := holder.last || holder.events[len(holder.events)-1].At > to
		if alive && holder.holdsUntil(id, to) && holder.log[holder.place[id]].At < from && !h.disturbed(holder.member, from, to) {
			return holder
		}
	}
	return nil
}

// isHistory reports whether a life began from now on an empty disk, after every other member had got a message.
func (h *history) isHistory(l *life, id string) bool {
	start := l.events[0].At
	return l.fromNow && !slices.ContainsFunc(h.lives, func(other *life) bool {
		if other.next == l {
			return other.backup > 0
		}
		place, read := other.place[id]
		living := other.events[0].At < start && (other.last || other.next.events[0].At > start)
		return living && (!read || other.log[place].At > start)
	})
}
