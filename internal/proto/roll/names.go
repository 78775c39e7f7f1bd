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

// Knows reports whether the roll has a member, be it staying or Gone.
func (k *Keeper) Knows(id link.MemberID) bool { return k.find(id) != nil || k.Gone(id) }
