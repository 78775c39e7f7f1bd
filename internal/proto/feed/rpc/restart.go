package rpc

import "kestrel.example/skein/internal/base/mono"

// Restart begins all calls again, for a node whose tunnel has just opened. None of the earlier ones has reached a keeper, so
// the time that they have waited says nothing of the keepers. The new look is made at once, and so shares the first packet.
func (v *Client) Restart(now mono.Time) {
	v.hangUp(now)
	v.pressing = true
	v.want(now)
}
