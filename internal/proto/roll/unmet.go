package roll

import "kestrel.example/skein/internal/folder"

// KnowsOnlyKeepers reports whether the member has never heard of any other.
func (k *Keeper) KnowsOnlyKeepers() bool {
	return !k.Crowd && k.count(func(e folder.Enrolled) bool { return e.Seat == 0 }) == 0
}
