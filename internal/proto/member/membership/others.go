package membership

import (
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

// Who else may be in the channel? Those on the member list, and the unmet. Whoever concludes that there is nobody further, to delete
// the last copy or to vouch for a Sync, also needs a fresh headcount: see [mesh.Group.Headcount].

// unmet returns the members that are on no member list, as when only an introducer names them.
func (k *Tracker) unmet() []link.Contact {
	if k.Crowd {
		return nil
	}
	unmet := slices.DeleteFunc(k.member.Lost(), func(c link.Contact) bool { return k.AccountsFor(c.ID) })
	for _, c := range k.member.Registered() {
		if k.isUnmet(c) && !slices.ContainsFunc(unmet, func(other link.Contact) bool { return other.ID == c.ID }) {
			unmet = append(unmet, c)
		}
	}
	return unmet
}

func (k *Tracker) isUnmet(c link.Contact) bool { return k.find(c.ID) == nil && !k.Gone(c.ID) }

// AbsentAmong reports whether each member that may be absent had one of those links. Of the unmet only the registered
// count here: nobody would ever say that another has left, and each Sync would wait for it.
func (k *Tracker) AbsentAmong(former []*mesh.Peer) bool {
	return !k.Crowd && !slices.ContainsFunc(k.member.Registered(), k.isUnmet) && !slices.ContainsFunc(k.Members, func(e folder.ListedMember) bool {
		return (k.misses(e) || k.displaced(e)) && !slices.ContainsFunc(former, func(p *mesh.Peer) bool { return idOf(p) == e.ID })
	})
}

// displaced reports whether a member counts as replaced only because another has its address now. It may well be switched off, and hold messages.
func (k *Tracker) displaced(e folder.ListedMember) bool {
	successor := func(other folder.ListedMember) bool { return !isReplaced(other) && other.ID.SharesDevice(e.ID) }
	return isReplaced(e) && e.Seat == 0 && !k.mayBeOwn(e.ID) && !slices.ContainsFunc(k.Members, successor)
}
