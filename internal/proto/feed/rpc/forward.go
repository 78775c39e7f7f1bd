package rpc

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// ForwardCall returns a deposit by which a keeper passes its clients' messages to the sibling that packs. The answer is
// ignored: the keeper sees in its log whether they get packed.
func ForwardCall(link wire.Secret, self wire.Key, to fleet.Keeper, messages []*wire.Bundle) *session.Call {
	request := slip{id: messages[len(messages)-1].ID, explicit: true}
	return newCall(link, self, to, kindDeposit, request.append(messages), func(mono.Time, standing, *wire.Reader) {})
}

// GoesToOne reports whether a deposit is so long that its client has sent it to only one keeper.
func GoesToOne(messages []*wire.Bundle) bool {
	bytes := 0
	for _, b := range messages {
		bytes += len(b.Raw)
	}
	return bytes > shortDeposit
}
