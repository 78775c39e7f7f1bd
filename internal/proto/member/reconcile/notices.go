package reconcile

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/introducer"
)

// A witness may have been cut off for a moment without knowing it, while other members confirmed a message and left.
// So an author leaves the ID of its last confirmed message at the introducers, and the app's round asks them too.
// A member that lacks such a message believes no witness, and is none itself.

// maxNoticed is how many of those messages a member waits for.
const maxNoticed = 2 * introducer.MaxNotices

// notices is what a member has learnt from the introducers. It outlasts a loss of touch.
type notices struct {
	// noticed holds the confirmed messages that the log lacks, in the order in which the member heard of them.
	noticed []noticed
	// lostUntil is until when the introducers may lack notices, after a restart.
	lostUntil mono.Time
	// calledAt is when the app last called for a round.
	calledAt mono.Time
}

type noticed struct {
	id wire.ID
	at mono.Time
}

// Noticed takes an introducer's answer, with the messages that it names.
func (s *Syncer) Noticed(now mono.Time, ids []wire.ID, lostUntil mono.Time) {
	for _, id := range ids {
		if !slices.ContainsFunc(s.noticed, func(n noticed) bool { return n.id == id }) {
			s.noticed = append(s.noticed, noticed{id, now})
		}
	}
	s.strikeNoticed(now)
	s.noticed, s.lostUntil = s.noticed[max(0, len(s.noticed)-maxNoticed):], lostUntil
	if s.demanded > s.vouched {
		s.Changed(now)
	}
}

// strikeNoticed forgets the messages that have come, or that the member has no use for.
func (s *Syncer) strikeNoticed(now mono.Time) {
	s.noticed = slices.DeleteFunc(s.noticed, func(n noticed) bool {
		return s.member.Settled(n.id) || n.id.Height < s.member.Floor() || now.Sub(n.at) >= introducer.NoticeLife
	})
}

// overdueAt returns from when a noticed message is not merely on its way, or mono.Never.
func (r *rounds) overdueAt() mono.Time {
	if len(r.noticed) == 0 {
		return mono.Never
	}
	return r.noticed[0].at.Add(patience)
}

// unchecked reports whether the member has only just come, and the introducers cannot say what was confirmed before that.
func (r *rounds) unchecked(now mono.Time) bool {
	return now < r.lostUntil && now.Sub(r.linkedAt) < witnessAfter
}

// awaitsNotices reports whether the app's round must wait for an introducer. One that is silent holds it up for introducerWait at most.
func (s *Syncer) awaitsNotices(now mono.Time) bool {
	if s.demanded <= s.vouched || now.Sub(max(s.calledAt, s.linkedAt)) >= introducerWait || s.member.AskNotices(s.calledAt) {
		return false
	}
	s.roundDue = min(s.roundDue, now.Add(patience/12))
	return true
}
