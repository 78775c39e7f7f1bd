package session

import (
	"fmt"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// Describe says, for an operator, what waits in the sessions between this keeper and another. The wording may change.
func (e *Endpoint) Describe(now mono.Time, other Server) string {
	text := "no calls"
	c := e.callers[other]
	if c != nil && len(c.calls) > 0 {
		text = fmt.Sprintf("%d calls", len(c.calls))
		for _, call := range c.calls[:min(len(c.calls), 4)] {
			text += fmt.Sprintf(", %x of %d bytes for %v", call.Request[:min(len(call.Request), 1)], len(call.Request), now.Sub(call.madeAt).Round(time.Millisecond))
		}
	}
	if c != nil && c.stream != nil {
		text += "; out: " + c.stream.describe(now)
	} else if c != nil {
		text += fmt.Sprintf("; out: %d hellos unanswered", c.dial.tries)
	}
	if c != nil {
		text += fmt.Sprintf("; arriving: %.0f%% out, %.0f%% in", 100*c.path.out.share(), 100*c.path.in.share())
	}
	var latest *guest
	for _, g := range e.guests {
		if g.key == other.Key && (latest == nil || g.serial > latest.serial) {
			latest = g
		}
	}
	if latest == nil {
		return text + "; in: no session"
	}
	return text + "; in: " + latest.describe(now)
}

func (s *stream) describe(now mono.Time) string {
	return fmt.Sprintf("heard %v ago, round trip %v, %d packets sent and %d got, window %d, %d segments in flight, %d bytes queued, %d messages incomplete",
		now.Sub(s.heardAt).Round(time.Millisecond), s.trip.Round(time.Millisecond), s.sent, s.got, s.window, len(s.flight), s.queued, len(s.partial))
}
