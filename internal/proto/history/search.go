package history

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/pace"
)

// A search finds out whether any connected member holds an ID.
//
// Each member in it tells its neighbours a radius within which nobody holds the ID: one more than the least that
// they have told it. A radius of zero is a question, which a member answers without joining. So a search spreads
// only from members that have found no holder nearby. A holder answers with a claim instead, which travels back
// along the search, and the member that needs the ID then links to it.

const (
	// Everywhere is more links than lie between any two connected members. A random graph of a million
	// members with four links each has about 16.
	Everywhere = 24
	// nearby is a radius within which anything that has spread is found.
	nearby = 3
	// life is how many rounds a member stays in a search after the last word from one that needs it. Each link
	// takes a round off, so it must be well over Everywhere.
	life = 2 * Everywhere
	// longestSearch ends a search that has heard of no holder. It has reached every member by then, but one that
	// keeps answering with a radius of zero would hold the count back for ever.
	longestSearch = time.Minute

	// A round takes roundPerLink for each link, which holds a search to about 35 kbit/s, within these bounds.
	roundPerLink          = 20 * time.Millisecond
	leastRound, mostRound = 150 * time.Millisecond, time.Second
	// silence is how long a neighbour may leave reports unanswered before it counts as unreachable, and a
	// holder go unconfirmed. It outlasts the time that the mesh takes to drop a dead link.
	silence = 8 * time.Second

	// maxSearches is how many searches a member runs for itself, and how many it joins for others.
	maxSearches = 32
	// firstSearches is how many it begins with. Each that finds no holder nearby lets it begin two more.
	firstSearches = 3
	// directTries is how many times a holder is dialled before a way through a neighbour is tried as well.
	directTries = 2
	// dialEvery is the time between those dials: about what a handshake takes to fail.
	dialEvery = time.Second
)

// Witness is what a search asks about the member's own history.
type Witness interface {
	// Serves reports whether the member would answer a request for id.
	Serves(id wire.ID) bool
	// Stance returns what it knows of an ID that it does not serve.
	Stance(id wire.ID) frame.Stance
}

// Leads is what a member's own searches have found.
type Leads struct {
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
	// Claimed is true while some member says that it holds the ID, and Ended once it is known that none does.
	Claimed, Ended bool
	// Stances counts the neighbours that take each, and Taken holds those of all the members in the search.
	Stances [frame.Stances]int
	Taken   frame.StanceSet
	// Forgetful lists the neighbours that have trimmed the ID.
	Forgetful []*mesh.Peer
}

func (f *Finding) forget(p *mesh.Peer) {
	f.Forgetful = slices.DeleteFunc(f.Forgetful, func(other *mesh.Peer) bool { return other == p })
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
	// unclaimedAt is since when it has run with no word of a holder.
	unclaimedAt mono.Time
	taken       frame.StanceSet
}

// Searcher is one member's part in the searches of one channel.
type Searcher struct {
	out     pace.Sender
	log     Witness
	running []*search
	due     mono.Time
}

// NewSearcher returns a Searcher that is in no search.
func NewSearcher(out pace.Sender, log Witness) *Searcher { return &Searcher{out: out, log: log} }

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
	if q.radius == Everywhere { // that finding may be old
		*q = search{id: id}
	}
	q.own, q.life, q.unclaimedAt = true, life, now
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
func (s *Searcher) Finding(now mono.Time, id wire.ID, peers []*mesh.Peer) Finding {
	q := s.find(id)
	if q == nil || !q.own {
		return Finding{}
	}
	f := Finding{Running: true, Radius: q.radius, Claimed: q.lead.via != nil, Taken: q.taken}
	f.Ended = q.radius == Everywhere || q.radius > 0 && now.Sub(q.unclaimedAt) >= longestSearch
	for _, p := range peers {
		stance := q.said(p).stance
		f.Stances[stance]++
		if stance == frame.Forgot {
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
	q.taken |= said.Taken.With(said.Stance)
	// A finished search dies out however often it is asked about, so that its finding cannot grow old.
	if q.radius < Everywhere {
		q.life = max(q.life, min(said.Life, life)-1)
	}
	if q.lead.via == from {
		q.lead = lead{}
	}
	switch {
	case said.Life == 0:
	case q.lead.via != nil:
		s.send(now, from, q.claim().Append(nil))
	case q.radius == Everywhere:
		s.send(now, from, frame.Search{Radius: q.radius, Stance: s.log.Stance(q.id), Taken: q.taken, ID: q.id}.Append(nil))
	}
}

// Holder takes a neighbour's word of a holder.
func (s *Searcher) Holder(now mono.Time, from *mesh.Peer, claim frame.Holder, peers []*mesh.Peer) (e Leads) {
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
		finished := q.radius == Everywhere
		l.via, l.claim, l.heardAt, q.radius, q.unclaimedAt = from, claim, now, 0, now
		// Neighbours that have finished too ask no more, and must be told.
		for _, p := range peers {
			if finished && p != from {
				s.send(now, p, q.claim().Append(nil))
			}
		}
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
func (s *Searcher) Tick(now mono.Time, peers []*mesh.Peer) (e Leads) {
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
	encoded := frame.Search{Radius: q.radius, Life: q.life, Stance: s.log.Stance(q.id), Taken: q.taken, ID: q.id}.Append(nil)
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
