package idempotency

import (
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

// A key outlasts its message, and its retry must still say whether that is void. The verdict depends on the post, which the
// retry brings, and on the grant that the message was written under. So the folder notes from which height it has used each.

// maxGrants bounds those notes, and maxRetried the retries whose headers are kept.
const maxGrants, maxRetried = 32, 256

type retried struct {
	id     wire.ID
	header policy.Header
}

// Saved takes each message that the folder saves. After a start it takes those in the outbox again.
func (k *Keys) Saved(m *wire.Message) {
	used := k.Settings.Grants
	if n := len(used) - 1; k.Settings.Owned == nil || n >= 0 && used[n].Under == m.Under && used[n].From <= m.ID.Height {
		return
	}
	// Heights begin lower again after damage.
	used = slices.DeleteFunc(slices.Clone(used), func(g folder.GrantUse) bool { return g.From >= m.ID.Height })
	k.Writer.Amend(func(s *folder.Settings) {
		s.Grants = append(used[max(0, len(used)+1-maxGrants):], folder.GrantUse{Under: m.Under, From: m.ID.Height})
	})
}

// noteRetry takes a message that this folder has saved, and whose key has come again.
func (k *Keys) noteRetry(id wire.ID, post wire.PostID) {
	for _, g := range slices.Backward(k.Settings.Grants) {
		if g.From <= id.Height {
			header := policy.Header{Seat: policy.Seat{Author: wire.KeyOf(k.Author), Under: g.Under}, Post: post}
			k.retried = append(k.retried[max(0, len(k.retried)+1-maxRetried):], retried{id, header})
			return
		}
	}
}

// Retried returns what judges a message that was retried lately, even if it is trimmed.
func (k *Keys) Retried(id wire.ID) (policy.Header, bool) {
	if at := slices.IndexFunc(k.retried, func(r retried) bool { return r.id == id }); at >= 0 {
		return k.retried[at].header, true
	}
	return policy.Header{}, false
}
