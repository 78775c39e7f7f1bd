// Package search finds out whether any connected member holds an ID.
//
// Each member in a search tells its neighbours a radius within which nobody holds the ID: one more than
// the least that they have told it. A radius of zero is a question, which a member answers without joining.
// So a search spreads only from members that have found no holder nearby. A holder answers with its claim
// instead, which travels back along the search, and the member that needs the ID then links to it.
package search

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/pace"
)

// Log is what a search asks of the member's own history.
type Log interface {
	// Serves reports whether the member would answer a request for id.
	Serves(id wire.ID) bool
	// Stance returns what it knows of an ID that it does not serve.
	Stance(id wire.ID) frame.Stance
}

// Effects is what the member should do for a search of its own.
type Effects struct {
	// Offers name neighbours that hold an ID.
	Offers []Offer
	// Dials name distant members that do, or that are nearer to one.
	Dials []Dial
}

// Offer says that a neighbour holds ID.
type Offer struct {
	From *mesh.Peer
	ID   wire.ID
}

// Dial asks for a link to a member, through Via unless that is nil.
type Dial struct {
	To  link.Contact
	Via *mesh.Peer
}

// Finding is how far a search has come.
type Finding struct {
	// Running is false if the member is in no search for the ID.
	Running bool
	// Radius is the number of links within which nobody holds the ID.
	Radius int
	// Stances counts the neighbours that take each.
	Stances [frame.Stances]int
	// Forgetful lists those whose forgotten history may hold the ID, the ones that are sure of it first.
	Forgetful []*mesh.Peer
}

// report is what one neighbour has said in a search.
type report struct {
	heard  bool
	radius int
	stance frame.Stance
	// askedAt is when it was first told since it was last heard, or zero.
	askedAt mono.Time
}

// lead is the way to a holder.
type lead struct {
	via *mesh.Peer // nil if none is known
	// claim is what via last said, at heardAt.
	claim     frame.Holder
	heardAt   mono.Time
	dials     int
	dialledAt mono.Time
}

type search struct {
	id      wire.ID
	own     bool
	radius  int
	life    int
	reports mesh.Table[report]
	lead    lead
}

// Searcher is one member's part in the searches of one channel.
type Searcher struct {
	out     pace.Sender
	log     Log
	running []*search
	due     mono.Time
}

// New returns a Searcher that is in no search.
func New(out pace.Sender, log Log) *Searcher { return &Searcher{out: out, log: log} }

func (s *Searcher) find(id wire.ID) *search {
	if at := slices.IndexFunc(s.running, func(q *search) bool { return q.id == id }); at >= 0 {
		return s.running[at]
	}
	return nil
}

func (s *Searcher) hasRoom(own bool) bool {
	alike := 0
	for _, q := range s.running {
		if q.own == own {
			alike++
		}
	}
	return alike < maxSearches
}

// unproven counts this member's searches for IDs under id that have not got past its neighbours, less those that have.
// In a congested channel everything seems to be lacking, and searching for all of it would keep it congested.
func (s *Searcher) unproven(id wire.ID) (count int) {
	for _, q := range s.running {
		switch {
		case !q.own:
		case q.radius > 0:
			count--
		case q.id.Compare(id) < 0:
			count++
		}
	}
	return count
}

// makeRoom reports whether a search for id may run, and ends the highest if that takes it.
func (s *Searcher) makeRoom(id wire.ID) bool {
	if s.hasRoom(true) {
		return true
	}
	highest := id
	for _, q := range s.running {
		if q.own && q.id.Compare(highest) > 0 {
			highest = q.id
		}
	}
	s.End(highest)
	return highest != id
}

func (s *Searcher) add(now mono.Time, id wire.ID) *search {
	if len(s.running) == 0 {
		s.due = now
	}
	s.running = append(s.running, &search{id: id})
	return s.running[len(s.running)-1]
}

// Begin searches for id until End, if there is room. Lower IDs go first, since higher ones may wait for them.
func (s *Searcher) Begin(now mono.Time, id wire.ID) {
	q := s.find(id)
	if q != nil && q.own || s.unproven(id) >= firstSearches || !s.makeRoom(id) {
		return
	}
	if q == nil {
		q = s.add(now, id)
	}
	q.own, q.life = true, life
}

