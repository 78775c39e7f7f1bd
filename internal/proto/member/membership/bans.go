package membership

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

// Bans is the part of an acl.Guard that knows who has no role.
type Bans interface {
	MayBan() bool
	Banned(key wire.Key) bool
}

// Bar counts a neighbour that has no role in an owned channel as having left. If it gets one, its own word overrules that.
func (k *Tracker) Bar(now mono.Time, p *mesh.Peer) {
	id := idOf(p)
	name := frame.Name{ID: id, Tenure: frame.Left}
	if e := k.find(id); e != nil {
		name.Turn = e.Turn
	}
	k.hear(name)
	k.settle(now)
}

// NoteKeys notes the neighbours' keys, which their IDs do not show.
func (k *Tracker) NoteKeys(now mono.Time, bans Bans) {
	if !bans.MayBan() || k.Crowd {
		return
	}
	for _, p := range k.member.Peers() {
		if e := k.find(idOf(p)); e != nil && e.Key != p.Key {
			e.Key, k.unsaved = p.Key, true
		}
	}
	if k.unsaved {
		k.settle(now)
	}
}

// AbsentWithRoles is Absent without the members that are banned at this moment. They stay on the member list, since a ban may be undone.
func (k *Tracker) AbsentWithRoles(bans Bans) []link.Contact {
	return slices.DeleteFunc(k.Absent(), func(c link.Contact) bool {
		e := k.find(c.ID)
		return bans.MayBan() && e != nil && e.Key != (wire.Key{}) && bans.Banned(e.Key)
	})
}
