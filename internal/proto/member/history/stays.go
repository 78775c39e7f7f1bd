package history

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/linkplan"
)

// A member may never stay linked for the time that it takes to open a gap and end a search. So a gap opens at once if the
// keepers have denied its ID, and the last part of a search gets shorter with each stay that has cut it off.
// That part is the time to cross the channel, so it is shortened only beside a keeper. Otherwise a sweep that has crossed it takes its place (sweep.go).

// mostCutOff such stays leave that part about two rounds.
const mostCutOff = 8

// leastStay is what a stay adds at least to a search that it has resumed. On a bad line the links take most of each wake.
const leastStay = 1500 * time.Millisecond

// leastCoveredStay takes its place if the search does not rest on this member's stays alone. Either a neighbour is a keeper, which stays
// in the search for longer than that after each stay, or a neighbour has given the ID up, which it does only after a search of its own.
const leastCoveredStay = 4 * leastStay

// relinking is how long after its first link a member waits before it sweeps. Members that have woken together link one by one,
// and an earlier sweep would reach only the first few.
const relinking = 500 * time.Millisecond

// stay is the time since the member last got a first link.
type stay struct {
	// since is when a gap was first reviewed in it, or 0.
	since mono.Time
	// ending is true once a search that has served its wait has run in it, and ended once a gap has been decided.
	ending, ended bool
	// after is the break before it, and owed holds how much of its credit each search has yet to spend in it.
	after time.Duration
	owed  map[wire.ID]time.Duration
}

// credit returns what a step adds to a gap's wait. Keepers stay in a search while the member is away, so a stay that is too short is
// made up from the break before it. That comes first, since a kill may end the stay.
func (h *History) credit(g *gap, step time.Duration) time.Duration {
	s := &h.stay
	if !contains(h.denied, g.id) || s.after == 0 {
		return step
	}
	g.wait.Repeated = g.wait.Repeated || g.finding.Stances[frame.Passed] > 0
	owed, credited := s.owed[g.id]
	if s.owed[g.id] = max(0, owed-step); credited || g.wait.Unheld == 0 {
		return max(0, step-owed)
	}
	least := leastStay
	if h.besideKeeper() || g.wait.Repeated {
		least = leastCoveredStay
	}
	s.owed[g.id] = max(0, min(s.after, least)-step)
	return step + s.owed[g.id]
}

// lastBreak returns the time since the waits were last counted. No stay is made up by more, so a search never counts time that has not passed.
// A start measures it by the wall clock. If that has not moved on, or the last run has left no time, it takes leastStay, so that the search still ends.
func (h *History) lastBreak(now mono.Time) time.Duration {
	if h.countedAt != 0 {
		return now.Sub(h.countedAt)
	}
	away := h.member.Wall().Sub(time.UnixMilli(h.stored.CountedAt))
	if h.stored.CountedAt == 0 || away <= 0 {
		return leastStay
	}
	return away
}

// Seek takes, in ascending order, all that a visit waits for and the keepers cannot send.
func (h *History) Seek(now mono.Time, denied []wire.ID) {
	if h.visits = true; slices.Equal(denied, h.denied) {
		return
	}
	h.denied, h.lookAt = slices.Clone(denied), now
	h.resumeReports(now)
	if lowest := h.denied[:min(len(denied), maxStoredWaits)]; !slices.Equal(lowest, h.stored.Denied) {
		h.stored.Denied = lowest
		h.Waits = new(h.stored)
	}
	h.awaited = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(h.awaited, denied)), wire.ID.Compare))
}

// resumeReports lets the last run's reports of those stand. An app that is ended after each wake would otherwise see them
// only in the wake's last moment.
func (h *History) resumeReports(now mono.Time) {
	for _, w := range slices.Clone(h.earlier) {
		if at, open := h.find(w.ID); w.Reported && !open && contains(h.denied, w.ID) && h.absent(w.ID) {
			g := &gap{id: w.ID, since: now, wait: h.waitOf(w.ID), missing: true, unheld: w.Unheld >= MissingAfter, unspread: w.Unspread}
			h.list, h.reviewAt = slices.Insert(h.list, at, g), now
		}
	}
}

// stillDenied returns those of them that are absent.
func (h *History) stillDenied() []wire.ID {
	return slices.DeleteFunc(slices.Clone(h.denied), func(id wire.ID) bool { return !h.absent(id) })
}

// spreadEarlier reports whether a gap's search has got past the neighbours in an earlier stay. A short one would otherwise end with the first few searches.
func (h *History) spreadEarlier(g *gap) bool {
	return !g.missing && g.wait.Unheld > 0 && contains(h.denied, g.id)
}

// Needs enters the searches for them, and those that have got somewhere on links: busy keepers deny nothing.
func (h *History) Needs(list *linkplan.List) {
	list.Add(linkplan.Gap, slices.ContainsFunc(h.list, func(g *gap) bool { return !g.missing && g.wait.Unheld > 0 }))
	for _, id := range h.denied {
		if at, known := h.find(id); !known {
			list.Add(linkplan.Gap, h.absent(id) && h.member.Blocks(id))
		} else if g := h.list[at]; !g.missing || h.overdue(g) {
			list.Add(linkplan.Gap, true)
		} else {
			list.About(linkplan.Missing, id.Prefix())
		}
	}
}