// End says that this member no longer searches for id. It stays in the search for as long as others do.
func (s *Searcher) End(id wire.ID) {
	if q := s.find(id); q != nil && q.own {
		if room := s.hasRoom(false); !room || q.radius == 0 {
			s.running = slices.DeleteFunc(s.running, func(other *search) bool { return other == q })
		}
		q.own = false
	}
}

// Finding returns how far the search for id has come.
func (s *Searcher) Finding(id wire.ID, peers []*mesh.Peer) (f Finding) {
	q := s.find(id)
	if q == nil {
		return f
	}
	f.Running, f.Radius = true, q.radius
	for _, p := range peers {
		stance := q.said(p).stance
		switch f.Stances[stance]++; stance {
		case frame.Forgot:
			f.Forgetful = slices.Insert(f.Forgetful, f.Stances[stance]-1, p)
		case frame.Unsure:
			f.Forgetful = append(f.Forgetful, p)
		}
	}
	return f
}

func (q *search) said(p *mesh.Peer) report {
	if p.Slot < len(q.reports) {
		return q.reports[p.Slot]
	}
	return report{}
}

// Down forgets a neighbour.
func (s *Searcher) Down(p *mesh.Peer) {
	for _, q := range s.running {
		if q.reports.Reset(p); q.lead.via == p {
			q.lead = lead{}
		}
	}
}

// Report takes a neighbour's report, and answers it unless the next round will.
func (s *Searcher) Report(now mono.Time, from *mesh.Peer, said frame.Search) {
	if s.log.Serves(said.ID) {
		s.send(now, from, frame.Holder{ID: said.ID}.Append(nil))
		return
	}
	q := s.find(said.ID)
	if q == nil && said.Radius > 0 && said.Life > 1 && s.hasRoom(false) {
		q = s.add(now, said.ID)
	}
	if q == nil {
		// An answer has no life, so it is never answered in turn. Its radius of zero holds the count back.
		if said.Life > 0 {
			s.send(now, from, frame.Search{Stance: s.log.Stance(said.ID), ID: said.ID}.Append(nil))
		}
		return
	}
	*q.reports.At(from) = report{heard: true, radius: said.Radius, stance: said.Stance}
	if q.life = max(q.life, min(said.Life, life)-1); q.lead.via == from {
		q.lead = lead{}
	}
	switch {
	case said.Life == 0:
	case q.lead.via != nil:
		s.send(now, from, q.claim().Append(nil))
	case q.radius == Everywhere:
		s.send(now, from, frame.Search{Radius: q.radius, Stance: s.log.Stance(q.id), ID: q.id}.Append(nil))
	}
}

// Announce tells the neighbours that this member has given up a head which nobody holds. Nothing cites it, so
// they may have no other way to learn of it. It goes twice, against loss.
func (s *Searcher) Announce(now mono.Time, id wire.ID, peers []*mesh.Peer) {
	encoded := frame.Search{Radius: Everywhere, Stance: frame.Forgot, ID: id}.Append(nil)
	for _, p := range slices.Concat(peers, peers) {
		s.out.Send(now, p, pace.Terms{Class: pace.Answer, Life: mostRound, Apart: true}, encoded)
	}
}

// Announces reports whether a report is from Announce, and not part of a search that this member is in.
func (s *Searcher) Announces(said frame.Search) bool {
	q := s.find(said.ID)
	return said.Life == 0 && said.Radius == Everywhere && said.Stance == frame.Forgot && (q == nil || !q.own)
}

// Holder takes a neighbour's word of a holder.
func (s *Searcher) Holder(now mono.Time, from *mesh.Peer, claim frame.Holder) (e Effects) {
	q := s.find(claim.ID)
	if q == nil {
		return e
	}
	*q.reports.At(from) = report{heard: true}
	l := &q.lead
	switch {
	case claim.Hops >= Everywhere && l.via == from: // members are repeating each other, and the holder has gone
		*l = lead{}
	case claim.Hops < Everywhere && (l.via == nil || l.via == from || claim.Hops < l.claim.Hops):
		l.via, l.claim, l.heardAt, q.radius = from, claim, now, 0
	}
	if q.own && claim.Hops == 0 {
		e.Offers = append(e.Offers, Offer{from, q.id})
	}
	return e
}

