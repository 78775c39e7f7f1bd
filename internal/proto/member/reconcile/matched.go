package reconcile

import (
	"slices"

	"kestrel.example/skein/internal/net/mesh"
)

// Matched reports whether a neighbour has said that it has the same heads on its disk as this member.
func (s *Syncer) Matched() bool {
	return slices.ContainsFunc(s.member.Peers(), func(p *mesh.Peer) bool { return s.exchanges.At(p).theirs == s.ownDigest() })
}
