package preview

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// covered returns those of a request's Noted that the heads of a reply follow.
//
// A reply leaves out trimmed heads, and a trimmed ID may be followed only by one of those. An ID that the keeper does not remember may be
// old, or may be new and written offline. It counts as old only if all the others are too, since [Seen.Noted] includes a high one.
func (l *Log) covered(noted []wire.ID) []wire.ID {
	var trimmedHead uint64
	for _, id := range l.Store.DurableHeads() {
		if !l.Store.Logged(id) {
			trimmedHead = max(trimmedHead, id.Height)
		}
	}
	allOld := !slices.ContainsFunc(noted, func(id wire.ID) bool { return !l.Store.MayHaveTrimmed(id) })
	return slices.DeleteFunc(slices.Clone(noted), func(id wire.ID) bool {
		return !l.Store.Logged(id) && (id.Height <= trimmedHead || !allOld && !l.Store.Had(id))
	})
}