// claim returns what this member tells others of the holder that it knows the way to.
func (q *search) claim() frame.Holder {
	claim := frame.Holder{Hops: q.lead.claim.Hops + 1, ID: q.id, Way: []link.Contact{q.lead.via.Contact()}}
	if way := q.lead.claim.Way; len(way) > 0 {
		claim.Way = append(claim.Way, way[len(way)-1])
	}
	return claim
}

func (s *Searcher) send(now mono.Time, to *mesh.Peer, encoded []byte) {
	s.out.Send(now, to, pace.Terms{Class: pace.Answer, Life: mostRound}, encoded)
}

// Deadline returns when Tick is next due.
func (s *Searcher) Deadline() mono.Time {
	if len(s.running) == 0 {
		return mono.Never
	}
	return s.due
}

// Tick runs one round of every search.
func (s *Searcher) Tick(now mono.Time, peers []*mesh.Peer) (e Effects) {
	if s.Deadline() > now {
		return e
	}
	// No round is shorter than a round trip, so that a search slows down where packets queue.
	round := min(max(leastRound, time.Duration(len(peers))*roundPerLink), mostRound)
	if len(peers) > 0 {
		round = max(round, slices.MinFunc(peers, func(a, b *mesh.Peer) int { return cmp.Compare(a.RTT(), b.RTT()) }).RTT())
	}
	s.due = now.Add(round)
	s.running = slices.DeleteFunc(s.running, func(q *search) bool { return !q.own && (q.life <= 1 || s.log.Serves(q.id)) })
	for _, q := range s.running {
		if !q.own {
			q.life--
		}
		if q.lead.via != nil && now.Sub(q.lead.heardAt) > silence {
			q.lead = lead{}
		}
		if q.lead.via == nil {
			q.widen(now, peers)
		} else if q.own {
			e.Dials = append(e.Dials, q.lead.approach(now)...)
		}
		s.tell(now, q, peers)
	}
	return e
}

// widen raises the radius as far as all reachable neighbours allow. A member with none learns nothing.
func (q *search) widen(now mono.Time, peers []*mesh.Peer) {
	least, heard := Everywhere-1, false
	for _, p := range peers {
		r := q.said(p)
		if r.askedAt != 0 && now.Sub(r.askedAt) > silence {
			continue
		}
		if !r.heard {
			return
		}
		least, heard = min(least, r.radius), true
	}
	if heard {
		q.radius = max(q.radius, least+1)
	}
}

// tell reports to the neighbours that the search depends on: now and then the one that leads to a holder and any new one,
// which may be that holder, or else all until it has covered the channel.
func (s *Searcher) tell(now mono.Time, q *search, peers []*mesh.Peer) {
	if q.lead.via != nil && now.Sub(q.lead.heardAt) < silence/4 {
		return
	}
	encoded := frame.Search{Radius: q.radius, Life: q.life, Stance: s.log.Stance(q.id), ID: q.id}.Append(nil)
	for _, p := range peers {
		r := q.reports.At(p)
		if q.lead.via != nil && p != q.lead.via && (r.heard || !q.own) || q.radius == Everywhere && r.heard {
			continue
		}
		if s.send(now, p, encoded); r.askedAt == 0 {
			r.askedAt = now
		}
	}
}

// approach dials a distant holder. If that fails it also tries a relayed link, and the next member on the
// way, which brings it one link nearer.
func (l *lead) approach(now mono.Time) (dials []Dial) {
	way := l.claim.Way
	if len(way) == 0 || l.dials > 0 && now.Sub(l.dialledAt) < dialEvery<<min(l.dials/(2*directTries), 5) {
		return nil
	}
	l.dials, l.dialledAt = l.dials+1, now
	holder := way[len(way)-1]
	if dials = append(dials, Dial{To: holder}); l.dials > directTries {
		if dials = append(dials, Dial{holder, l.via}); len(way) > 1 {
			dials = append(dials, Dial{To: way[0]})
		}
	}
	return dials
}
