package session

import (
	"bytes"

	"kestrel.example/skein/internal/base/mono"
)

// A server says nothing to a packet of a session that it does not have, as after a restart, or when the packet reaches another front
// than the hello did. To the caller that looks like overload, for which it may wait many seconds. So it repeats the session's hello:
//
//   - A server that has the session drops it, or repeats its welcome. That costs no handshake.
//   - Any other takes it for a new session. Its welcome differs from the first, and so shows that the old session is gone.
//
// Nothing proves that second welcome. But only somebody who sees the session's packets can forge it, and only while the server is silent.

// opening is the handshake with which a session began.
type opening struct {
	hello []byte
	reply [replySize]byte
}

// flush sends what is due in the session, and returns when more will be. The hello goes along with each probe of a long silence.
func (c *caller) flush(now mono.Time) mono.Time {
	s, probes := c.stream, c.stream.probes
	due := s.flush(now)
	if s.probes > probes && now >= s.suspectAt() {
		c.endpoint.config.Send(c.server.Addr, c.opening.hello)
	}
	return due
}

// isForgotten reports whether the reply in a welcome shows that the server no longer has the session.
func (c *caller) isForgotten(now mono.Time, reply []byte) bool {
	return now >= c.stream.suspectAt() && !bytes.Equal(reply, c.opening.reply[:])
}
