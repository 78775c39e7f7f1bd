// Package aclsync brings the records of an owned channel to every member, and decides which links may carry anything else.
// Every member and keeper of such a channel runs it.
//
// A member only ever pulls. It names new records to its neighbours in a tally, whose digests also show when two members
// differ for any other reason. They then compare ranges of IDs, tier by tier. What a message or a link needs at once
// is asked for by key.
package aclsync

import (
	"math/rand/v2"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// Member is what an Exchange asks of its channel.
type Member interface {
	// Take adds a record to the state if it is good, and reports whether it has. A void one is taken only if needed.
	Take(r *record.Record, needed bool) bool
	// Changing reports whether records that it has taken, other than joins, have yet to reach the disk.
	Changing() bool
	// Principal returns the key whose role counts for a node: its own, or for a keeper its fleet's.
	Principal(node wire.Key) wire.Key
	// Links reports whether a link to a node may carry messages, given whether both ends have a role.
	Links(node wire.Key, roles bool) bool
	// Admit opens a link to the rest of the protocol, with the packets that have waited for that. Expel undoes it.
	Admit(p *mesh.Peer, packets [][]byte)
	Expel(p *mesh.Peer)
	// Shun says that a neighbour has no role, whatever credentials it has shown.
	Shun(p *mesh.Peer)
	// Unfounded says that no neighbour has a pass for a seat.
	Unfounded(seat policy.Seat)
}

// Config is what an Exchange works with.
type Config struct {
	Channel        wire.ChannelID
	Self, OwnerKey wire.Key
	State          *policy.State
	Codec          wire.Codec
	Rand           *rand.Rand
	Out            pace.Sender
	Member         Member
	// Awaited holds the void Redacts for whose posts an earlier run has awaited whole copies. StoreAwaited replaces them for the next run.
	Awaited      []record.ID
	StoreAwaited func([]record.ID)
}

// Exchange is one member's part in that.
type Exchange struct {
	Config
	// peers holds all links, and admitted those on which both ends have a role, oldest first.
	peers, admitted []*mesh.Peer
	links           mesh.Table[link]
	pulls           []*pull
	needs           []*need
	needed          map[policy.Header]*need
	// unfounded holds the seats whose passes have been asked for in vain.
	unfounded map[policy.Seat]bool
	// lapsed holds when each post first came erased on account of a void Redact.
	lapsed map[wire.PostID]mono.Time
	// firstLapsed holds the first of those Redacts, up to maxAwaited.
	firstLapsed []record.ID
	// refused holds the long records that answers have brought in vain.
	refused map[record.ID]bool
	// pending holds the parts of long Lowers whose other parts have yet to come.
	pending []*record.Record
	tag     uint64
	// digests holds those of the tiers, or 0 where one has yet to be worked out.
	digests [record.Tiers]uint64
	// joinsAt is when the joins may next be compared.
	joinsAt, due mono.Time
	pressing     bool
}

// New returns an exchange with no links.
func New(config Config) *Exchange {
	return &Exchange{Config: config, needed: map[policy.Header]*need{}, refused: map[record.ID]bool{}, due: mono.Never}
}

// Admitted returns the links on which both ends have a role. The slice is valid until the next Admit or Expel.
func (e *Exchange) Admitted() []*mesh.Peer { return e.admitted }

// Admits reports whether p is among those.
func (e *Exchange) Admits(p *mesh.Peer) bool { return e.links.At(p).admitted }

func (e *Exchange) hasRole(node wire.Key) bool { return e.State.Admits(e.Member.Principal(node)) }

// Review follows a change in what Principal returns.
func (e *Exchange) Review(now mono.Time) {
	for _, p := range e.peers {
		e.review(now, p)
	}
}

// Up takes a new link.
func (e *Exchange) Up(now mono.Time, p *mesh.Peer) {
	e.peers = append(e.peers, p)
	*e.links.At(p) = link{tellAt: mono.Never, changed: 1}
	e.tell(p, now)
	if e.review(now, p); !e.State.Knows(e.Member.Principal(p.Key)) {
		e.list(e.begin(now, p, forGreeting), frame.Scope{Kind: frame.ScopeCredentials, About: p.Key})
	}
}

// Down forgets a link, and reports whether it was admitted.
func (e *Exchange) Down(now mono.Time, p *mesh.Peer) bool {
	same := func(other *mesh.Peer) bool { return other == p }
	admitted := e.Admits(p)
	e.peers, e.admitted = slices.DeleteFunc(e.peers, same), slices.DeleteFunc(e.admitted, same)
	e.pulls = slices.DeleteFunc(e.pulls, func(j *pull) bool {
		j.ended = j.ended || j.from == p
		return j.ended
	})
	e.links.Reset(p)
	e.due = now
	return admitted
}

// Receive handles the body of a frame, and reports whether its kind is one of the exchange's.
func (e *Exchange) Receive(now mono.Time, from *mesh.Peer, kind frame.Kind, body []byte) bool {
	r := wire.NewReader(body)
	switch kind {
	case frame.KindTally:
		if f := frame.ReadTally(&r); r.Err() == nil {
			e.receiveTally(now, from, &f)
		}
	case frame.KindAskRange:
		if f := frame.ReadAskRange(&r); r.Err() == nil {
			e.serveRange(now, from, f)
		}
	case frame.KindListing:
		if f := frame.ReadListing(&r); r.Err() == nil {
			e.receiveListing(now, from, f)
		}
	case frame.KindAskParts:
		if f := frame.ReadAskParts(&r); r.Err() == nil {
			e.serveParts(now, from, f)
		}
	case frame.KindPart:
		if f := frame.ReadPart(&r); r.Err() == nil {
			e.receivePart(now, from, f)
		}
	default:
		return false
	}
	return true
}

// Deadline returns when Tick is next due.
func (e *Exchange) Deadline() mono.Time { return e.due }

// Tick does what is due.
func (e *Exchange) Tick(now mono.Time) {
	for e.due <= now {
		e.due = mono.Never
		for _, j := range e.pulls {
			e.advance(now, j)
		}
		e.pulls = slices.DeleteFunc(e.pulls, func(j *pull) bool { return j.ended })
		e.tickNeeds(now)
		for _, p := range e.peers {
			e.tickLink(now, p)
		}
	}
}

// reached reports whether at has come, and otherwise asks for a tick then.
func (e *Exchange) reached(now, at mono.Time) bool {
	if now < at {
		e.due = min(e.due, at)
	}
	return now >= at
}
