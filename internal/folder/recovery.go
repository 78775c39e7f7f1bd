package folder

import "kestrel.example/skein/internal/format/wire"

// Cause is why a member recovers.
type Cause = string

// The causes of a recovery.
const (
	CauseBackup       Cause = "the folder was restored from a backup"
	CauseCopy         Cause = "another member holds a later message from this folder, so it is an older copy"
	CauseLog          Cause = "disk damage has cut the log"
	CauseOutbox       Cause = "disk damage has destroyed the outbox or a part of it"
	CauseRejoined     Cause = "this folder has been in the channel before"
	CauseRestoredJoin Cause = "the folder was restored, and may have been in this channel since its backup"
)

// Running reports whether the recovery has yet to end.
func (r Recovery) Running() bool { return r.Cause != "" }

// Continuity is what a member stores to tell whether its messages follow each other.
type Continuity struct {
	// MadeAt is the folder's [Birth] when the member last compared with its neighbours, or zero if that is not known.
	MadeAt int64 `json:"made_at,omitempty"`
	// Overtaken holds the latest own messages that came back only after the member had written later ones.
	Overtaken []wire.ID `json:"overtaken,omitempty"`
}
