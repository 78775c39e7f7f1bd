package membership

import (
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

// A member that has not heard of the fleet may never find the keepers, and those that have may never link to it again. So
// the member list notes who is known to have heard: by its own word, or by that of a keeper which has had its word.

// leaverGrace is how long a leaver may take to find a successor before clients are summoned for it.
const leaverGrace = time.Second

// anyOther stands for them all in a question about a crowd. It is no member's ID.
const anyOther link.MemberID = 0

func nameOf(fleet wire.Key) uint64 { return binary.BigEndian.Uint64(fleet[:]) }

// noteFleet forgets who was told of another fleet.
func (l *list) noteFleet(fleet wire.Key) {
	if l.Fleet == nameOf(fleet) {
		return
	}
	l.Fleet, l.Announced = nameOf(fleet), false
	for i := range l.Members {
		l.Members[i].HasFleet = false
	}
}

func lacksFleet(e folder.ListedMember) bool {
	return e.Tenure == frame.Staying && e.Seat == 0 && !e.HasFleet
}

// keeps reports whether a neighbour is one of the fleet's keepers.
func (k *Tracker) keeps(p *mesh.Peer) bool {
	e := k.find(idOf(p))
	return e != nil && e.Seat != 0 || slices.ContainsFunc(k.seats, func(s seat) bool { return s.key == p.Key })
}

// HeardFleet takes a neighbour's word on which fleet it has. That is zero for none.
func (k *Tracker) HeardFleet(now mono.Time, p *mesh.Peer, fleet wire.Key) {
	if k.seats == nil {
		return
	}
	same := nameOf(fleet) == k.Fleet
	if same && !k.Announced && !k.keeps(p) {
		k.Announced, k.unsaved = true, true
	}
	k.setHasFleet(now, []link.MemberID{idOf(p)}, same)
}

// HaveFleet takes a keeper's word that those members have its fleet.
func (k *Tracker) HaveFleet(now mono.Time, ids []link.MemberID) {
	if len(ids) > 0 && k.Crowd && !k.Announced {
		k.Announced, k.unsaved = true, true
	}
	k.setHasFleet(now, ids, true)
}

// JoinCrowd takes a keeper's word that the members are too many to list, and have its fleet.
func (k *Tracker) JoinCrowd(now mono.Time) {
	k.becomeCrowd()
	k.Announced, k.unsaved = true, true
	k.settle(now)
}

// Register is called on a fleet's keeper for a member that has said, in a call, that it has the fleet. The two need never
// have had a link, so the member may be new to the member list.
func (k *Tracker) Register(now mono.Time, id link.MemberID, key wire.Key, bans Bans) {
	k.hear(frame.Name{ID: id})
	if e := k.find(id); e != nil && bans.MayBan() && e.Key != key { // so that nobody waits for it after a ban
		e.Key, k.unsaved = key, true
	}
	k.setHasFleet(now, []link.MemberID{id}, true)
}

// registration returns a digest that changes with the member's ID, with its fleet, and when a keeper is replaced.
func (k *Tracker) registration() uint64 {
	digest := k.Fleet ^ uint64(k.Self.ID)
	for _, s := range k.seats {
		digest += s.number
	}
	return digest
}

// NeedsRegistering reports whether the member has yet to tell its present keepers that it has their fleet. Nobody asks
// about the single members of a crowd.
func (k *Tracker) NeedsRegistering() bool {
	return !k.Crowd && !k.leaving() && k.Registration != k.registration()
}

// MarkRegistered notes that two keepers have taken the member's registration.
func (k *Tracker) MarkRegistered(now mono.Time) {
	if k.NeedsRegistering() {
		k.Registration, k.unsaved = k.registration(), true
		k.settle(now)
	}
}

func (k *Tracker) setHasFleet(now mono.Time, ids []link.MemberID, has bool) {
	for _, id := range ids {
		if e := k.find(id); e != nil && e.HasFleet != has {
			e.HasFleet, k.unsaved = has, true
		}
	}
	if k.unsaved {
		k.settle(now)
	}
}

// WithFleet returns those of the members that are known to have the fleet. In a crowd all count, as in Untold.
func (k *Tracker) WithFleet(ids []link.MemberID) []link.MemberID {
	if k.Crowd {
		return ids
	}
	return slices.DeleteFunc(ids, func(id link.MemberID) bool {
		if id == anyOther { // the asker may be one
			return k.count(func(e folder.ListedMember) bool { return e.HasFleet && e.Seat == 0 }) < 2
		}
		e := k.find(id)
		return e == nil || !e.HasFleet
	})
}

// reviewUntold lists those that may lack the fleet. Once there are none, a leaver asks the keepers again.
func (k *Tracker) reviewUntold() {
	before := k.untold
	if k.untold, k.absentUntold = 0, nil; k.Crowd && !k.Announced {
		k.absentUntold = []link.MemberID{anyOther}
	}
	for _, e := range k.Members {
		if k.seats == nil || !lacksFleet(e) {
			continue
		}
		if k.untold += uint64(e.ID); k.misses(e) {
			k.absentUntold = append(k.absentUntold, e.ID)
		}
	}
	if before != 0 && k.untold == 0 && k.leaving() {
		k.askDeclinersAgain()
	}
}

// Untold returns a digest of the members that may lack the fleet, or 0 if there are none. A crowd is told by telling any one.
func (k *Tracker) Untold() uint64 {
	if k.Crowd && !k.Announced {
		return k.Fleet
	}
	return k.untold
}

// AbsentUntold returns those of them that are not linked.
func (k *Tracker) AbsentUntold() []link.MemberID { return k.absentUntold }

// hidesLog reports whether some member might not find the log if that neighbour inherited it.
func (k *Tracker) hidesLog(p *mesh.Peer) bool {
	return k.untold != 0 && k.keeps(p) && !k.member.Keeps()
}

// Leaver returns the neighbour that has most lately begun to wait for a successor, or 0.
func (k *Tracker) Leaver(now mono.Time) (id link.MemberID) {
	latest := mono.LongAgo
	for _, l := range k.leavers {
		if l.since > latest && now.Sub(l.since) >= leaverGrace {
			id, latest = idOf(l.Peer), l.since
		}
	}
	return id
}

// leaver is a neighbour that has said that it is leaving.
type leaver struct {
	*mesh.Peer
	since mono.Time
}

func (k *Tracker) noteLeaver(now mono.Time, p *mesh.Peer, leaves bool) {
	switch at := slices.IndexFunc(k.leavers, func(l leaver) bool { return l.Peer == p }); {
	case leaves && at < 0 && !k.keeps(p):
		k.leavers = append(k.leavers, leaver{p, now})
	case !leaves && at >= 0:
		k.leavers = slices.Delete(k.leavers, at, at+1)
	}
}
