package acl

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

// A Redact names posts, so a purge misses those that its signer has not seen. A moderator redacts them as they arrive.
// A start looks through the end of the log for those that the last run has left.

const (
	// gatherStragglers is how long it waits for more, since each Redact has every member rewrite files.
	gatherStragglers = 250 * time.Millisecond
	// maxUnswept is how many entries a start may have to look through, and how many it does in one tick.
	maxUnswept = 512
)

// stragglers holds such messages, which are redacted at due.
type stragglers struct {
	headers []policy.Header
	due     mono.Time
	// The start has looked through the log up to the index checked, and has ended that if resumed.
	checked uint64
	resumed bool
}

// sweeps reports whether this member redacts for any purge.
func (g *Guard) sweeps() bool { return g.Role() == record.Moderator && g.aclLog.HasPurge(g.self()) }

// resumeSweeping makes a step of the start's search.
func (g *Guard) resumeSweeping() {
	s, log := &g.stragglers, g.config.Store
	if s.resumed = s.resumed || !g.sweeps(); s.resumed {
		return
	}
	s.checked = max(s.checked, g.aclLog.Swept, log.First().Index)
	for last := min(log.End().Index, s.checked+maxUnswept); s.checked < last; s.checked++ {
		if e, err := log.EntryAt(s.checked + 1); err == nil {
			g.noteStraggler(policy.HeaderOf(e.Message))
		}
	}
	s.resumed = s.checked >= log.End().Index
}

// noteSwept has the next write store how far the log needs no search.
func (g *Guard) noteSwept() {
	if g.stragglers.resumed && !g.purging() && g.Role() == record.Moderator {
		g.aclLog.Swept = g.config.Store.End().Index
	}
}

// sweptDue reports whether that is worth a write of its own.
func (g *Guard) sweptDue() bool {
	s := &g.stragglers
	if !s.resumed || g.member.StoreClosed() || g.config.Store.End().Index < max(s.checked, g.aclLog.Swept)+maxUnswept {
		return false
	}
	due := g.sweeps()
	if !due {
		s.checked = g.config.Store.End().Index
	}
	return due
}

// noteStraggler takes a message that is entering the log.
func (g *Guard) noteStraggler(h policy.Header) {
	if !g.aclLog.Purged(h, g.self()) || g.Role() < record.Moderator {
		return
	}
	if len(g.stragglers.headers) == 0 {
		g.stragglers.due = g.now().Add(gatherStragglers)
		g.member.Touch()
	}
	g.stragglers.headers = append(g.stragglers.headers, h)
}

// redactStragglers returns the records that erase them. They stay noted until those are stored.
func (g *Guard) redactStragglers() []*record.Record {
	g.reviewStragglers()
	var posts []wire.PostID
	for _, h := range g.stragglers.headers {
		posts = append(posts, h.Post)
	}
	if len(posts) == 0 {
		return nil
	}
	records, err := g.sign(nil, func(s policy.Signer) ([]record.Draft, error) { return s.Redact(posts, nil) })
	if g.stragglers.due = g.now().Add(gatherStragglers); err != nil || len(records) == 0 { // it has lost its role, or used up its quota
		g.stragglers.headers = nil
		g.member.Rejudged()
	}
	return records
}

// reviewStragglers forgets those that need no Redact any more.
func (g *Guard) reviewStragglers() {
	if len(g.stragglers.headers) == 0 {
		return
	}
	g.stragglers.headers = slices.DeleteFunc(g.stragglers.headers, func(h policy.Header) bool { return !g.aclLog.Purged(h, g.self()) })
	if len(g.stragglers.headers) == 0 {
		g.stragglers.headers = nil
		g.member.Rejudged() // a Sync may have waited for them
	}
}

// purging reports whether the log has messages that this member is about to redact.
func (g *Guard) purging() bool { return len(g.stragglers.headers) > 0 }
