package aclsync

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/acl/policy"
)

const (
	// A message that only a void Redact names is refused without its text for lapsedWait, so that a whole copy can come.
	lapsedWait = 5 * time.Second
	// maxLapsed bounds the posts that are waited for in that way.
	maxLapsed = 1 << 16
	// maxAwaited bounds the Redacts that a run stores, so that the next does not wait for their posts anew. It covers a whole bundle.
	maxAwaited = wire.MaxMessages
)

// Accepts asks for the credentials that a bundle needs, and reports whether it may be parked. One that lacks a text for no known reason
// must be dropped, or it would keep a whole copy out. From is nil if the sender has no link.
func (e *Exchange) Accepts(now mono.Time, b *wire.Bundle, from *mesh.Peer) bool {
	accepted := true
	for i := range b.Messages {
		m := &b.Messages[i]
		h := policy.HeaderOf(m)
		passed := e.State.HasPass(h.Seat)
		if !passed {
			e.NeedPass(now, h.Seat, from)
		}
		switch {
		case !passed && e.unfounded[h.Seat]: // or members would hand each other parked copies, and never find it missing
			accepted = false
		case !m.Erased():
		case !passed: // only the pass shows whether the author outranks a Redact
			accepted = false
		case e.State.Redacted(h):
		case !e.State.Excuses(h):
			e.addNeed(now, h, from)
			accepted = false
		default:
			accepted = e.waited(now, h.Post, e.State.Excuse(h).ID) && accepted
		}
	}
	return accepted
}

func (e *Exchange) waited(now mono.Time, post wire.PostID, redact record.ID) bool {
	since, waiting := e.lapsed[post]
	if waiting {
		return now.Sub(since) >= lapsedWait
	}
	if slices.Contains(e.Awaited, redact) {
		return true
	}
	if len(e.firstLapsed) < maxAwaited && !slices.Contains(e.firstLapsed, redact) {
		e.firstLapsed = append(e.firstLapsed, redact)
		e.StoreAwaited(slices.Concat(e.Awaited[max(0, len(e.Awaited)-maxAwaited):], e.firstLapsed))
	}
	if e.lapsed == nil || len(e.lapsed) == maxLapsed {
		e.lapsed = map[wire.PostID]mono.Time{}
	}
	e.lapsed[post] = now
	return false
}
