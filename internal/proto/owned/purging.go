package owned

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/policy"
)

// A Redact names posts, so a purge misses those that its signer has not seen. A moderator redacts them as they arrive.

// gatherStragglers is how long it waits for more, since each Redact has every member rewrite files.
const gatherStragglers = 250 * time.Millisecond

// stragglers holds such messages, which are redacted at due.
type stragglers struct {
	headers []policy.Header
	due     mono.Time
}

// noteStraggler takes a message that is entering the log.
func (g *Guard) noteStraggler(h policy.Header) {
	if !g.book.Purged(h, g.self()) || g.Role() < record.Moderator {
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
	g.stragglers.headers = slices.DeleteFunc(g.stragglers.headers, func(h policy.Header) bool { return !g.book.Purged(h, g.self()) })
	if len(g.stragglers.headers) == 0 {
		g.stragglers.headers = nil
		g.member.Rejudged() // a Sync may have waited for them
	}
}

// purging reports whether the log has messages that this member is about to redact.
func (g *Guard) purging() bool { return len(g.stragglers.headers) > 0 }
