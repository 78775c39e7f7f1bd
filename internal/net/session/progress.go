package session

import (
	"slices"
	"time"
)

// Uploading reports whether a long request may still be on its way to the server. The calls of a session share its segments,
// so that is true for as long as any long one is.
func (call *Call) Uploading() bool {
	if call.caller == nil {
		return false
	}
	s := call.caller.stream
	return s == nil || s.queued > 0 || slices.ContainsFunc(s.flight, func(seg *segment) bool { return !seg.small() })
}

// Trip returns the round trip of the session in which a call waits, or 0 if there is none. It may be called on nil.
func (call *Call) Trip() time.Duration {
	if call == nil || call.caller == nil || call.caller.stream == nil {
		return 0
	}
	return call.caller.stream.trip
}
