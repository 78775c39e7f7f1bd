package rpc

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// DepositChainCall is DepositCall for bundles of which each follows the one before. The receipt is for the last.
func DepositChainCall(link wire.Secret, self wire.Key, to fleet.Keeper, chain []*wire.Bundle, done func(had bool)) *session.Call {
	fields := slip{id: chain[len(chain)-1].ID}.append(chain)
	return newCall(link, self, to, kindDeposit, fields, func(_ mono.Time, _ standing, rest *wire.Reader) { done(readReceipt(rest, nil).had) })
}

// FetchCall is a fetch with any fields, so that a load generator can also ask an earlier release for its pages. Done gets nil after a refusal.
func FetchCall(link wire.Secret, self wire.Key, to fleet.Keeper, fields []byte, done func(answer []byte)) *session.Call {
	return newCall(link, self, to, kindFetch, fields, func(_ mono.Time, _ standing, rest *wire.Reader) { done(rest.Bytes(rest.Len())) })
}

// WakeCall is LookCall for a phone that has some heads. If known is false, the keeper has others, and must be asked again with none.
func WakeCall(link wire.Secret, self wire.Key, to fleet.Keeper, has []wire.ID, done func(view fleet.View, heads []wire.ID, known bool, refusal fleet.Refusal)) *session.Call {
	own := hintAt(has)
	call := newCall(link, self, to, kindLook, own.appendHint(nil), func(_ mono.Time, s standing, rest *wire.Reader) {
		heads, known := own.read(rest)
		done(s.view, heads, known, s.refusal)
	})
	call.Urgent, call.Early = true, call.Early+own.room() // as a wake's is
	return call
}
