package history

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/store"
)

// A keeper has no app to give a missing ID up, and never infers that one has. It passes the ID once a member or a sibling
// has disclaimed it, in a deposit or in the search, since all that this member writes would otherwise wait for good.
//
// What has expired at a sibling is skipped. Any other passed ID is a hole, which the keeper goes on seeking with all its
// ancestors. So it borrows no phone's cut, and never takes a hole for its start.

// maxDisclaimed bounds the IDs for which a keeper remembers such words, and maxDisclaimers the phones for each.
const maxDisclaimed, maxDisclaimers = 1024, 16

// Fleet tells a channel's keepers from its other members.
type Fleet interface {
	// Keeps reports whether the member itself is one.
	Keeps() bool
	IsKeeper(p *mesh.Peer) bool
	// IsHole reports whether it is a keeper that has passed id and still wants it.
	IsHole(id wire.ID) bool
}

// word is one member's disclaimer of an ID.
type word struct {
	by                       wire.Key
	trimmed, gaveUp, sibling bool
}

// Disclaimed takes the word of a keeper's client.
func (h *History) Disclaimed(now mono.Time, by wire.Key, all []frame.Disclaimer) {
	for _, d := range all {
		if h.absent(d.ID) {
			h.noteWord(d.ID, word{by: by, trimmed: d.Trimmed, gaveUp: d.GaveUp})
			h.note(now, d.ID, &h.disclaimed, maxOpen)
			h.reviewAt = min(h.reviewAt, now.Add(round))
		}
	}
}

// noteWord keeps the weaker of a member's words, since its stance in a search calls skipped history trimmed.
func (h *History) noteWord(id wire.ID, w word) {
	words := h.words[id]
	if h.words == nil || words == nil && len(h.words) == maxDisclaimed { // whoever still waits says it again
		h.words = map[wire.ID][]word{}
	}
	if at := slices.IndexFunc(words, func(other word) bool { return other.by == w.by }); at >= 0 {
		words[at].trimmed, words[at].gaveUp = words[at].trimmed && w.trimmed, words[at].gaveUp || w.gaveUp
	} else if len(words) < maxDisclaimers || w.sibling {
		h.words[id] = append(words, w)
	}
}

// weighKeepers corrects a gap's finding for who has said what.
func (h *History) weighKeepers(g *gap, peers []*mesh.Peer) {
	f, keeps := &g.finding, h.member.Keeps()
	if g.expiry = unproven; f.Remote {
		g.expiry = h.expiryOf(g.id, peers)
	}
	if !f.Running {
		return
	}
	for _, p := range peers {
		switch stance, keeper := h.searcher.stanceOf(p, g.id), h.member.IsKeeper(p); {
		case keeps && (stance == frame.Forgot || stance == frame.Passed || stance == frame.Unsure && keeper):
			h.noteWord(g.id, word{p.Key, stance != frame.Passed, stance == frame.Passed && tellsOfGiveUp(p, f.Flags), keeper})
			g.expired = g.expired || keeper && stance == frame.Forgot
		case !keeps && keeper && (stance == frame.Passed || stance == frame.Unaware):
			// That a keeper is past an ID is no app's decision. It leaves a newcomer to go by its other neighbours.
			if f.Stances[stance]--; !h.member.Joining() {
				f.Stances[frame.Unaware]++
			}
		}
	}
	// One that has no other goes by the members on whose word they have passed it, as if those were its neighbours.
	vouches := func(p *mesh.Peer) bool { return tellsOfGiveUp(p, f.Flags) }
	if !keeps && f.Stances == [frame.Stances]int{} && len(slices.DeleteFunc(slices.Clone(peers), vouches)) == 0 {
		f.Stances[frame.Passed] = len(peers)
	}
	if keeps {
		f.Forgetful = slices.DeleteFunc(f.Forgetful, func(p *mesh.Peer) bool {
			return !h.member.IsKeeper(p) || h.searcher.stanceOf(p, g.id) != frame.Forgot
		})
	}
}

// tellsOfGiveUp reports whether a search shows that some member has done more than skip its ID. A neighbour of an earlier release cannot tell.
func tellsOfGiveUp(p *mesh.Peer, flags frame.SearchFlags) bool {
	return flags&frame.SearchTrimmed != 0 && p.Dialect().Has(link.TrimFlags)
}

// expiry is what the keepers' word shows of a gap that no member nearby holds.
type expiry uint8

const (
	unproven expiry = iota
	// mayHaveExpired allows giving the gap up, but only after a whole search, since a new message may be as low.
	mayHaveExpired
	// hasExpired also ends the search early.
	hasExpired
)

// expiryOf goes by two keepers. A phone asks them only about an ID under history that it has gone past. A keeper that
// refills goes by its two siblings. It counts itself, for an ID that is older than it remembers and that a client has disclaimed.
func (h *History) expiryOf(id wire.ID, peers []*mesh.Peer) expiry {
	var stances [frame.Stances]int
	for _, p := range peers {
		if h.member.IsKeeper(p) {
			stances[h.searcher.stanceOf(p, id)]++
		}
	}
	past := stances[frame.Forgot] + stances[frame.Unsure]
	switch {
	case h.member.Keeps():
		byClient := slices.ContainsFunc(h.words[id], func(w word) bool { return !w.sibling })
		if stances[frame.Forgot] >= fleet.Quorum || byClient && h.member.Stance(id) == frame.Unsure && 1+past >= fleet.Quorum {
			return hasExpired
		}
	case !h.member.IsBygone(id):
	case stances[frame.Forgot] >= fleet.Quorum, past >= fleet.Quorum && h.member.WasKept(id):
		return hasExpired
	case past >= fleet.Quorum:
		return mayHaveExpired
	}
	return unproven
}

// stanceOf returns what a neighbour has said in a running search.
func (s *Searcher) stanceOf(p *mesh.Peer, id wire.ID) frame.Stance {
	return s.byID[id].reports.At(p).stance
}

// shownTo returns the stance on an ID as a neighbour is told it. A keeper says Passed only to its siblings, since phones give
// up on that word. And to those it says Forgot only of what has expired.
func (s *Searcher) shownTo(p *mesh.Peer, q *search) frame.Stance {
	switch {
	case !s.log.Keeps():
	case q.stance == frame.Passed && !s.log.IsKeeper(p):
		return frame.Unaware
	case q.stance == frame.Forgot && s.log.IsKeeper(p) && s.log.IsHole(q.id):
		return frame.Unsure
	}
	return q.stance
}

// passDisclaimed passes the missing IDs that somebody has disclaimed.
func (h *History) passDisclaimed(now mono.Time) {
	if len(h.words) > 0 {
		h.giveUpIf(now, func(id wire.ID) bool { return h.words[id] != nil && h.mayPass(id) })
	}
}

// mayPass is false for a keeper that is still copying from its siblings, unless one of them has disclaimed the ID. They may have
// given receipts for it, and be unable to serve it only for now.
func (h *History) mayPass(id wire.ID) bool {
	return !h.member.Refills() || slices.ContainsFunc(h.words[id], func(w word) bool { return w.sibling })
}

// takeWords decides what kind of gap a keeper passes, and forgets the words for it.
func (h *History) takeWords(g *gap) {
	if words := h.words[g.id]; words != nil {
		g.unspread = !g.expired && !slices.ContainsFunc(words, func(w word) bool { return w.trimmed })
	}
	if g.unspread && slices.ContainsFunc(h.words[g.id], func(w word) bool { return w.gaveUp }) {
		g.reason = store.Abandoned
	}
	delete(h.words, g.id)
}
