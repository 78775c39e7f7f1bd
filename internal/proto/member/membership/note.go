package membership

import (
	"slices"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

// No leaver waits for a member that all have forgotten in a crash. The settings take several commits to write, and begin again
// at each change. So a new name also goes into a note, which shares the sync of the very next commit.

// noting is what a list has yet to note.
type noting struct {
	// unnoted holds the names that wait for a commit, and underWay those of the commit that is running.
	unnoted, underWay []link.MemberID
	// noteFailed is true if the last try failed. The next commit tries again, but nothing waits for that.
	noteFailed bool
}

// NoteDue reports whether a new name waits for a commit.
func (n *noting) NoteDue() bool { return len(n.unnoted) > 0 }

// Noting reports whether a neighbour's name is on its way to the disk.
func (n *noting) Noting(p *mesh.Peer) bool {
	return slices.Contains(n.unnoted, idOf(p)) || slices.Contains(n.underWay, idOf(p))
}

// BeginNote returns the note for a commit that begins now, or nil. EndNote must follow any other.
func (k *Tracker) BeginNote() []byte {
	if !k.NoteDue() && !k.noteFailed {
		return nil
	}
	k.noting = noting{underWay: k.unnoted}
	return k.Testimony().Append(nil)
}

// EndNote takes the result of that commit.
func (n *noting) EndNote(err error) { n.underWay, n.noteFailed = nil, err != nil }

// takeNote adds the names that the last run had only noted. A note of an earlier membership has another sender.
func (k *Tracker) takeNote(note []byte) {
	r := wire.NewReader(note)
	r.Byte()
	if f := frame.ReadMemberList(&r); r.Err() == nil && f.Sender.ID == k.Self.ID {
		f.Sender = k.Self
		k.merge(&f)
	}
}
