package membership

import (
	"math"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// A leaver deletes its copy only once a member that is staying has shown that it holds all of it and the member list, or each member
// that it knows of has left or has all of it that it wants. One such successor is enough, since it has the same duty, unless its retention
// would delete what the leaver's keeps, or it is a keeper that some member has not heard of. No timer ends the wait.

const (
	// A leaver that waits dials the absent members after firstSeek, and then ever more rarely, up to rarestSeek.
	firstSeek, rarestSeek = 2 * time.Second, 10 * time.Minute
	// mendingLook is how often a leaver looks whether its log is whole again.
	mendingLook = time.Second
	// mostLinks is how many links a leaver looks for while its neighbours decline.
	mostLinks = 12
)

// Log is what a Tracker asks of the member's history.
type Log interface {
	// Sending reports whether the member has unconfirmed messages.
	Sending() bool
	// Mending reports whether the folder may hold bundles that the log cannot show yet, because of damage.
	Mending() bool
	// Heads returns the log's heads, trimmed or not.
	Heads() []wire.ID
	// Trimmed reports whether id is known to have left the log.
	Trimmed(id wire.ID) bool
	// List appends to into, as far as its capacity, the lowest of the log's bundles that are at least from and lower than
	// below. It returns false if the log could not be read.
	List(from wire.ID, below uint64, into []wire.ID) ([]wire.ID, bool)
	// KeepsFrom returns the height from which the log holds all that its bundles depend on. It returns false while the
	// member cannot vouch for its log.
	KeepsFrom() (uint64, bool)
	// NoteLeaver says that a neighbour begins to hand on its log. AwaitsGaps reports whether that log may still fill one of the
	// member's gaps. A leaver stops naming its bundles at the first that is declined, so the member must ask for its gaps itself.
	NoteLeaver(leaver *mesh.Peer)
	AwaitsGaps(leaver *mesh.Peer) bool
	// LeaverHasGone says that a neighbour has deleted its copy, and so has nothing more to hand on.
	LeaverHasGone(leaver *mesh.Peer)
	// Limits returns the member's retention limits, its node's budget included: those that it offers as a successor, and those that it demands of one.
	Limits() (offered, demanded frame.Limits)
	// Interest says what the member makes of a bundle that a leaver holds. Fetch gets a wanted one.
	Interest(id wire.ID, head bool) Interest
	Fetch(from *mesh.Peer, id wire.ID)
}

// Interest is what a member makes of a leaver's bundle.
type Interest uint8

const (
	// Wanted means that it is not on disk yet.
	Wanted Interest = iota
	// Held means that it is in the log on disk.
	Held
	// Unwanted means that it was trimmed, or is history that the member does not take.
	Unwanted
)

type departure struct {
	// inherited is the edition of the member list that a successor had with the whole log, or 0.
	inherited uint64
	// entrusted is the edition that a member which stays has last shown to be on its disk, with the log or without.
	entrusted uint64
	// toHand holds the addresses that the leaver had at the edition listed.
	toHand []link.Contact
	listed uint64
	// served holds the members on the member list that have all of the log that they want.
	served []link.MemberID
	// lingering holds the other leavers that have said, during this departure, that they cannot delete their copies yet.
	lingering []link.MemberID
	// deleted is true once the member says its farewells.
	deleted bool
	serial  uint64
	seekAt  mono.Time
	seekGap time.Duration
}

// successor is how far one neighbour has been asked about the log: first about the heads, and then about each bundle under the
// height from which those speak for the rest.
type successor struct {
	heads []wire.ID
	next  wire.ID
	under uint64
	// asked is the open SuccessorQuery, which was made at that edition of the member list. Its serial is zero if there is none.
	asked   frame.SuccessorQuery
	edition uint64
	// declines is true once it has not wanted something or would trim it sooner, and done once there is nothing more to ask.
	declines, done bool
}

func (k *Tracker) leaving() bool { return k.Self.Tenure == frame.Left }

// SetLeaving begins a departure afresh, or calls one off.
func (k *Tracker) SetLeaving(now mono.Time, leaving bool) {
	// A long member list takes longer to hand on, and to dial all of it meanwhile would fill a phone's line.
	k.seekAt, k.seekGap = now.Add(firstSeek*time.Duration(1+len(k.Members)/(2*frame.MaxAbsent))), firstSeek
	k.forgetSuccessors()
	if leaving == k.leaving() {
		k.Changed(now)
		return
	}
	if leaving {
		k.Self.Tenure = frame.Left
		k.changed()
	} else {
		k.Self.Tenure, k.lingering = frame.Staying, nil
		k.nextTurn(k.Self.Turn)
	}
	for _, p := range k.member.Peers() {
		n := k.neighbours.At(p)
		n.owed, n.asked, n.handing = nil, false, handing{}
		k.ask(now, n)
	}
	k.settle(now)
}

func (k *Tracker) forgetSuccessors() {
	k.inherited, k.entrusted, k.served = 0, 0, nil
	for i := range k.neighbours.Rows() {
		k.neighbours.Rows()[i].successor = nil
	}
}

func (k *Tracker) noteLingering(member link.MemberID, sending bool) {
	k.lingering = slices.DeleteFunc(k.lingering, func(id link.MemberID) bool { return id == member })
	if sending && k.leaving() && len(k.lingering) < frame.MaxLeft {
		k.lingering = append(k.lingering, member)
	}
}

// Holders returns the members that may keep the log after this leaver: those that stay, and the leavers that must wait
// until one that stays has their last messages.
func (k *Tracker) Holders() []link.MemberID { return append(k.Staying(), k.lingering...) }

// HoldersOf returns the members that may keep some of the heads, which ascend. Only a neighbour's floor rules it out.
// It adds the unknown ones.
func (k *Tracker) HoldersOf(heads []wire.ID, floorOf func(*mesh.Peer) uint64, unknown []link.MemberID) []link.MemberID {
	if len(heads) == 0 {
		return nil
	}
	holders := k.Holders()
	for _, p := range k.member.Peers() {
		if floorOf(p) > heads[len(heads)-1].Height {
			holders = slices.DeleteFunc(holders, func(id link.MemberID) bool { return id == p.Contact().ID })
		}
	}
	holders = append(holders, unknown...)
	return holders[:min(len(holders), frame.MaxNames)]
}

// Farewell returns the frames for a neighbour of a member that deletes its copy, released or not.
func (k *Tracker) Farewell(to *mesh.Peer) (frames [][]byte) {
	k.Self.Tenure, k.deleted = frame.Left, true
	for page := range slices.Chunk(k.unhanded(to, k.addresses()), frame.MaxAbsent) {
		frames = append(frames, k.frame(to, k.edition, page, false))
	}
	if len(frames) == 0 {
		frames = append(frames, k.frame(to, k.edition, nil, false))
	}
	return frames
}

// Released reports whether a leaver may delete its copy. If only a headcount is lacking, it begins one.
func (k *Tracker) Released() bool {
	switch {
	case !k.leaving() || k.member.Sending():
		return false
	case k.inherited == k.edition && !k.member.Mending():
		return true
	// A neighbour that has not heard would wait for this member for ever, if it left in turn.
	case slices.ContainsFunc(k.member.Peers(), k.lacksMemberList):
		return false
	// The member list may be all that joins the others, and they must hear that this member has left.
	case !k.member.Mending() && k.holdsNothing() && (k.entrusted == k.edition || len(k.Staying()) == 0):
		return true
	case slices.ContainsFunc(k.Departed, func(n frame.Name) bool { return n.Tenure == frame.Replaced }):
		return false
	case k.member.Relisting() || len(k.unmet()) > 0:
		return false
	}
	// Confirmed history with nobody on the member list means that the member list was lost, or is a crowd.
	return len(k.Members) > 0 && !slices.ContainsFunc(k.Members, func(e folder.ListedMember) bool {
		return !hasLeft(e) && (k.member.Mending() || !slices.Contains(k.served, e.ID))
	}) && k.member.Headcount()
}

// Unserved counts the members that a leaver may keep its copy for, and those of them that are replaced. No member can tell
// whether one of the latter has died or is only off.
func (k *Tracker) Unserved() (members, replaced int) {
	names := slices.Clone(k.Departed)
	for _, e := range k.Members {
		names = append(names, e.Name)
	}
	for _, n := range names {
		if n.Tenure != frame.Left && !slices.Contains(k.served, n.ID) {
			if members++; n.Tenure == frame.Replaced {
				replaced++
			}
		}
	}
	return members + len(k.unmet()), replaced
}

func (k *Tracker) holdsNothing() bool {
	if slices.ContainsFunc(k.member.Heads(), func(id wire.ID) bool { return !k.member.Trimmed(id) }) {
		return false
	}
	late, ok := k.member.List(wire.ID{}, math.MaxUint64, make([]wire.ID, 0, 1))
	return ok && len(late) == 0
}

// Inherited reports whether a member that is staying has taken the whole log of this leaver.
func (k *Tracker) Inherited() bool { return k.inherited != 0 }

// Links returns how many neighbours a leaver has use for: a few more than those that will not take its log.
func (k *Tracker) Links() int {
	if !k.leaving() {
		return 0
	}
	links := 3
	for _, p := range k.member.Peers() {
		if h := k.neighbours.At(p).successor; k.Gone(idOf(p)) || h != nil && h.declines {
			links++
		}
	}
	return min(links, mostLinks)
}

// tickDeparture dials the absent members, and asks those that have declined again, since this log may have been trimmed meanwhile.
func (k *Tracker) tickDeparture(now mono.Time) {
	if !k.leaving() {
		return
	}
	if k.member.Mending() { // what the successors have said is of a shorter log
		k.forgetSuccessors()
		k.due = now.Add(mendingLook)
	}
	if k.seekAt <= now {
		k.seekGap = backoff.Next(k.seekGap, rarestSeek)
		k.seekAt = now.Add(k.seekGap)
		k.recall()
		if len(k.Staying()) == 0 { // the mesh stores them, and an introducer forgets them within the hour
			for _, c := range k.unmet() {
				k.member.Expect(c)
			}
		}
		if len(k.unmet()) > 0 { // they may have left
			k.member.Headcount()
		}
		k.member.Seek()
		k.askDeclinersAgain()
	}
	k.due = min(k.due, k.seekAt)
}

func (k *Tracker) askDeclinersAgain() {
	for _, p := range k.member.Peers() {
		if n := k.neighbours.At(p); n.successor != nil && n.successor.done {
			n.successor = nil
		}
	}
}

func (k *Tracker) maySucceed(p *mesh.Peer) bool {
	if !k.leaving() || k.member.Sending() || k.member.Mending() || k.inherited == k.edition {
		return false
	}
	e, h := k.find(idOf(p)), k.neighbours.At(p).successor
	return (e == nil || !hasLeft(*e)) && (h == nil || !h.done)
}

// querySuccessor asks a neighbour that has the present member list about the next part of the log.
func (k *Tracker) querySuccessor(now mono.Time, p *mesh.Peer) {
	n := k.neighbours.At(p)
	if n.successor == nil {
		n.successor = &successor{heads: slices.Clone(k.member.Heads())}
	}
	// What was asked before may have been trimmed here since, so each try names what the log holds now.
	h := n.successor
	ids, ok := k.nextPart(h)
	if !ok {
		return
	}
	if h.asked.Serial == 0 || h.edition != k.edition || !slices.Equal(ids, h.asked.IDs) {
		k.serial++
		h.asked, h.edition = frame.SuccessorQuery{Serial: k.serial, Heads: len(h.heads) > 0, IDs: slices.Clone(ids)}, k.edition
	}
	k.send(now, p, pace.Key(frame.KindSuccessorQuery, 0), h.asked.Append(nil))
}

func (k *Tracker) nextPart(h *successor) ([]wire.ID, bool) {
	h.heads = slices.DeleteFunc(h.heads, k.member.Trimmed)
	if len(h.heads) > 0 || h.declines {
		return h.heads[:min(len(h.heads), frame.MaxQueried)], true
	}
	return k.member.List(h.next, h.under, make([]wire.ID, 0, frame.MaxQueried))
}

func (k *Tracker) receiveAccepted(now mono.Time, from *mesh.Peer, f frame.Accepted) {
	n := k.neighbours.At(from)
	h := n.successor
	if h == nil || h.asked.Serial == 0 || f.Serial != h.asked.Serial {
		return
	}
	if ids := h.asked.IDs; h.asked.Heads {
		h.heads = slices.DeleteFunc(h.heads, func(id wire.ID) bool { return slices.Contains(ids, id) })
	} else if len(ids) > 0 {
		h.next = ids[len(ids)-1].Next()
	}
	// Among keepers, the fleet's retention has decided what the successor does not want. It may still want the rest.
	mayDecline := !k.member.Keeps() || !k.keeps(from)
	h.under, h.declines, h.asked = max(h.under, f.From), h.declines || mayDecline && !f.All, frame.SuccessorQuery{}
	n.due, n.tries, k.due = now, 0, now
	if rest, ok := k.nextPart(h); !ok || len(rest) > 0 || h.edition != k.edition {
		return
	}
	_, own := k.member.Limits()
	k.entrusted, h.declines = k.edition, h.declines || mayDecline && f.Limits.Tighter(own) || k.hidesLog(from)
	if id := idOf(from); !h.declines {
		k.inherited = k.edition
	} else if h.done = true; k.find(id) != nil && !slices.Contains(k.served, id) {
		k.served = append(slices.DeleteFunc(k.served, func(old link.MemberID) bool { return k.find(old) == nil }), id)
	}
}

// Changed notes that more of the log is on disk, or that the outbox has changed.
func (k *Tracker) Changed(now mono.Time) {
	if k.leaving() || slices.ContainsFunc(k.neighbours.Rows(), func(n neighbour) bool { return n.owed != nil }) {
		k.due = now
	}
}

func (k *Tracker) receiveSuccessorQuery(now mono.Time, from *mesh.Peer, f *frame.SuccessorQuery) {
	n := k.neighbours.At(from)
	if k.leaving() {
		return
	}
	if n.heard == 0 { // the leaver's member list came on a link that this end has forgotten
		k.ask(now, n)
		return
	}
	if f.Serial != n.lastSuccessorQuery && (f.Heads || n.lastSuccessorQuery == 0) { // a handover begins with the heads, if the leaver has any
		k.member.NoteLeaver(from)
	}
	n.lastSuccessorQuery = f.Serial
	n.owed, k.due, k.storing = f, now, k.stored // a write that has failed is tried again
	for _, id := range f.IDs {
		if k.member.Interest(id, f.Heads) == Wanted {
			k.member.Fetch(from, id)
		}
	}
}

// answerSuccessorQuery answers once the member list and all that the member wants are on disk.
func (k *Tracker) answerSuccessorQuery(now mono.Time, p *mesh.Peer) {
	n := k.neighbours.At(p)
	if n.owed == nil {
		return
	}
	if edition := k.edition; k.stored < edition {
		if k.storing < edition {
			k.storing = edition
			k.member.SaveNow(func() { k.stored, k.due = max(k.stored, edition), min(k.due, now) })
		}
		return
	}
	awaitsGaps := k.member.AwaitsGaps(p)
	from, sound := k.member.KeepsFrom()
	answer := frame.Accepted{Serial: n.owed.Serial, From: from, All: true}
	if answer.Limits, _ = k.member.Limits(); !p.Dialect().Has(link.Ceilings) {
		answer.Limits.Ceiling = 0
	}
	for _, id := range n.owed.IDs {
		interest := k.member.Interest(id, n.owed.Heads)
		sound, answer.All = sound && interest != Wanted, answer.All && interest == Held
	}
	if sound && !awaitsGaps {
		n.owed = nil
		k.send(now, p, pace.Key(frame.KindAccepted, 0), answer.Append(nil))
	}
}
