package history

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// A search finds out whether any connected member holds an ID.
//
// The member that needs the ID asks its neighbours. If none holds it, the search spreads to every member and stands
// there, so that a holder is found whenever it connects. A holder makes a claim, which spreads back through the search,
// and the member that needs the ID then links to it. A search expires unless it is renewed. A renewal voids
// the claims, so the member renews early if the ID has not come, and finds out whether the holder is still there.
//
// A member with no room refuses a search. That spreads, and is voided, like a claim, and no search ends while it stands.
//
// A member sends its state of a search to a neighbour until that neighbour's own state shows all of it. So each change
// crosses each link about once, whatever is lost, and a standing search costs no traffic.

const (
	// MissingAfter is how long nobody must have held an ID: time for members that were briefly away to come back.
	MissingAfter = 27 * time.Second
	// crossing is the time that is added for a search to cross the channel, and for a claim to come back.
	crossing = 3 * time.Second
	// nearby is how long the nearest members take to answer. A search spreads after that, even if a neighbour is silent.
	nearby = time.Second
	// claimLife is how long a distant holder's claim is believed, and so the least time between two renewals.
	claimLife = 12 * time.Second
	// drift is by how much two members' expiries may differ through delays alone. More than that is a renewal.
	drift = claimLife / 2

	// round is the least time between two rounds of sending, and checkEvery the greatest.
	round, checkEvery = 150 * time.Millisecond, 2 * time.Second
	// maxJoined is how many searches a member joins for others. With many links, maxReports lowers that.
	maxJoined, maxReports = 1024, 1 << 19
	// maxOffers is how many offers it joins besides.
	maxOffers = maxJoined / 4
	// directTries is how many times a holder is dialled before a way through a neighbour is tried as well.
	directTries = 2
	// dialEvery is the time between those dials: about what a handshake takes to fail.
	dialEvery = time.Second
	// ferryAfter is how long those dials get, before the members on the way fetch the ID for the one that needs it.
	ferryAfter = 6 * time.Second
)

// relayedRepeats bounds the frames a second that a member sends again over relayed links. Its own uplink does not show
// that the relay is full, and repeats would keep it full: they would crowd out the repair that ends the searches.
var relayedRepeats = flow.Limit{Rate: 50, Burst: 200}

