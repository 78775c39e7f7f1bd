package aclsync

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// strangerLimit is how many answers a second a link gets that is not admitted. The burst holds the largest record.
var strangerLimit = flow.Limit{Rate: 4, Burst: 1200}

func (e *Exchange) allows(now mono.Time, p *mesh.Peer) bool {
	return e.Admits(p) || e.links.At(p).allowance.Take(now, strangerLimit, 1)
}

// smallFrame holds a listing of credentials with its join, but no request for many parts of a long record.
const smallFrame = 350

// send sends a small frame twice while the whole link waits for its credentials.
func (e *Exchange) send(now mono.Time, to *mesh.Peer, class pace.Class, data []byte) {
	e.Out.Send(now, to, pace.Terms{Class: class, Life: time.Second}, data)
	if l := e.links.At(to); !l.shunned && (!l.admitted || !l.theirs.Admits) && len(data) <= smallFrame {
		e.Out.Send(now, to, pace.Terms{Class: class, Life: time.Second, Apart: true}, data)
	}
}

// digestOf is never 0. A sum or an XOR would let a moderator choose records that hide another from the comparison.
func digestOf(ids []record.ID) uint64 {
	hash := sha256.New()
	for i := range ids {
		hash.Write(ids[i][:])
	}
	return binary.BigEndian.Uint64(hash.Sum(nil)) | 1
}

func (e *Exchange) digest(tier record.Tier) uint64 {
	if e.digests[tier] == 0 {
		e.digests[tier] = digestOf(e.State.Standing(tier))
	}
	return e.digests[tier]
}

// inScope returns the IDs of a scope's records, in ascending order.
func (e *Exchange) inScope(scope frame.Scope) []record.ID {
	switch scope.Kind {
	case frame.ScopeCredentials:
		return record.IDsOf(e.State.Credentials(e.Member.Principal(scope.About)))
	case frame.ScopeRedactions:
		return record.IDsOf(e.State.Redactions(wire.PostID(scope.About[:])))
	}
	return e.State.Standing(record.Tier(scope.Kind))
}

// inRange returns those of some ascending IDs that begin with depth hex digits that make prefix.
func inRange(ids []record.ID, depth int, prefix uint64) []record.ID {
	compare := func(id record.ID, prefix uint64) int {
		return cmp.Compare(binary.BigEndian.Uint64(id[:])>>(64-4*depth), prefix)
	}
	from, _ := slices.BinarySearchFunc(ids, prefix, compare)
	count, _ := slices.BinarySearchFunc(ids[from:], prefix+1, compare)
	return ids[from : from+count]
}

// shows reports whether a neighbour may list a scope. One that is admitted with no role is a sibling in a fleet that has none, and
// needs the passes of the messages that it copies.
func (e *Exchange) shows(p *mesh.Peer, scope frame.Scope) bool {
	about := scope.About
	return e.hasRole(p.Key) || e.Admits(p) || scope.Kind == frame.ScopeKind(record.OfOwner) ||
		scope.Kind == frame.ScopeCredentials && (about == p.Key || about == e.Self || e.State.IsInvite(about))
}

func (e *Exchange) serveRange(now mono.Time, to *mesh.Peer, ask frame.AskRange) {
	var ids []record.ID
	switch {
	case !e.allows(now, to):
		return
	case e.shows(to, ask.Scope):
		ids = inRange(e.inScope(ask.Scope), ask.Depth, ask.Prefix)
	case ask.Scope.Kind != frame.ScopeCredentials: // an empty answer would pass for a comparison
		return
	}
	answer := frame.Listing{Tag: ask.Tag}
	if len(ids) > frame.MaxRecordIDs && ask.Depth < frame.MaxDepth {
		for digit := range uint64(frame.Subranges) {
			answer.Digests = append(answer.Digests, digestOf(inRange(ids, ask.Depth+1, ask.Prefix<<4|digit)))
		}
		ids = nil
	}
	answer.IDs = ids[:min(len(ids), frame.MaxRecordIDs)]
	data := answer.Append(nil)
	// Of a key's credentials the asker usually lacks just the join, so that saves a round trip.
	for i := 0; i < len(ids) && ask.Scope.Kind == frame.ScopeCredentials; i++ {
		if r := e.State.Record(ids[i]); r.Kind == record.Join && r.Subject == ask.Scope.About {
			data = partOf(r, 0).Append(data)
			break
		}
	}
	e.send(now, to, pace.Answer, data)
}

func partOf(r *record.Record, index int) frame.Part {
	data := r.Raw[index*frame.PartLen:]
	return frame.Part{PartName: frame.PartName{ID: r.ID, Index: index}, Size: len(r.Raw), Data: data[:min(len(data), frame.PartLen)]}
}

// fewParts is up to how many parts a request is taken to be urgent.
const fewParts = 8

func (e *Exchange) serveParts(now mono.Time, to *mesh.Peer, names frame.AskParts) {
	for _, name := range names {
		r := e.State.Record(name.ID)
		if r == nil || name.Index*frame.PartLen >= len(r.Raw) || !e.allows(now, to) {
			continue
		}
		class := pace.Answer
		if r.Kind == record.Join && len(names) > fewParts {
			class = pace.History
		}
		e.send(now, to, class, partOf(r, name.Index).Append(nil))
	}
}
