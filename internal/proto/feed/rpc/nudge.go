package rpc

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// A member that stays awake makes no more looks, and its only links may be to its keepers. What they cannot take then never reaches
// it, and what it holds never reaches others. So a keeper asks its neighbours to look when it has had to refuse a deposit, or a
// client wishes for a loan. Only the answer to a look tells a member of loans, so one that watches a keeper looks too.

// nudgeEvery is the least time between two such requests of one keeper, and between two looks for their sake.
const nudgeEvery = 30 * time.Second

// Nudges spaces them out, at either end.
type Nudges struct{ nextAt mono.Time }

func (n *Nudges) due(now mono.Time) bool {
	if now < n.nextAt {
		return false
	}
	n.nextAt = now.Add(nudgeEvery)
	return true
}

// Send is the keeper's side.
func (n *Nudges) Send(now mono.Time, out pace.Sender, peers []*mesh.Peer) {
	if !n.due(now) {
		return
	}
	for _, p := range peers {
		out.Send(now, p, pace.Terms{Life: time.Second}, frame.AppendSized(nil, frame.KindNudge, nil))
	}
}

// Receive takes a neighbour's sized frame. The client and the neighbour may be nil.
func (n *Nudges) Receive(now mono.Time, from *mesh.Peer, kind frame.Kind, v *Client) {
	if kind == frame.KindNudge && v != nil && from != nil && v.list.Index(from.Key) >= 0 && len(v.rounds) == 0 && n.due(now) {
		v.want(now)
		v.Touch()
	}
}
