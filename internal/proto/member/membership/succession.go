package membership

import (
	"cmp"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/link"
)

// A device is a folder and all its copies, and to restore a folder is to say that the absent ones are gone.
// That is a claim and no proof: a member that still runs overrules it, and a leaver waits for a replaced name all the same.

// Rename makes the member the bearer of another ID. The former may live on in the folder that this is a copy of.
func (k *Tracker) Rename(now mono.Time, id link.MemberID) {
	former := k.Self
	if former.ID == id {
		return
	}
	k.Self.ID, k.Self.Turn = id, 0
	k.Members = slices.DeleteFunc(k.Members, func(e folder.ListedMember) bool { return e.ID == id })
	k.changed()
	if former.Tenure = frame.Staying; k.mayBeOwn(former.ID) {
		former.Tenure = frame.Replaced
	}
	k.hear(former)
	k.settle(now)
}

// NotePutBack is called when the folder learns that it has been put back, to remember whom it knew by then.
func (k *Tracker) NotePutBack() {
	for i := range k.Members {
		k.Members[i].Beside = k.keyBase != 0 && k.Members[i].Tenure == frame.Staying
	}
	k.unsaved = k.unsaved || k.keyBase != 0
}

// mayBeOwn reports whether an ID is of this member's device, or shows only its key.
func (k *Tracker) mayBeOwn(id link.MemberID) bool {
	return id.SharesKey(k.base) || k.keyBase != 0 && id.SharesKey(k.keyBase)
}

// askReplaced lets the neighbours that are said to be replaced overrule that.
func (k *Tracker) askReplaced(now mono.Time) {
	for _, p := range k.member.Peers() {
		if e := k.find(idOf(p)); e != nil && isReplaced(*e) {
			k.ask(now, k.neighbours.At(p))
		}
	}
}

func (k *Tracker) askAll(now mono.Time) {
	for _, p := range k.member.Peers() {
		k.ask(now, k.neighbours.At(p))
	}
}

// Succeed replaces every absent name of this member's device. It is for a folder that has been put back, until it has recovered.
// IDs from before format 5 show only the key, so of those it spares the ones that have run beside it.
func (k *Tracker) Succeed(now mono.Time) {
	k.NoteCopy(now)
	var copies []link.MemberID
	for _, c := range k.Absent() {
		if e := k.find(c.ID); k.mayBeOwn(c.ID) && (e == nil || !e.Beside) {
			copies = append(copies, c.ID)
		}
	}
	k.replace(now, copies)
}

// unknownCopies returns the names of this member's device that it first hears of in a member list. They are earlier selves that a
// copy from before the join cannot know of, and it may hear of them long after any recovery. Each is replaced only this once,
// so two copies that both run do not overrule each other for ever.
func (k *Tracker) unknownCopies(f *frame.MemberList) (copies []link.MemberID) {
	for _, name := range f.Names {
		if name.ID.SharesKey(k.base) && name.ID != k.Self.ID && k.find(name.ID) == nil {
			copies = append(copies, name.ID)
		}
	}
	return copies
}

// replace says of those that are staying and not linked that they are gone, and tells the neighbours.
func (k *Tracker) replace(now mono.Time, ids []link.MemberID) {
	edition := k.edition
	for _, id := range ids {
		if e := cmp.Or(k.find(id), &folder.ListedMember{Name: frame.Name{ID: id}}); k.misses(*e) {
			k.hear(frame.Name{ID: id, Turn: e.Turn, Tenure: frame.Replaced})
		}
	}
	if k.edition != edition {
		k.askAll(now)
		k.settle(now)
	}
}