// longestRest is the most time between two searches for a missing ID. Keepers summon a holder that is on a visit only while a search stands.
// Nor do they otherwise hear the word of a member that links for a moment.
func (h *History) longestRest() time.Duration {
	if h.visits || h.member.Keeps() {
		return frame.MaxSearchLife / 3
	}
	return rarestSearch
}

// besideKeeper reports whether the member or a neighbour is a keeper, which stays in a search while others come and go.
func (h *History) besideKeeper() bool {
	return h.member.Keeps() || slices.ContainsFunc(h.member.Peers(), h.member.IsKeeper)
}

// Thawed ends a stay although its links have outlasted the break. The other phones may have been frozen too, and the search with them.
func (h *History) Thawed(now mono.Time) {
	if !h.besideKeeper() {
		h.LostTouch(now)
	}
}

// hasten shortens the searches that have served their wait, until one has ended in this stay.
func (h *History) hasten(now mono.Time) {
	if h.stay.since == 0 {
		h.stay.since, h.stay.after, h.stay.owed = now, h.lastBreak(now), map[wire.ID]time.Duration{}
	}
	if now.Sub(h.stay.since) > 2*crossing { // this stay is long enough
		h.stay.ended, h.stay.after, h.cutOff = true, 0, 0
	}
	left := crossing
	for range h.cutOff {
		left = left * 3 / 4
	}
	kept := h.besideKeeper()
	var ending []*gap
	for _, g := range h.list {
		if q := h.searcher.byID[g.id]; h.stay.ended || q == nil || !q.own || q.served < MissingAfter {
			continue
		}
		if h.stay.ending, ending = true, append(ending, g); kept {
			h.searcher.Shorten(now, g.id, MissingAfter+crossing-left)
		}
	}
	if h.cutOff > 0 {
		h.hasCuts(now, ending) // a stay may have no time left for that once the search has ended
	}
	if !kept && h.relinked(now) {
		h.beginSweep(now, h.unswept(ending))
	}
}

func (h *History) relinked(now mono.Time) bool {
	return h.stay.since != 0 && now.Sub(h.stay.since) >= relinking
}

// unswept returns the IDs to sweep for. Only a search that has served its wait is swept, since a holder may come at any time in the wait.
// For the same reason a sweep counts only in its own stay.
func (h *History) unswept(ending []*gap) (ids []wire.ID) {
	for _, g := range ending {
		if g.finding.Running && !g.swept && h.cutOff > 0 {
			ids = append(ids, g.id)
		}
	}
	return ids
}

// swept takes what the member's own sweep has found of an ID.
func (h *History) swept(now mono.Time, id wire.ID, held bool) {
	at, open := h.find(id)
	if h.reviewAt = now; held {
		h.heardOfHolder(now, id)
	} else if open && h.list[at].wait.Unheld > 0 {
		h.list[at].swept = true
	}
}

// endsBySweep reports whether a gap's search has served its wait, and needs no time to cross the channel since a sweep has done that.
// The decision needs the stance of at least one neighbour.
func (h *History) endsBySweep(now mono.Time, g *gap, peers []*mesh.Peer) bool {
	q := h.searcher.byID[g.id]
	if !g.swept || !g.finding.Running || !h.relinked(now) || q.served < MissingAfter || q.held || q.lead != nil || q.refused() {
		return false
	}
	return !h.searcher.Overloaded(now) && slices.ContainsFunc(peers, func(p *mesh.Peer) bool { return q.reports.At(p).heardAt != 0 })
}

// heeded returns the neighbours whose answers a search waits for. In a short stay, some link is always too new to have brought one.
// So after three stays that have cut the search off, a keeper's will do: it has stayed in the search, and has heard every claim.
func (s *Searcher) heeded(q *search, peers []*mesh.Peer) []*mesh.Peer {
	var latest *mesh.Peer
	for _, p := range peers {
		if q.served > MissingAfter+crossing/2 && s.log.IsKeeper(p) && (latest == nil || q.reports.At(p).heardAt > q.reports.At(latest).heardAt) {
			latest = p
		}
	}
	if latest == nil || q.reports.At(latest).until <= q.reports.At(latest).heardAt {
		return peers
	}
	return []*mesh.Peer{latest}
}

// resumes reports whether a search from an earlier stay goes on, since a keeper knows of no holder. For a denied ID any neighbour will do.
// The newest links need not have answered.
func (s *Searcher) resumes(q *search, peers []*mesh.Peer) bool {
	return q.served > 0 && slices.ContainsFunc(peers, func(p *mesh.Peer) bool {
		return q.reports.At(p).heardAt >= q.unclaimedAt && (q.denied || s.log.IsKeeper(p))
	})
}

// cutOffByNow returns how many stays have cut a search off, if this one ends now.
func (h *History) cutOffByNow() uint8 {
	s := &h.stay
	s.ended = s.ended || s.ending && slices.ContainsFunc(h.list, func(g *gap) bool { return g.decidedAt >= s.since })
	if s.ending && !s.ended {
		return min(h.cutOff+1, mostCutOff)
	}
	return h.cutOff
}

// Proving returns a digest of the pins that the open proof waits for, or 0. Only neighbours answer those.
func (t *Trimmer) Proving() (digest uint64) {
	for _, id := range t.open.pins {
		digest += id.Prefix()
	}
	return digest
}
