package membership

import "kestrel.example/skein/internal/folder"

// KnowsOnlyKeepers reports whether the member has never heard of any other.
func (k *Tracker) KnowsOnlyKeepers() bool {
	return !k.Crowd && k.count(func(e folder.ListedMember) bool { return e.Seat == 0 }) == 0
}
