package membership

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
)

// A backup learns of the members that came after it only from those that it knows, which may never meet them. So a folder
// that has been copied tells each member of every newcomer, as soon as it has a link to that member.

// NoteCopy notes that a copy of the folder exists.
func (k *Tracker) NoteCopy(now mono.Time) {
	if !k.Copied {
		k.Copied, k.unsaved = true, true
		k.settle(now)
	}
}

// noteNewcomer is called before a member that is staying enters the member list, or one that was Gone comes back.
func (l *list) noteNewcomer() {
	for i := range l.Members {
		e := &l.Members[i]
		e.Untold = l.Copied && e.Tenure == frame.Staying
	}
}

// tellOfNewcomers sends the member list to the neighbours that have yet to hear of one, until they have taken it in.
func (k *Tracker) tellOfNewcomers(now mono.Time) {
	if !k.Copied {
		return
	}
	for _, p := range k.member.Peers() {
		switch e, n := k.find(idOf(p)), k.neighbours.At(p); {
		case e == nil || !e.Untold:
		case n.seen >= k.edition:
			e.Untold, k.unsaved = false, true
		default:
			k.ask(now, n)
		}
	}
}
