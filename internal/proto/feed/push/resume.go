package push

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
)

// resumeLimit bounds how long a keeper counts as resuming. By then it has pushed by itself, unless something else is wrong with it.
const resumeLimit = 2 * aloneWait

// Resuming reports whether a keeper that has just started has yet to learn how far its log was pushed. Only its siblings know that,
// so if they restarted now, messages that were read would be pushed again.
func (p *Pusher) Resuming(now mono.Time) bool {
	if p.idle || len(p.table.rows) == 0 || now >= p.startedAt.Add(resumeLimit) {
		return false
	}
	// A push that is under way stands for all earlier messages too.
	underWay := slices.ContainsFunc(p.siblings[:], func(s sibling) bool { return s.stage == pushing })
	return max(p.covered, p.hasty) < min(p.startEnd, p.channel.End()) && !underWay || p.resumingMentions()
}
