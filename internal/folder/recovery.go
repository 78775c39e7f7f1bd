package folder

import (
	"fmt"

	"kestrel.example/skein/internal/format/blocked"
	"kestrel.example/skein/internal/format/resume"
	"kestrel.example/skein/internal/format/wire"
)

// Cause is why a member may not send. Its values are stored, and the empty one means that it may.
type Cause string

// The first six start a recovery. The others hold sends back only while they last.
const (
	CauseBackup       Cause = "backup"
	CauseCopy         Cause = "copy"
	CauseLog          Cause = "log"
	CauseOutbox       Cause = "outbox"
	CauseRejoined     Cause = "rejoined"
	CauseRestoredJoin Cause = "restored-join"
	CauseDamagedSend  Cause = "damaged-send"
	CauseNewFiles     Cause = "new-files"
)

// sentences are what the status and the errors say. Formats 3 and 4 stored the first six, so those are a format too.
var sentences = map[Cause]string{
	"":                "",
	CauseBackup:       "the folder was restored from a backup",
	CauseCopy:         "another member holds a later message from this folder, so it is an older copy",
	CauseLog:          "disk damage has cut the log",
	CauseOutbox:       "disk damage has destroyed the outbox or a part of it",
	CauseRejoined:     "this folder has been in the channel before",
	CauseRestoredJoin: "the folder was restored, and may have been in this channel since its backup",
	CauseDamagedSend:  "disk damage has hit an unconfirmed message",
	CauseNewFiles:     "the folder has been copied, and may lack messages that were sent since",
}

func (c Cause) String() string { return sentences[c] }

// UnmarshalText reads a stored value, or the sentence that an earlier format has in its place.
func (c *Cause) UnmarshalText(text []byte) error {
	for cause, sentence := range sentences {
		if string(text) == string(cause) || string(text) == sentence {
			*c = cause
			return nil
		}
	}
	return fmt.Errorf("unknown cause of a recovery: %q", text)
}

// Running reports whether the recovery has yet to end.
func (r Recovery) Running() bool { return r.Cause != "" }

// Continuity is what a member stores to tell whether its messages follow each other.
type Continuity struct {
	// MadeAt is the folder's [Birth] when the member last compared with its neighbours, or zero if that is not known.
	MadeAt int64 `json:"made_at,omitempty"`
	// Written is a message that it wrote while it may have lacked earlier ones. While Resuming, the next takes its place.
	Written  Written `json:"written,omitzero"`
	Resuming bool    `json:"resuming,omitempty"`
	// Restore is set when the folder finds that it is a backup or an older copy. Its next messages say so.
	Restore resume.Restore `json:"restore,omitzero"`
	// FormerMark is the last mark that it had before a loss, and may have written under.
	FormerMark wire.FolderMark `json:"former_mark,omitzero"`
	// Listed covers the blocked messages that the app has been shown.
	Listed []blocked.Span `json:"listed,omitempty"`
	// Overtaken holds the latest own messages that came back only after it had written later ones.
	Overtaken []wire.ID `json:"overtaken,omitempty"`
}

// Written is a message's height, and its date in Unix milliseconds or zero.
type Written struct {
	Height uint64 `json:"height"`
	Date   uint64 `json:"date,omitempty"`
}

// MayFollow reports whether m may have been written earlier. One that is higher and has no date passes for later.
func (w Written) MayFollow(m *wire.Message) bool {
	return m.ID.Height <= w.Height || m.Date != 0 && m.Date < w.Date
}
