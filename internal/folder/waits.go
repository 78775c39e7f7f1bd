package folder

import (
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// Waits is how long a member has waited at its gaps, so that runs which are each too short for a search add up.
// Losing it only costs time.
type Waits struct {
	Gaps []GapWait `json:"gaps,omitempty"`
	// CountedAt is when Gaps were counted, in Unix milliseconds, or zero. The next run measures its break from it.
	CountedAt int64 `json:"counted_at,omitempty"`
	// InVain is how long it has searched for trimmed history, whichever the IDs were, since it last got past a gap.
	InVain time.Duration `json:"in_vain,omitempty"`
	// InVainFor is the last of those IDs.
	InVainFor wire.ID `json:"in_vain_for,omitzero"`
	// Denied holds the lowest IDs that a visit has waited for and the keepers could not send, so that a start searches for them at once.
	Denied []wire.ID `json:"denied,omitempty"`
	// CutOff counts the stays that have ended during the last part of a search.
	CutOff uint8 `json:"cut_off,omitempty"`
}

// GapWait is the time that one ID has been searched for.
type GapWait struct {
	ID wire.ID `json:"id"`
	// Unheld is how long the search has stood with no word of a holder.
	Unheld time.Duration `json:"unheld,omitempty"`
	// Repeated is true if a neighbour has given the ID up after a search of its own.
	Repeated bool `json:"repeated,omitempty"`
	// Hindered is how long it has not reached a holder that it knows of, or members that it must ask.
	Hindered time.Duration `json:"hindered,omitempty"`
	// MissingSince is when it was first missing under a GiveUpAfter, in Unix milliseconds, or zero.
	MissingSince int64 `json:"missing_since,omitempty"`
	// Reported is true for a denied ID that is missing, and Unspread if its search found nobody who may have had it.
	Reported bool `json:"reported,omitempty"`
	Unspread bool `json:"unspread,omitempty"`
}

// Held is how long the unconfirmed messages from First to Last have waited for further receipts, so that runs which are
// each too short for that wait add up. Losing it only costs time.
type Held struct {
	First wire.ID       `json:"first"`
	Last  wire.ID       `json:"last"`
	For   time.Duration `json:"for"`
}

// Reading is the time that an app has had to read its log, in runs that were each too short for retention to begin.
type Reading struct {
	// The entries up to Done have had their time, and those up to Next have had For.
	Done uint64        `json:"done,omitempty"`
	Next uint64        `json:"next,omitempty"`
	For  time.Duration `json:"for,omitempty"`
}
