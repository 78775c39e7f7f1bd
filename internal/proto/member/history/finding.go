package history

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

// Finding is how far one of the member's own searches has come.
type Finding struct {
	// Running is true from Begin to End, and Spread once no neighbour has held the ID.
	Running, Spread bool
	// Remote is true while no member nearby holds it either, and Ended once no connected member has for MissingAfter.
	Remote, Ended bool
	// Shortened is true if an earlier wait counts towards that.
	Shortened bool
	// Claimed is true while a holder is known, and Refused while some member has no room for the search.
	Claimed, Refused bool
	// Hindered is true while the search can neither end nor bring the ID: it is refused, the holder is no neighbour, or
	// a neighbour has not answered it at all.
	Hindered bool
	// Stances counts the neighbours that take each, and Flags sums up what the other members have said.
	Stances [frame.Stances]int
	Flags   frame.SearchFlags
	// Forgetful lists the neighbours that have trimmed the ID, or given it up.
	Forgetful []*mesh.Peer
}

// Finding returns how far the search for id has come. It ends only with a fresh answer from the neighbours, so a
// member that is cut off finds nothing. One of them may be silent then, but only if it has joined the search.
func (s *Searcher) Finding(now mono.Time, id wire.ID, peers []*mesh.Peer) Finding {
	q := s.byID[id]
	if q == nil || !q.own {
		return Finding{}
	}
	f := Finding{Running: true, Spread: q.spread, Remote: q.spread && q.remote(now), Shortened: q.served > 0, Flags: q.flags}
	f.Claimed, f.Refused = q.lead != nil, q.spread && q.lead == nil && q.refused()
	for _, p := range peers {
		stance := q.reports.At(p).stance
		if f.Stances[stance]++; stance == frame.Forgot || stance == frame.Passed {
			f.Forgetful = append(f.Forgetful, p)
		}
	}
	if q.held || s.Overloaded(now) { // its own disk may have the ID, or a holder may not have been asked
		return f
	}
	heeded := s.heeded(q, peers)
	if !q.answered(now, q.endsAt(), patience, heeded) {
		// If no member is past the ID, those on the way to its holder need it too, and will pass it on.
		f.Hindered = f.Refused || f.Claimed && !q.direct() && q.bygone()
		return f
	}
	f.Hindered = slices.ContainsFunc(heeded, func(p *mesh.Peer) bool {
		r := q.reports.At(p)
		return r.until <= now && r.heardAt < q.endsAt()
	})
	f.Ended = !f.Hindered
	return f
}

// bygone reports whether some member is past the ID, and so would not fetch it for itself.
func (q *search) bygone() bool { return q.flags&bygoneFlags != 0 }

func (q *search) remote(now mono.Time) bool {
	return q.until > now && q.lead == nil && !q.held && now.Sub(q.unclaimedAt) >= nearby
}

// endsAt returns when one of the member's own searches has stood for long enough, if no claim comes.
func (q *search) endsAt() mono.Time {
	if !q.own || !q.spread || q.lead != nil || q.refused() {
		return mono.Never
	}
	return q.unclaimedAt.Add(MissingAfter - q.served + crossing)
}

// answered reports whether a neighbour has answered since a time, and every other has or has been asked for long enough.
func (q *search) answered(now, since mono.Time, wait time.Duration, peers []*mesh.Peer) (heard bool) {
	for _, p := range peers {
		switch r := q.reports.At(p); {
		case r.heardAt >= since:
			heard = true
		case r.tries == 0 || now.Sub(r.askedAt) < wait:
			return false
		}
	}
	return heard
}

// HighestUnheld returns the greatest height of an ID that some member needs and none nearby holds, or 0.
func (s *Searcher) HighestUnheld(now mono.Time) (height uint64) {
	for _, q := range s.running {
		if q.remote(now) && q.flags&frame.SearchOffered == 0 {
			height = max(height, q.id.Height)
		}
	}
	return height
}

// Recalled reports whether a neighbour has said, in the search for id, that it has trimmed it or given it up.
func (h *History) Recalled(id wire.ID) bool {
	q := h.searcher.byID[id]
	return q != nil && slices.ContainsFunc(h.member.Peers(), func(p *mesh.Peer) bool {
		stance := q.reports.At(p).stance
		return stance == frame.Forgot || stance == frame.Passed
	})
}

// Bygone reports whether a neighbour has said, in the search for id, that it may have had it, although it has skipped and
// trimmed nothing so high. Such a member was the last to leave.
func (h *History) Bygone(id wire.ID) bool {
	q := h.searcher.byID[id]
	return q != nil && slices.ContainsFunc(h.member.Peers(), func(p *mesh.Peer) bool {
		return q.reports.At(p).stance == frame.Unsure && h.neighbours.At(p).floor <= id.Height
	})
}

// Towards returns the neighbour on the way to a holder of id, if another member has searched for that for a while. Otherwise it returns nil.
func (h *History) Towards(now mono.Time, id wire.ID) *mesh.Peer {
	if q := h.searcher.byID[id]; q != nil && !q.own && q.bygone() && now.Sub(q.since) >= ferryAfter {
		return q.via
	}
	return nil
}
