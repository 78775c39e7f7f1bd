package roll

import (
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/link"
)

// Staying returns the members on the roll that are not Gone.
func (k *Keeper) Staying() (ids []link.MemberID) {
	for _, e := range k.Members {
		if e.Tenure == frame.Staying {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// AccountsFor reports whether the roll has a member, be it staying or Gone, or has as many leavers as a frame has room
// for. The others then no longer name those that left before.
func (k *Keeper) AccountsFor(id link.MemberID) bool {
	return k.find(id) != nil || k.Gone(id) || k.count(hasLeft) >= frame.MaxLeft
}
