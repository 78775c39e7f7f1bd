package mesh

import "kestrel.example/skein/internal/net/link"

// HasOwnKey reports whether a member is a folder with this node's key.
func (g *Group) HasOwnKey(id link.MemberID) bool { return link.SameKey(g.id, id, g.folder) }
