package roll

import (
	"slices"

	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

// AbsentAmong reports whether each absent member is known, and had one of those links.
func (k *Keeper) AbsentAmong(former []*mesh.Peer) bool {
	return !k.IsCrowd() && !slices.ContainsFunc(k.Absent(), func(c link.Contact) bool {
		return !slices.ContainsFunc(former, func(p *mesh.Peer) bool { return idOf(p) == c.ID })
	})
}
