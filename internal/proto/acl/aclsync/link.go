package aclsync

import (
	"bytes"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

const (
	// leastRetry and rarestRetry bound the pause before an unanswered frame is sent again.
	leastRetry, rarestRetry = 100 * time.Millisecond, 30 * time.Second
	// A join is named to joinFanout neighbours within joinGather, which reaches 98% of a channel. The others get
	// a tally within joinQuiet. Naming each on every link would cost more than the stream while a crowd joins.
	joinFanout            = 4
	joinGather, joinQuiet = 50 * time.Millisecond, 5 * time.Second
	// joinsPause spaces the comparisons of joins, since they always differ while members keep coming.
	joinsPause = time.Second
	// maxWaiting is how many packets of a link wait for its credentials.
	maxWaiting = 8
)

// link is what an exchange knows of one neighbour.
type link struct {
	admitted, shunned bool
	waiting           [][]byte
	allowance         flow.Bucket

	// serial is that of the last tally sent, and echoed the last that the neighbour has had. Tallies are repeated until that
	// is owed. Synced waits until it is asked.
	serial, echoed, owed, asked uint64
	tellAt                      mono.Time
	tries                       int
	news                        []record.ID
	// changed is the serial of the first tally with the present digests of all but the joins. Pressed counts those since that only asked.
	changed uint64
	pressed int

	// theirs is the neighbour's last tally, and compared holds its digests as of the last pull of each tier that ended well.
	theirs    frame.Tally
	compared  [record.Tiers]uint64
	compareAt mono.Time
	// offeredPart is true if the last such pull has left a part pending that the neighbour holds.
	offeredPart bool
	// greeted holds its digests as of the last time that credentials were asked for.
	greeted [record.OfJoins]uint64
}

func retryPause(p *mesh.Peer, tries int) time.Duration {
	return backoff.Doubled(max(p.Timeout(), leastRetry), tries/2, rarestRetry)
}

// review opens or closes a link to the rest of the protocol.
func (e *Exchange) review(now mono.Time, p *mesh.Peer) {
	l, admitted := e.links.At(p), e.Member.Links(p.Key, e.hasRole(p.Key) && e.hasRole(e.Self))
	if l.admitted == admitted {
		return
	}
	l.admitted, l.shunned = admitted, false
	e.tell(p, now)
	if admitted {
		packets := l.waiting
		e.admitted, l.waiting = append(e.admitted, p), nil
		e.Member.Admit(p, packets)
		return
	}
	e.admitted = slices.DeleteFunc(e.admitted, func(other *mesh.Peer) bool { return other == p })
	e.Member.Expel(p)
	e.shun(p)
}

func (e *Exchange) shun(p *mesh.Peer) {
	if l := e.links.At(p); !l.shunned && !l.admitted && !e.hasRole(p.Key) {
		l.shunned, l.waiting = true, nil
		e.Member.Shun(p)
	}
}

// Hold keeps the frames of a link that is not admitted, in case it soon is.
func (e *Exchange) Hold(p *mesh.Peer, frames []byte) {
	if l := e.links.At(p); !l.shunned && len(l.waiting) < maxWaiting && e.hasRole(e.Self) {
		l.waiting = append(l.waiting, bytes.Clone(frames))
	}
}

// Added tells the neighbours of records that the state has gained.
func (e *Exchange) Added(now mono.Time, records []*record.Record) { e.added(now, records, joinFanout) }

// added names each join to that many.
func (e *Exchange) added(now mono.Time, records []*record.Record, fanout int) {
	e.digests[record.OfJoins] = 0
	for _, r := range records {
		if r.Kind == record.Join {
			for i, first := 0, e.Rand.IntN(mesh.MaxPeers); i < min(fanout, len(e.admitted)); i++ {
				e.announce(e.admitted[(first+i)%len(e.admitted)], r.ID, now.Add(joinGather))
			}
			continue
		}
		if clear(e.digests[:]); r.Tier() == record.OfOwner {
			clear(e.refused)
		}
		for _, p := range e.peers {
			e.announce(p, r.ID, now)
			l := e.links.At(p)
			l.changed, l.pressed = l.owed, 0
			clear(l.compared[r.Tier()+1:]) // what was refused there may stand now
		}
	}
	for _, p := range e.peers {
		if e.review(now, p); e.Admits(p) {
			e.tell(p, now.Add(joinQuiet))
		}
	}
}

func (e *Exchange) announce(p *mesh.Peer, id record.ID, at mono.Time) {
	if l := e.links.At(p); l.admitted && len(l.news) < frame.MaxRecordIDs {
		l.news = append(l.news, id)
	}
	e.tell(p, at)
}

// tell has a tally sent by a time, and repeated until it is echoed.
func (e *Exchange) tell(p *mesh.Peer, by mono.Time) {
	l := e.links.At(p)
	l.owed, l.tellAt, e.due = l.serial+1, min(l.tellAt, by), min(e.due, by)
}

func (e *Exchange) receiveTally(now mono.Time, from *mesh.Peer, t *frame.Tally) {
	l := e.links.At(from)
	if t.Serial <= l.theirs.Serial || !e.allows(now, from) {
		return
	}
	if t.Admits != l.theirs.Admits { // it may show more now
		clear(l.greeted[:])
	}
	if t.Digests != l.theirs.Digests {
		l.pressed = 0
	}
	l.theirs, l.echoed, l.tries, e.due = *t, t.Echo, 0, now
	if l.theirs.News = nil; t.Asks {
		l.tellAt = now
	} else if l.echoed >= l.owed {
		l.tellAt = mono.Never
	}
	news := slices.DeleteFunc(t.News, e.has)
	if len(news) == 0 || !l.admitted {
		return
	}
	if now >= l.compareAt { // the news may well be all the difference
		l.compareAt = now.Add(retryPause(from, 0))
	}
	if news = slices.DeleteFunc(news, e.pulling); len(news) > 0 && len(e.pulls) < maxPulls {
		e.begin(now, from, forNews).want(e, news)
	}
}

func (e *Exchange) tickLink(now mono.Time, p *mesh.Peer) {
	l := e.links.At(p)
	if e.reached(now, l.tellAt) {
		l.serial++
		t := frame.Tally{Serial: l.serial, Echo: l.theirs.Serial, Asks: l.echoed < l.owed, Admits: l.admitted, News: l.news, Intake: e.intake(l)}
		t.Joins = uint64(len(e.State.Standing(record.OfJoins)))
		for tier := range record.Tiers {
			t.Digests[tier] = e.digest(tier)
		}
		e.send(now, p, pace.Control, t.Append(nil))
		if l.news, l.tellAt = nil, mono.Never; t.Asks {
			l.tellAt, l.tries = now.Add(retryPause(p, l.tries)), l.tries+1
			e.due = min(e.due, l.tellAt)
		}
	}
	switch e.press(now, p); {
	case l.theirs.Serial == 0:
	case l.admitted && l.theirs.Admits:
		e.compare(now, p)
	case l.greeted != [record.OfJoins]uint64(l.theirs.Digests[:]) && e.reached(now, l.compareAt):
		e.greet(now, p)
	}
}

// differs returns the first tier in which a neighbour may have records that this member lacks, or record.Tiers.
func (e *Exchange) differs(l *link) (tier record.Tier) {
	for tier < record.Tiers && (l.theirs.Digests[tier] == l.compared[tier] || e.matches(&l.theirs, tier)) {
		l.compared[tier] = l.theirs.Digests[tier]
		tier++
	}
	return tier
}

func (e *Exchange) matches(t *frame.Tally, tier record.Tier) bool {
	return (tier != record.OfJoins || t.Joins == uint64(e.State.Joins())) && t.Digests[tier] == e.digest(tier)
}

// compare pulls a tier from one neighbour at a time, for as long as that brings records.
func (e *Exchange) compare(now mono.Time, p *mesh.Peer) {
	l := e.links.At(p)
	tier := e.differs(l)
	if tier == record.Tiers || !e.reached(now, l.compareAt) || tier == record.OfJoins && !e.reached(now, e.joinsAt) {
		return
	}
	scope := frame.Scope{Kind: frame.ScopeKind(tier)}
	if !slices.ContainsFunc(e.pulls, func(j *pull) bool {
		return j.purpose == forComparing && j.scope == scope && (j.from == p || !e.reached(now, j.fruitAt.Add(fruitless)))
	}) {
		e.list(e.begin(now, p, forComparing), scope).digest = l.theirs.Digests[tier]
	}
}

// greet asks for all that can change either end's mind about a link that is not admitted. Otherwise a wrongful ban
// could outlive its reversal.
func (e *Exchange) greet(now mono.Time, p *mesh.Peer) {
	if slices.ContainsFunc(e.pulls, func(j *pull) bool { return j.purpose == forGreeting && j.from == p }) {
		return
	}
	l := e.links.At(p)
	l.greeted = [record.OfJoins]uint64(l.theirs.Digests[:])
	if e.differs(l) == record.OfOwner {
		e.list(e.begin(now, p, forGreeting), frame.Scope{Kind: frame.ScopeKind(record.OfOwner)})
	}
	keys := []wire.Key{p.Key}
	if e.differs(l) < record.OfJoins {
		keys = append(append(keys, e.Self), e.State.Sponsors(e.Self)...)
	}
	for _, key := range keys {
		e.list(e.begin(now, p, forGreeting), frame.Scope{Kind: frame.ScopeCredentials, About: key})
	}
}

// Ask makes Synced wait for a fresh tally from each neighbour.
func (e *Exchange) Ask(now mono.Time) {
	for _, p := range e.admitted {
		e.tell(p, now)
		e.links.At(p).asked = e.links.At(p).owed
	}
}

// Synced reports whether the member has all the standing records, of the tiers before upTo, that its neighbours are known to have.
func (e *Exchange) Synced(upTo record.Tier) (heard bool) {
	for _, p := range e.admitted {
		switch l := e.links.At(p); {
		case !l.theirs.Admits || p.Doubted && l.echoed < l.asked:
		case l.echoed < l.asked || e.differs(l) < upTo:
			return false
		default:
			heard = true
		}
	}
	return heard
}

// Compares reports whether Synced covers a neighbour that passes a test.
func (e *Exchange) Compares(test func(wire.Key) bool) bool {
	return slices.ContainsFunc(e.admitted, func(p *mesh.Peer) bool {
		l := e.links.At(p)
		return l.theirs.Admits && l.echoed >= l.asked && test(p.Key)
	})
}
