package past

import (
	"bytes"
	"crypto/subtle"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/logfile"
)

// Whether a trimmed try counts depends on the grant that it was written under. So the post that is listed for it has that grant
// XORed into its end, and is found by its start. What earlier versions have listed reads as having no grant.

// postStart is how many bytes of a post stay as they are.
const postStart = wire.HashSize - len(wire.GrantRef{})

// Grants holds those of a segment's tries, while it is trimmed.
type Grants map[wire.ID]wire.GrantRef

// Note adds those of a bundle.
func (g Grants) Note(b *wire.Bundle) {
	for i := range b.Messages {
		if m := &b.Messages[i]; m.Under != (wire.GrantRef{}) {
			g[m.ID] = m.Under
		}
	}
}

// List returns what is kept of the segment.
func (g Grants) List(segment *logfile.Table) []logfile.Listed {
	ids := segment.AppendIDs(nil)
	for i := range ids {
		if under, post := g[ids[i].ID], &ids[i].Post; logfile.IsPost(post) {
			subtle.XORBytes(post[postStart:], post[postStart:], under[:])
		}
	}
	return ids
}

// Sought is a post whose trimmed tries are looked for.
type Sought struct {
	Post *wire.PostID
	// Void holds the grants under which a try does not count. If there are any, nor does one whose grant is unknown.
	Void []wire.GrantRef
}

// Matches reports whether a row is of a try that counts.
func (s Sought) Matches(row logfile.Listed) bool {
	if !bytes.Equal(row.Post[:postStart], s.Post[:postStart]) {
		return false
	}
	var under wire.GrantRef
	subtle.XORBytes(under[:], row.Post[postStart:], s.Post[postStart:])
	return len(s.Void) == 0 || under != wire.GrantRef{} && !slices.Contains(s.Void, under)
}
