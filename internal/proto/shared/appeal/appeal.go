// Package appeal holds the questions of recovering members, and the answers to them, for members that are never awake
// together. A keeper has a Board for the phones that call it, and every member has one for its neighbours.
package appeal

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// life is how long a Board remembers an appeal, and Max how many.
const life, Max = 24 * time.Hour, 8

// MemberSource is the part of a membership.Tracker that says who is in the channel.
type MemberSource interface {
	Testimony() frame.MemberList
	TakeTestimony(now mono.Time, f *frame.MemberList)
}

// Board holds one channel's appeals, oldest first.
type Board []*entry

type entry struct {
	frame.Appellant
	at      mono.Time
	awaited []link.MemberID
	// testified holds the latest word of each of those.
	testified []frame.Testimony
}

// Stand drops the appeals that have expired, and reports whether any are left.
func (b *Board) Stand(now mono.Time) bool {
	*b = slices.DeleteFunc(*b, func(e *entry) bool { return now.Sub(e.at) >= life })
	return len(*b) > 0
}

// Renew puts an appeal in the place of its earlier form, and returns the testimonies that it still awaits. If it awaits nobody, that ends it.
func (b *Board) Renew(now mono.Time, from wire.Key, a frame.Appeal) []frame.Testimony {
	next := &entry{Appellant: frame.Appellant{Key: from, Mark: a.Mark}, at: now, awaited: a.Awaited}
	if at := slices.IndexFunc(*b, func(e *entry) bool { return e.Appellant == next.Appellant }); at >= 0 {
		next.testified = slices.DeleteFunc((*b)[at].testified, func(t frame.Testimony) bool { return !slices.Contains(a.Awaited, t.By()) })
		*b = slices.Delete(*b, at, at+1)
	}
	if len(a.Awaited) > 0 {
		*b = append(slices.Delete(*b, 0, max(0, len(*b)+1-Max)), next)
	}
	return next.testified
}

// Awaiting returns the appellants that want to hear from a member, whether or not it has testified before.
func (b *Board) Awaiting(member link.MemberID) (all []frame.Appellant) {
	for _, e := range *b {
		if slices.Contains(e.awaited, member) {
			all = append(all, e.Appellant)
		}
	}
	return all
}

// Take stores a member's own testimony, if an appeal awaits it.
func (b *Board) Take(from link.MemberID, t frame.Testimony) {
	for _, e := range *b {
		if e.Appellant == t.To && t.By() == from && slices.Contains(e.awaited, from) {
			e.testified = append(slices.DeleteFunc(e.testified, func(old frame.Testimony) bool { return old.By() == from }), t)
		}
	}
}