// Witness is what a search asks about the member's own history.
type Witness interface {
	Fleet
	// Serves reports whether the member would answer a request for id.
	Serves(id wire.ID) bool
	// Stance returns what it knows of an ID that it does not serve.
	Stance(id wire.ID) frame.Stance
	// OnlySkipped reports whether it has gone past id by a join from now or a skip, and so has no reason to think it deleted.
	OnlySkipped(id wire.ID) bool
	// IsHead reports whether the member has delivered id, and nothing that cites it.
	IsHead(id wire.ID) bool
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

// report is what one neighbour last said of a search, at heardAt.
type report struct {
	heardAt, until   mono.Time
	claimed, refused bool
	// The neighbour has been asked so many times since askedAt, last at toldAt, and still lacks something.
	askedAt, toldAt mono.Time
	tries           uint8
	stance          frame.Stance
	flags           frame.SearchFlags
}

type search struct {
	id    wire.ID
	flags frame.SearchFlags
	// own is true while this member needs the ID, and spread once it has asked more than its neighbours.
	own, spread bool
	// denied is true if the member needs it, and its keepers cannot send it.
	denied bool
	// taken holds the flags for which Take has returned the ID.
	taken frame.SearchFlags
	// held and stance are this member's own, as of its last check. The next is due at checkAt.
	stance  frame.Stance
	held    bool
	checkAt mono.Time
	// since is when the member joined the search, and until when it leaves it.
	since, until mono.Time
	// lead is the nearest other holder as this member tells of it, or nil. Via is the neighbour on the way, until that
	// goes or takes its word back.
	lead *frame.Claim
	via  *mesh.Peer
	// leadUntil is the search's expiry under which the holder made that claim. The claim is passed on with no later one.
	leadUntil mono.Time
	// next is the way on from via.
	next []link.Contact
	// dials counts the attempts to link to a holder. The next is due at dialAt.
	dials  int
	dialAt mono.Time
	// unclaimedAt is since when the search has run with no word of a holder.
	unclaimedAt mono.Time
	// served is how much of MissingAfter had passed before that.
	served  time.Duration
	reports mesh.Table[report]
}

// Searcher is one member's part in the searches of one channel.
type Searcher struct {
	// Leads is for the caller, who empties it.
	Leads

	out     pace.Sender
	log     Witness
	running []*search
	byID    map[wire.ID]*search
	// roundAt is when it last sent, and due when it does next.
	roundAt, due mono.Time
	// staleUntil is until when frames may be from a freeze, which lasted frozenFor.
	staleUntil mono.Time
	frozenFor  time.Duration
	repeats    flow.Bucket
	budget
}

// NewSearcher returns a Searcher that is in no search.
func NewSearcher(out pace.Sender, log Witness) *Searcher {
	return &Searcher{out: out, log: log, roundAt: mono.LongAgo, due: mono.Never}
}

// join returns the search for id, and adds it if it is new.
func (s *Searcher) join(now mono.Time, id wire.ID) *search {
	if s.byID == nil {
		s.byID = map[wire.ID]*search{}
	}
	if s.byID[id] == nil {
		s.byID[id] = &search{id: id, since: now, unclaimedAt: now}
		s.running = append(s.running, s.byID[id])
	}
	return s.byID[id]
}

// hasRoom reports whether the member may join another's search. Offers have room of their own, since it is when
// most is searched for that they are needed.
func (s *Searcher) hasRoom(id wire.ID, flags frame.SearchFlags, links int) bool {
	room := min(maxJoined, maxReports/max(1, links))
	if s.byID[id] != nil || flags&frame.SearchWanted != 0 && len(s.running) < room {
		return true
	}
	if flags&frame.SearchOffered == 0 {
		return false
	}
	offers := 0
	for _, q := range s.running {
		if q.flags&frame.SearchOffered != 0 {
			offers++
		}
	}
	return offers < room*maxOffers/maxJoined
}

// Wake has the next round run soon, since there is something to send.
func (s *Searcher) Wake(now mono.Time) {
	if len(s.running) > 0 {
		s.due = min(s.due, max(now, s.roundAt.Add(round)))
	}
}

// Begin searches for id until End. The caller bounds how many such searches there are.
func (s *Searcher) Begin(now mono.Time, id wire.ID) {
	if q := s.join(now, id); !q.own {
		q.own, q.spread, q.unclaimedAt, q.served, q.flags = true, false, now, 0, q.flags|frame.SearchWanted
		s.Wake(now)
	}
}

// Shorten counts an earlier wait towards one of the member's own searches, until a holder or a refusal is heard of.
// The search must still cross the channel.
func (s *Searcher) Shorten(now mono.Time, id wire.ID, served time.Duration) {
	if q := s.byID[id]; q != nil && q.lead == nil && !q.refused() && served > q.served {
		q.served = served
		s.Wake(now)
	}
}

// Restart undoes Shorten, and begins the wait anew.
func (s *Searcher) Restart(now mono.Time, id wire.ID) {
	if q := s.byID[id]; q != nil {
		q.unclaimedAt, q.served = now, 0
	}
}

func (s *Searcher) knowsHolder(id wire.ID) bool { return s.byID[id] != nil && s.byID[id].lead != nil }

func (q *search) refused() bool { return q.flags&frame.SearchCrowded != 0 }

// End says that this member no longer needs id. It stays in the search until that expires.
func (s *Searcher) End(id wire.ID) {
	if q := s.byID[id]; q != nil {
		q.own = false
	}
}

// Delivered takes each bundle that enters the log. The searches that it answers hear of that at once.
func (h *History) Delivered(now mono.Time, b *wire.Bundle) {
	s := h.searcher
	if len(s.running) == 0 {
		return
	}
	for _, id := range append([]wire.ID{b.ID}, b.Contents.Messages...) {
		if q := s.byID[id]; q != nil && !q.held && !q.own {
			q.checkAt = 0
			s.check(now, q)
			s.send(now, q, h.member.Peers())
		}
	}
}

// Ask asks one neighbour, once, whether it holds id.
func (s *Searcher) Ask(now mono.Time, to *mesh.Peer, id wire.ID) {
	s.tell(now, to, &search{id: id, flags: frame.SearchWanted, stance: s.log.Stance(id)}, false)
}

// Offer tells every member that this one holds id.
func (s *Searcher) Offer(now mono.Time, id wire.ID, links int) {
	if s.hasRoom(id, frame.SearchOffered, links) {
		q := s.join(now, id)
		q.flags |= frame.SearchOffered
		q.renew(now, frame.MaxSearchLife/3)
		s.Wake(now)
	}
}

// renew gives a search a new life if less than so much is left. Members that all need one ID so renew it once between them.
func (q *search) renew(now mono.Time, left time.Duration) {
	if q.until.Sub(now) < left {
		q.extend(now, now.Add(frame.MaxSearchLife))
	}
}

func (q *search) extend(now, until mono.Time) {
	renewed := until.Sub(max(now, q.until)) > drift
	if renewed && q.refused() {
		q.flags, q.unclaimedAt, q.served = q.flags&^frame.SearchCrowded, now, 0
	}
	switch q.until = max(q.until, until); {
	case q.direct() && now.Sub(q.reports.At(q.via).heardAt) <= drift:
		q.leadUntil = q.until
	case renewed || q.until.Sub(max(now, q.leadUntil)) > drift: // delays add up to a renewal too
		q.dropLead(now)
	}
}

// direct reports whether the member needs the ID, and a neighbour holds it. That neighbour is asked again and again, so
// its claim outlasts renewals while it answers.
func (q *search) direct() bool { return q.own && q.via != nil && q.lead.Hops == 1 }

func (q *search) dropLead(now mono.Time) {
	if q.lead != nil {
		q.lead, q.via, q.unclaimedAt, q.served = nil, nil, now, 0
	}
}

// Take returns the IDs of others' searches that have a flag and that wanted picks, each only once. Remote is as in a Finding.
func (s *Searcher) Take(now mono.Time, flag frame.SearchFlags, wanted func(id wire.ID, flags frame.SearchFlags, remote bool) bool) (ids []wire.ID) {
	for _, q := range s.running {
		if !q.own && q.flags&^q.taken&flag != 0 && wanted(q.id, q.flags, q.remote(now)) {
			q.taken, ids = q.taken|flag, append(ids, q.id)
		}
	}
	return ids
}

// Down forgets a neighbour.
func (s *Searcher) Down(now mono.Time, p *mesh.Peer) {
	for _, q := range s.running {
		q.reports.Reset(p)
		if q.via == p {
			q.via = nil
		}
	}
	s.Wake(now)
}

// Deadline returns when Tick is next due.
func (s *Searcher) Deadline() mono.Time { return s.due }

// Tick runs one round of every search.
func (s *Searcher) Tick(now mono.Time, peers []*mesh.Peer) {
	if s.due > now {
		return
	}
	s.noteFreeze(now)
	s.running = slices.DeleteFunc(s.running, func(q *search) bool {
		expired := !q.own && q.until <= now
		if expired {
			delete(s.byID, q.id)
		}
		return expired
	})
	if len(s.running) == 0 {
		s.running, s.byID, s.due = nil, nil, mono.Never
		return
	}
	s.roundAt, s.due = now, now.Add(checkEvery)
	if jammed(peers) {
		s.RateLimit(now)
	}
	first := -1
	for i, q := range s.running {
		s.check(now, q)
		if q.own {
			s.pursue(now, q, peers)
		}
		if starved := s.send(now, q, peers); starved && first < 0 {
			first = i
		}
	}
	if s.endRound(now, first >= 0) {
		for _, q := range s.running {
			q.flags |= frame.SearchCrowded
		}
	}
	if first >= 0 { // searches take turns
		s.running = slices.Concat(s.running[first:], s.running[:first])
	}
}

// pursue does the part of the member that needs the ID: it dials a holder, and spreads and renews the search.
func (s *Searcher) pursue(now mono.Time, q *search, peers []*mesh.Peer) {
	s.Dials = append(s.Dials, q.approach(now)...)
	if q.dials > 2*directTries && q.via != nil && !q.direct() && q.bygone() {
		s.Offers = append(s.Offers, Offer{q.via, q.id})
	}
	if !q.spread && q.lead == nil && (q.answered(now, q.unclaimedAt, nearby, peers) || s.resumes(q, peers)) {
		q.spread, q.unclaimedAt = true, now
	}
	switch {
	case q.direct():
	case q.lead != nil && q.until <= now:
		q.dropLead(now)
	case q.lead != nil:
		q.renew(now, frame.MaxSearchLife-claimLife)
	case q.spread:
		q.renew(now, frame.MaxSearchLife/3)
	}
	if q.endsAt() > now {
		s.due = min(s.due, q.endsAt(), now.Add(dialEvery))
	}
}

// approach dials a distant holder. If that fails it also tries a relayed link, and the next member on the
// way, which brings it one link nearer.
func (q *search) approach(now mono.Time) (dials []Dial) {
	if q.lead == nil || len(q.next) == 0 || now < q.dialAt {
		return nil
	}
	q.dials++
	q.dialAt = now.Add(dialEvery << min(q.dials/(2*directTries), 5))
	holder := q.next[len(q.next)-1]
	dials = append(dials, Dial{To: holder})
	if q.dials > directTries && q.via != nil {
		dials = append(dials, Dial{holder, q.via})
	}
	if q.dials > directTries && len(q.next) > 1 {
		dials = append(dials, Dial{To: q.next[0]})
	}
	return dials
}
