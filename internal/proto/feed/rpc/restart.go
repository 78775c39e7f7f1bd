package rpc

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/net/session"
)

// Restart begins all calls again, for a node whose tunnel has just opened. None of the earlier ones has reached a keeper, so
// the time that they have waited says nothing of the keepers. The new look is made at once, and so shares the first packet.
func (v *Client) Restart(now mono.Time) {
	v.hangUp(now)
	v.pressing = true
	v.want(now)
}

// MetSilence reports whether too few keepers have answered at some time during the oldest look.
func (v *Client) MetSilence() bool {
	return len(v.rounds) > 0 && v.rounds[0].wasSilent && v.rounds[0].refusal() == 0
}

// AskAgain begins all calls again, in their turn, for a node whose line may have been down. It forgets that the keepers were silent.
func (v *Client) AskAgain(now mono.Time) {
	v.noteThin(func(t *folder.Thin) { t.Unserved = false })
	v.hangUp(now)
	v.Gate.forgetSilence(now)
	for _, keeper := range v.keepers {
		v.Sessions.Retry(now, session.Server(keeper))
	}
}
