package aclsync

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/acl/policy"
)

const (
	// maxNeeds is one for each message that a channel can park.
	maxNeeds = 30_000
	// needTries is how many neighbours are asked before a need is dropped, over 20 s or more.
	needTries = 14
)

// need is a pass that a message waits for or, if it has a Post, a Redact that would explain why it came erased.
type need struct {
	policy.Header
	// from is the neighbour to ask first, or nil.
	from  *mesh.Peer
	pull  *pull
	due   mono.Time
	tries int
}

// NeedPass has a seat's pass fetched, even a void one. From may be nil.
func (e *Exchange) NeedPass(now mono.Time, seat policy.Seat, from *mesh.Peer) {
	e.addNeed(now, policy.Header{Seat: seat}, from)
}

func (e *Exchange) addNeed(now mono.Time, h policy.Header, from *mesh.Peer) {
	if e.needed[h] == nil && len(e.needs) < maxNeeds {
		n := &need{Header: h, from: from, due: now}
		e.needed[h], e.needs, e.due = n, append(e.needs, n), now
		if h.Post != (wire.PostID{}) { // a void Redact may do
			clear(e.refused)
		}
	}
}

func (e *Exchange) met(n *need) bool {
	if n.Post == (wire.PostID{}) {
		return e.State.HasPass(n.Seat)
	}
	return e.State.Excuses(n.Header)
}

func (n *need) scope() frame.Scope {
	if n.Post == (wire.PostID{}) {
		return frame.Scope{Kind: frame.ScopeCredentials, About: n.Author}
	}
	scope := frame.Scope{Kind: frame.ScopeRedactions}
	copy(scope.About[:], n.Post[:])
	return scope
}

// answersNeed reports whether a record is what a scope was listed for, or an invite that such a record may rest on.
func (e *Exchange) answersNeed(scope frame.Scope, r *record.Record) bool {
	grant := r.ID
	switch r.Kind {
	case record.Redact:
		return scope.Kind == frame.ScopeRedactions && r.Lists(record.ID(scope.About[:]))
	case record.Join:
		grant = r.Under
	}
	return (r.Kind == record.Invite || r.Subject == scope.About) && r.Kind != record.Lower &&
		e.needed[policy.Header{Seat: policy.Seat{Author: scope.About, Under: grant.Ref()}}] != nil
}

func (e *Exchange) tickNeeds(now mono.Time) {
	var unfounded []policy.Seat
	e.needs = slices.DeleteFunc(e.needs, func(n *need) bool {
		if n.pull != nil && n.pull.ended {
			n.pull, n.due = nil, now.Add(retryPause(n.pull.from, n.tries-1))
		}
		switch {
		case n.pull != nil || len(e.pulls) >= maxPulls:
			return false
		case e.met(n) || n.Post != (wire.PostID{}) && n.tries > 0:
		case n.tries == needTries:
			unfounded = append(unfounded, n.Seat)
		default:
			e.pursue(now, n)
			return false
		}
		delete(e.needed, n.Header)
		return true
	})
	for _, seat := range unfounded {
		if e.unfounded == nil || len(e.unfounded) == maxNeeds {
			e.unfounded = map[policy.Seat]bool{}
		}
		e.unfounded[seat] = true
		e.Member.Unfounded(seat)
	}
}

func (e *Exchange) pursue(now mono.Time, n *need) {
	if len(e.admitted) == 0 || !e.reached(now, n.due) {
		return
	}
	// Whoever sent the message has its pass or is getting it, so every other try goes there.
	from := n.from
	if n.tries%2 == 1 || !slices.Contains(e.admitted, from) {
		from = e.admitted[e.Rand.IntN(len(e.admitted))]
	}
	n.pull, n.tries = e.list(e.begin(now, from, forNeed), n.scope()), n.tries+1
}
