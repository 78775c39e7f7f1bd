package sim

import (
	"fmt"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

// tracedEvents names the events that a trace shows.
var tracedEvents = map[engine.EventKind]string{
	engine.Confirmed: "confirmed", engine.Missing: "missing", engine.Found: "found", engine.Skipped: "skipped",
}

// trace writes a line about one seat to the run's trace, which must be set.
func (m *member) trace(s *seat, format string, args ...any) {
	// The trace is for a person, and an error in writing it must not change the run.
	_, _ = fmt.Fprintf(m.run.trace, "%.3f phone %d channel %d: %s\n", time.Duration(m.clock).Seconds(), m.index, s.index, fmt.Sprintf(format, args...))
}

func (m *member) traceEvent(e *engine.Event) {
	switch s := m.seat(e.Channel); {
	case tracedEvents[e.Kind] != "":
		m.trace(s, "%s %v", tracedEvents[e.Kind], e.ID)
	case e.Kind == engine.Published && !e.Bundle.Solo():
		m.trace(s, "published %v, citing %v, with %v", e.ID, e.Bundle.Cites, e.Bundle.Contents.Messages)
	case m.chaos != nil && m.chaos.spell.err != nil: // a status may read the disk, which would draw its failures anew
	case e.Kind == engine.StatusChanged && !s.left:
		status := s.channel.Status()
		m.trace(s, "neighbours %v, floor %d, synced %v, catching up %v", append(m.neighbours(s), m.linkedKeepers(s)...), status.Floor, status.Synced, status.CatchingUp)
	}
}
