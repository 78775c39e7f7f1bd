package roll

import (
	"cmp"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

// A device has one ID after another, since each copy of its folder takes a new one. The first is their origin. To restore a
// folder is to say that the device's other folders are gone, so the copy replaces every name of its origin, and no other.
// That is a claim and no proof: a member that still runs overrules it, and a leaver waits for a replaced name all the same.

// Rename makes the member the bearer of another ID. The former may live on in the folder that this is a copy of.
func (k *Keeper) Rename(now mono.Time, id link.MemberID) {
	former := k.Self
	if former.ID == id {
		return
	}
	k.Self.ID, k.Self.Turn, k.Former = id, 0, former.ID
	k.Members = slices.DeleteFunc(k.Members, func(e folder.Enrolled) bool { return e.ID == id })
	k.changed()
	k.hear(frame.Name{ID: former.ID, Turn: former.Turn, Tenure: frame.Replaced})
	k.settle(now)
}

// Succeed replaces the other members of this one's origin. It is for a folder that has been put back, until it has recovered.
func (k *Keeper) Succeed(now mono.Time) {
	k.NoteCopy(now)
	edition := k.edition
	for _, e := range slices.Clone(k.Members) {
		if k.misses(e) && k.sameOrigin(e.ID, e.Origin) {
			e.Tenure = frame.Replaced
			k.hear(e.Name)
		}
	}
	if k.edition != edition {
		k.askAll(now)
		k.settle(now)
	}
}

// sameOrigin reports whether another member has this one's origin, or is or stems from the one that this is a copy of.
func (k *Keeper) sameOrigin(id, origin link.MemberID) bool {
	origin = cmp.Or(origin, id)
	return origin == k.Self.Origin || id == k.Former || origin == k.Former
}

// branchFrom makes the member its own origin if a neighbour shares its present one. Two folders that run together are two devices: each may
// be the only holder of the other's messages, so neither's backup may replace the other.
func (k *Keeper) branchFrom(now mono.Time, p *mesh.Peer) {
	if idOf(p) == k.Self.ID || !k.sameOrigin(idOf(p), p.Origin) {
		return
	}
	k.Former, k.unsaved = 0, true
	if origin := k.member.BecomeOrigin(); origin != k.Self.Origin {
		k.Self.Origin = origin
		k.nextTurn(k.Self.Turn)
		k.askAll(now)
	}
}

// askReplaced lets the neighbours that are said to be replaced overrule that.
func (k *Keeper) askReplaced(now mono.Time) {
	for _, p := range k.member.Peers() {
		if e := k.find(idOf(p)); e != nil && isReplaced(*e) {
			k.ask(now, k.neighbours.At(p))
		}
	}
}

func (k *Keeper) askAll(now mono.Time) {
	for _, p := range k.member.Peers() {
		k.ask(now, k.neighbours.At(p))
	}
}
