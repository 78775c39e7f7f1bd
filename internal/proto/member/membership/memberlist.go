// Package membership keeps the list of a channel's members, and decides when a member that leaves may delete its copy.
// Every member and keeper runs it.
//
// A member is on the member list from its first link, relayed or not. Neither silence nor a goodbye takes it off. Only its own
// word that it is leaving does, and that word always travels with the member list of its bearer. So a name is only ever replaced by
// the names that it knew, and a lost frame or a crash makes a wait longer, never shorter.
package membership

import (
	"math"
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/link"
)

// list is a member list, with the rules by which news changes it.
type list struct {
	folder.MemberList
	// edition rises with every change in who is waited for.
	edition uint64
	// numbered is the last number that was given to an edition, or to a page of a leaver's addresses.
	numbered uint64
	// unsaved is true after any change.
	unsaved bool
	noting
}

func (l *list) find(id link.MemberID) *folder.ListedMember {
	if at := slices.IndexFunc(l.Members, func(e folder.ListedMember) bool { return e.ID == id }); at >= 0 {
		return &l.Members[at]
	}
	return nil
}

func hasLeft(e folder.ListedMember) bool { return e.Tenure == frame.Left }

func isReplaced(e folder.ListedMember) bool { return e.Tenure == frame.Replaced }

func (l *list) count(which func(folder.ListedMember) bool) (count int) {
	for _, e := range l.Members {
		if which(e) {
			count++
		}
	}
	return count
}

func (l *list) changed() {
	l.numbered++
	l.edition, l.unsaved = l.numbered, true
}

// hear takes news of one member.
func (l *list) hear(news frame.Name) {
	if news.ID == l.Self.ID {
		if news.Overrules(l.Self) {
			l.nextTurn(news.Turn)
		}
		return
	}
	old := l.find(news.ID)
	if l.Crowd || old != nil && !news.Overrules(old.Name) {
		return
	}
	matters := news.Tenure != frame.Left
	// The sender has not heard that this member is gone, so the name goes back among those that are sent.
	if at := slices.IndexFunc(l.Departed, func(n frame.Name) bool { return n.ID == news.ID }); at >= 0 {
		if !news.Overrules(l.Departed[at]) {
			if news.Tenure >= l.Departed[at].Tenure {
				return
			}
			news = l.Departed[at]
		}
		l.Departed = slices.Delete(slices.Clone(l.Departed), at, at+1)
	}
	entry := folder.ListedMember{Name: news}
	arrives := news.Tenure == frame.Staying && (old == nil || old.Tenure != frame.Staying)
	if old != nil {
		entry.Seat, entry.HasFleet = max(entry.Seat, old.Seat), old.HasFleet && !arrives
		entry.Addr, entry.Beside, entry.Untold, matters = old.Addr, old.Beside, old.Untold, matters || !hasLeft(*old)
		l.Members = slices.DeleteFunc(l.Members, func(e folder.ListedMember) bool { return e.ID == news.ID })
	} else if !matters && l.count(hasLeft) == frame.MaxLeft { // or two full lists would push each other's names out for ever
		l.shelve(news)
		return
	}
	if arrives {
		l.noteNewcomer()
		if !slices.Contains(l.unnoted, news.ID) && len(l.unnoted) < frame.MaxNames {
			l.unnoted = append(l.unnoted, news.ID)
		}
	}
	if l.Members, l.unsaved = append(l.Members, entry), true; matters {
		l.changed()
	}
	switch left := l.count(hasLeft); {
	case left > frame.MaxLeft:
		l.shelveOldest(hasLeft)
	case len(l.Members)-left < frame.MaxNames:
	case l.count(isReplaced) > 1: // they make no crowd, and the one that stays keeps a successor waiting as all would
		l.shelveOldest(isReplaced)
	default:
		l.becomeCrowd()
	}
}

func (l *list) shelveOldest(which func(folder.ListedMember) bool) {
	at := slices.IndexFunc(l.Members, which)
	l.shelve(l.Members[at].Name)
	l.Members = slices.Delete(l.Members, at, at+1)
}

// maxDeparted bounds Departed. A name that goes from there may come back from another member list, and is then waited for.
const maxDeparted = 512

func (l *list) shelve(name frame.Name) {
	l.Departed, l.unsaved = append(slices.Clone(l.Departed[max(0, len(l.Departed)+1-maxDeparted):]), name), true
}

// nextTurn makes the member's own word overrule all that was said of it up to that turn.
func (l *list) nextTurn(after uint16) {
	l.Self.Turn = min(after, math.MaxUint16-1) + 1
	l.changed()
}

func (l *list) becomeCrowd() {
	if !l.Crowd {
		l.Crowd, l.Members, l.Departed = true, nil, nil
		l.changed()
	}
}

// reached notes that a member answers at an address. Whoever had that address before does not any more, and has probably been wiped.
// That does not follow if the member is known from another address, as when two leases are swapped.
func (l *list) reached(id link.MemberID, addr netip.AddrPort) {
	known := l.find(id)
	moved := known != nil && known.Addr.IsValid() && known.Addr != addr
	for i := range l.Members {
		switch e := &l.Members[i]; {
		case e.ID == id:
			e.Addr, l.unsaved = addr, l.unsaved || e.Addr != addr
		case e.Addr == addr && moved:
			e.Addr = netip.AddrPort{}
		case e.Addr == addr:
			e.Addr, e.Tenure = netip.AddrPort{}, max(e.Tenure, frame.Replaced)
			l.changed()
		}
	}
}

// merge takes in the whole of another member's list.
func (l *list) merge(f *frame.MemberList) {
	if f.Crowd {
		l.becomeCrowd()
	}
	l.hear(f.Sender)
	for _, name := range f.Names { // so that known leavers make room first
		if name.Tenure == frame.Left && l.find(name.ID) != nil {
			l.hear(name)
		}
	}
	for _, name := range f.Names {
		l.hear(name)
		if e := l.find(name.ID); e != nil && e.Seat < name.Seat {
			e.Seat, l.unsaved = name.Seat, true
		}
	}
	for _, c := range f.Absent {
		if e := l.find(c.ID); e != nil && !e.Addr.IsValid() && e.Tenure == frame.Staying {
			e.Addr, l.unsaved = c.Addr, true
			if f.Sender.Tenure == frame.Left { // a successor answers only once it has this edition on disk
				l.changed()
			}
		}
	}
}

// Staying returns the members on the member list that are not Gone.
func (k *Tracker) Staying() (ids []link.MemberID) {
	for _, e := range k.Members {
		if e.Tenure == frame.Staying {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// AccountsFor reports whether the member list has a member, be it staying or Gone, or has as many leavers as a frame has room
// for. The others then no longer name those that left before.
func (k *Tracker) AccountsFor(id link.MemberID) bool {
	return k.find(id) != nil || k.Gone(id) || k.count(hasLeft) >= frame.MaxLeft
}
