package history

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// This file has what neighbours tell each other of a search, and when.

// Receive takes a neighbour's state of a search, and answers with this member's.
func (s *Searcher) Receive(now mono.Time, from *mesh.Peer, said frame.Search, links int) {
	q := s.byID[said.ID]
	if s.noteFreeze(now); now < s.staleUntil && said.Life > 0 && said.Claim != nil {
		said.Life = max(time.Millisecond, said.Life-s.frozenFor)
	}
	switch {
	case q != nil:
	case said.Life == 0:
		q = &search{id: said.ID}
	case s.hasRoom(said.ID, said.Flags, links):
		q = s.join(now, said.ID)
	default:
		q, said.Life = &search{id: said.ID, flags: frame.SearchCrowded}, 0
	}
	// An older member does not tell trimming from skipping, so its word counts as that of one that has trimmed.
	if !from.Dialect().Has(link.TrimFlags) && said.Flags&bygoneFlags != 0 {
		said.Flags |= frame.SearchTrimmed
	}
	r := q.reports.At(from)
	r.heardAt, r.until, r.claimed = now, now.Add(said.Life), said.Claim != nil
	r.stance, r.flags = said.Stance, said.Flags
	r.refused = said.Life == 0 && said.Flags&frame.SearchCrowded != 0
	q.extend(now, r.until)
	current := q.until.Sub(r.until) <= drift
	if !current && !r.refused {
		said.Flags &^= frame.SearchCrowded
	}
	q.flags |= said.Flags
	q.takeClaim(from, said.Claim, current)
	if q.own && r.claimed && said.Claim.Hops == 0 {
		s.Offers, q.dials = append(s.Offers, Offer{from, q.id}), 0
	}
	if !said.Reply {
		s.check(now, q)
		s.tell(now, from, q, true)
	}
	s.Wake(now)
}

// noteFreeze notices that the rounds have stopped for a while. The next frames may have waited that long, and a claim that a
// renewal has voided meanwhile must not pass for a new one.
func (s *Searcher) noteFreeze(now mono.Time) {
	if s.due < now.Add(-nearby) {
		s.staleUntil, s.frozenFor = now.Add(nearby/2), now.Sub(s.due)
	}
}

// takeClaim keeps the nearest claim. Current is false if the neighbour has yet to hear of the last renewal.
func (q *search) takeClaim(from *mesh.Peer, claim *frame.Claim, current bool) {
	switch {
	case q.via == from && (claim == nil || claim.Hops >= q.lead.Hops):
		q.via = nil
	case claim == nil || !current && claim.Hops > 0:
	case q.via == nil && claim.Hops == 0 || q.lead == nil || claim.Hops+1 < q.lead.Hops:
		way := append([]link.Contact{from.Contact()}, claim.Way[max(0, len(claim.Way)-1):]...)
		q.lead, q.via = &frame.Claim{Hops: min(claim.Hops+1, frame.MaxClaimHops), Way: way}, from
		q.next, q.leadUntil = claim.Way, 0
	}
	if q.via == from && claim.Hops == 0 {
		q.leadUntil = q.until
	} else if q.via == from {
		q.leadUntil = max(q.leadUntil, q.reports.At(from).until)
	}
}

// check notes whether this member holds an ID that is wanted, or else its stance.
func (s *Searcher) check(now mono.Time, q *search) {
	if q.flags&frame.SearchWanted == 0 || now < q.checkAt {
		return
	}
	q.held, q.checkAt = s.log.Serves(q.id), now.Add(checkEvery)
	if !q.held {
		q.stance = s.log.Stance(q.id)
		q.flags |= stanceFlags[q.stance]
		if stanceFlags[q.stance]&bygoneFlags != 0 && !s.log.OnlySkipped(q.id) {
			q.flags |= frame.SearchTrimmed
		}
		if q.stance == frame.Forgot && s.log.IsHead(q.id) {
			q.flags |= frame.SearchHead
		}
	}
}

// bygoneFlags show that some member is past an ID.
const bygoneFlags = frame.SearchForgot | frame.SearchUnsure

var stanceFlags = [frame.Stances]frame.SearchFlags{
	frame.Forgot: frame.SearchForgot, frame.Passed: frame.SearchUnsure, frame.Unsure: frame.SearchUnsure, frame.Insists: frame.SearchInsists,
}

func (s *Searcher) tell(now mono.Time, to *mesh.Peer, q *search, reply bool) {
	f := frame.Search{ID: q.id, Reply: reply, Stance: s.shownTo(to, q), Flags: q.flags, Life: max(0, q.until.Sub(now)), Claim: q.lead}
	if q.held {
		f.Claim = &frame.Claim{}
	} else if q.lead != nil {
		f.Life = max(0, q.leadUntil.Sub(now))
	}
	if s.byID[q.id] == q && f.Life < nearby { // with no life, the flag would be this member's own refusal
		f.Flags &^= frame.SearchCrowded
	}
	if !to.Dialect().Has(link.TrimFlags) {
		f.Flags &^= frame.SearchTrimmed
	}
	s.out.Send(now, to, pace.Terms{Class: pace.Answer, Life: time.Second}, f.Append(nil))
}

// send tells each neighbour what it lacks. It repeats that ever more rarely, and waits while the uplink is full.
// It reports whether a limit on frames has held a frame back.
func (s *Searcher) send(now mono.Time, q *search, peers []*mesh.Peer) (starved bool) {
	for _, p := range peers {
		r := q.reports.At(p)
		if r.refused { // that outlasts a renewal
			q.flags |= frame.SearchCrowded
		}
		if !q.hasNews(now, r) && !q.asks(now, p, r) {
			r.tries = 0
			continue
		}
		s.Wake(now)
		wait := min(max(round, p.RTT())<<(r.tries/4), patience)
		if p.Jam() > 0 { // the answer is probably in a queue, which a repeat would lengthen
			wait = min(p.Timeout()<<min(r.tries, 3), patience)
		}
		if r.refused && !q.asks(now, p, r) {
			wait = claimLife // it has no room
		}
		if r.tries > 0 && now.Sub(r.toldAt) < wait || s.out.Wait(now, pace.Answer) > round {
			continue
		}
		if r.tries > 0 && p.Relayed && !s.repeats.Take(now, relayedRepeats, 1) {
			starved = true
			continue
		}
		if !s.allows(now, q, p) {
			return true
		}
		if r.tries == 0 || r.heardAt >= r.askedAt {
			r.askedAt = now
		}
		r.toldAt, r.tries = now, min(r.tries+1, 32)
		s.tell(now, p, q, false)
	}
	return starved
}

// hasNews reports whether a neighbour lacks some of the state of a search. One for which a holder is known spreads no further.
func (q *search) hasNews(now mono.Time, r *report) bool {
	claimed, joined := q.held || q.lead != nil, r.until > now
	if !joined && claimed && q.flags&frame.SearchOffered == 0 {
		return false
	}
	return q.until.Sub(max(now, r.until)) > drift || joined && (claimed && !r.claimed || q.flags&^r.flags != 0)
}

// asks reports whether the member that needs the ID wants a neighbour's answer: at first, at the end, and now and then
// from one that holds the ID.
func (q *search) asks(now mono.Time, p *mesh.Peer, r *report) bool {
	switch {
	case !q.own:
		return false
	case q.via == p && q.direct():
		return now.Sub(r.heardAt) >= checkEvery
	case q.endsAt() <= now:
		return r.heardAt < q.endsAt()
	}
	return r.heardAt == 0 || !q.spread && r.heardAt < q.unclaimedAt
}
