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

// A disk has one ID after another, since each rejoin takes a new one. The first is their origin, and a copy has its own.
// To restore a backup is to say that the folder which it was made of is gone, so the copy replaces every name of that origin.
// It says nothing of other copies, since any may have become a second device that alone holds the original's messages.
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

// Succeed replaces the names of the folder that this is a copy of. It is for a folder that has been put back, until it has
// recovered. Answered holds the members that it has compared with.
func (k *Keeper) Succeed(now mono.Time, answered []link.MemberID) {
	k.NoteCopy(now)
	// A name that has raised its turn may have outlived another copy, and that copy may be the one which is being restored.
	// So it is replaced only once every other name has shown that it is not.
	inDoubt := slices.ContainsFunc(k.Members, func(e folder.Enrolled) bool {
		return !k.precedes(e.ID, e.Origin) && (k.mayBeReplacedCopy(e) || k.misses(e) && !slices.Contains(answered, e.ID))
	})
	edition := k.edition
	for _, e := range slices.Clone(k.Members) {
		if k.misses(e) && k.precedes(e.ID, e.Origin) && (e.Turn == 0 || !inDoubt) {
			e.Tenure = frame.Replaced
			k.hear(e.Name)
		}
	}
	if k.edition != edition {
		k.askAll(now)
		k.settle(now)
	}
}

// mayBeReplacedCopy reports whether a replaced name can be of another copy of this backup. Such a copy has this member's
// key, and came after the backup.
func (k *Keeper) mayBeReplacedCopy(e folder.Enrolled) bool {
	return isReplaced(e) && e.ID.SharesKey(k.base) && !e.Earlier
}

// noteEarlier marks the names that a backup has as replaced. Any news of one clears its mark.
func (l *list) noteEarlier() {
	for i := range l.Members {
		l.Members[i].Earlier = isReplaced(l.Members[i])
	}
	l.unsaved = true
}

// precedes reports whether a name is of this folder, or of the one that this is a copy of.
func (k *Keeper) precedes(id, origin link.MemberID) bool {
	origin = cmp.Or(origin, id)
	return origin == k.Self.Origin || origin == k.source || id == k.Former || origin == k.Former
}

// branchFrom ends the claim to follow a neighbour, since two folders that run together are two devices.
func (k *Keeper) branchFrom(now mono.Time, p *mesh.Peer) {
	if idOf(p) != k.Self.ID && k.precedes(idOf(p), p.Origin) {
		k.Branch(now)
	}
}

// Branch makes the member its own origin, which follows no other. It is for a folder that runs beside its original or a copy:
// each may be the only holder of the other's messages, so neither's backup may replace the other.
func (k *Keeper) Branch(now mono.Time) {
	k.Former, k.source, k.unsaved = 0, 0, true
	if origin := k.member.BecomeOrigin(); origin != k.Self.Origin {
		k.Self.Origin = origin
		k.nextTurn(k.Self.Turn)
		k.askAll(now)
	}
	k.settle(now)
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
