package roll

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

// A member that has no role in an owned channel counts as having left. If it gets one, its own word overrules that.

// Bans is the part of an owned.Guard that knows who those are.
type Bans interface {
	MayBan() bool
	Banned(key wire.Key) bool
}

// Bar takes such a neighbour.
func (k *Keeper) Bar(now mono.Time, p *mesh.Peer) {
	k.bar(idOf(p))
	k.settle(now)
}

func (k *Keeper) bar(id link.MemberID) {
	name := frame.Name{ID: id, Tenure: frame.Left}
	if e := k.find(id); e != nil {
		name.Turn = e.Turn
	}
	k.hear(name)
}

// ReviewBans notes the neighbours' keys, which their IDs do not show, and bars the absent members that are banned.
func (k *Keeper) ReviewBans(now mono.Time, bans Bans) {
	if !bans.MayBan() || k.Crowd {
		return
	}
	for _, p := range k.member.Peers() {
		if e := k.find(idOf(p)); e != nil && e.Key != p.Key {
			e.Key, k.unsaved = p.Key, true
		}
	}
	for _, e := range slices.Clone(k.Members) {
		if e.Key != (wire.Key{}) && k.misses(e) && bans.Banned(e.Key) {
			k.bar(e.ID)
		}
	}
	if k.unsaved {
		k.settle(now)
	}
}
