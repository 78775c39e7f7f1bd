package session

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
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

// Undelivered returns for how long a request has been on its way, or 0 if the server has it. It may be called on nil.
func (call *Call) Undelivered(now mono.Time) time.Duration {
	if call == nil || call.caller == nil {
		return 0
	}
	s, isOwn := call.caller.stream, func(m outgoing) bool { return m.call == call.number }
	if s == nil || call.number >= call.caller.unsent || slices.ContainsFunc(s.queue, isOwn) {
		return now.Sub(call.madeAt)
	}
	call.cutBefore = cmp.Or(call.cutBefore, s.numbered)
	if len(s.flight) > 0 && s.flight[0].number < call.cutBefore {
		return now.Sub(call.madeAt)
	}
	return 0
}

// Trip returns the round trip of the session in which a call waits, or 0 if there is none. It may be called on nil.
func (call *Call) Trip() time.Duration {
	if call == nil || call.caller == nil || call.caller.stream == nil {
		return 0
	}
	return call.caller.stream.trip
}
