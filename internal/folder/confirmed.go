package folder

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// ConfirmedRun names consecutive messages of the outbox that keepers have confirmed before their author's log had them.
// The run counts only while the outbox holds Last. So it can never vouch for another message that has the same height,
// such as one that was written after the outbox was lost.
type ConfirmedRun struct {
	// From is the least height that a message of the run can have.
	From uint64  `json:"from,omitempty"`
	Last wire.ID `json:"last"`
}

// ConfirmedEarly reports whether a run names a message of the outbox. Holds says which messages that has.
func (s *Settings) ConfirmedEarly(id wire.ID, holds func(wire.ID) bool) bool {
	names := func(run ConfirmedRun) bool {
		return id.Height >= run.From && id.Compare(run.Last) <= 0 && holds(run.Last)
	}
	return slices.ContainsFunc(s.Confirmed, names) && !slices.Contains(s.Bypassed, id)
}

// IsWithin reports whether a run names all the messages that the outbox held when the note was written.
func (note LastSent) IsWithin(run ConfirmedRun) bool {
	return run.Last == note.ID && run.From <= note.Lowest
}
