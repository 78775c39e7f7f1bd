package session

import (
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// An app that was ended a moment ago is still sent packets for its old sessions and links. On a thin line the welcomes of its next run
// wait behind those. Further hellos would only lengthen that queue, and the server would pass for dead although its packets are arriving.

// strayPatience is for how long after a hello was made such packets explain why it has no answer.
const strayPatience = 2 * time.Second

// NoteSender takes the source of any packet that the node receives, whatever it is for.
func (e *Endpoint) NoteSender(now mono.Time, from netip.AddrPort) {
	if now.Sub(e.helloMadeAt) >= strayPatience || e.serves() {
		return
	}
	for server, c := range e.callers {
		if c.stream == nil && server.Addr == from {
			c.dial.strayAt = now
		}
	}
}

// waitsBehindStrays reports whether other packets have come from the server since the last hello was sent.
func (d *dial) waitsBehindStrays(now mono.Time) bool {
	return d.tries > 0 && !d.understood && d.strayAt > d.sentAt && now.Sub(d.madeAt) < strayPatience
}
