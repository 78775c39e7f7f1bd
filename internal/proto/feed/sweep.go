package feed

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// A keeper's server may have thousands of streams, and is ticked hundreds of times a second: for each step of a repair, and for all
// else that is due at its handler. So it sweeps through all streams only when they may have something to send.

// A server with manyStreams does so at least every sweepEvery while it is ticked, to end the reads that may not go on.
const manyStreams, sweepEvery = 128, 100 * time.Millisecond

type sweeping struct {
	// repairing holds the streams with a repair, in the order of their turns, and some whose repair has ended.
	repairing []*stream
	// sweptTo is where the log ended at the last sweep. The next is due at sweepAt.
	sweptTo store.Cursor
	sweepAt mono.Time
	// told is true while notes may wait for a sweep.
	told bool
}

func (st *stream) repairs() bool { return st.plan != nil && st.plan.repair != nil }

// streamsToTick returns all streams if a sweep is due, and otherwise those with a repair. It must follow tickNotes.
func (s *Server) streamsToTick(now mono.Time) []*stream {
	s.repairing = slices.DeleteFunc(s.repairing, func(st *stream) bool { return !st.repairs() })
	end, notesLeave := s.log.FirstAbove(wire.MaxHeight), s.told && s.notesAt == 0
	if len(s.streams) >= manyStreams && end == s.sweptTo && now < s.sweepAt && !notesLeave {
		s.due = min(s.due, s.sweepAt)
		return s.repairing
	}
	s.sweptTo, s.sweepAt, s.told = end, now.Add(sweepEvery), s.told && !notesLeave
	return s.streams
}

// resumeBy has a hungry stream supplied again by that time.
func (st *stream) resumeBy(at mono.Time) {
	s := st.server
	if s.due = min(s.due, at); !st.repairs() {
		s.sweepAt = min(s.sweepAt, at)
	}
	s.host.Touch()
}
