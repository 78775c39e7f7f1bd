package acl

import "kestrel.example/skein/internal/format/wire"

// A keeper's mirrors have none of the records. They ask it which posts it has erased, and read those bundles again.

// rememberedPosts is how many of those a keeper can name.
const rememberedPosts = 4096

type redactedPosts struct {
	last  []wire.PostID
	count uint64
}

func (g *Guard) noteRedacted(posts []wire.PostID) {
	if r := &g.redactedPosts; g.config.Settings.Ticket != nil {
		r.last, r.count = append(r.last, posts...), r.count+uint64(len(posts))
		r.last = r.last[max(0, len(r.last)-rememberedPosts):]
	}
}

// RedactedPosts returns the last posts that a keeper has begun to erase since the channel was opened, and the count of all.
func (g *Guard) RedactedPosts() (last []wire.PostID, count uint64) {
	if g == nil {
		return nil, 0
	}
	return g.redactedPosts.last, g.redactedPosts.count
}

// Erasing reports whether the log may still hold a text that a record has redacted.
func (g *Guard) Erasing() bool {
	return g != nil && (g.Changing() || len(g.aclLog.Unerased()) > 0 || g.config.Store.Redacting())
}
