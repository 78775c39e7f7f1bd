package recovery_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/proto/member/reconcile"
	"kestrel.example/skein/internal/proto/member/recovery"
)

const bob, cat link.MemberID = 2, 3

func at(height uint64) wire.ID { return wire.ID{Height: height} }

// actor is a member whose neighbours answer all that it asks, and whose log has what the script puts there.
type actor struct {
	*recovery.Machine
	t        *testing.T
	now, due mono.Time
	// stored is what the machine works on, and onDisk what it last asked to have written.
	stored, onDisk folder.Membership
	dirty          bool
	birth          int64

	log, missing     []wire.ID
	found            map[wire.ID]recovery.Finding
	mending, fetches bool
	linked, absent   []link.MemberID
	left             []link.MemberID
	crowd            bool

	// Rounds up to ended have brought the logs of compared.
	asked, ended reconcile.Ticket
	compared     []link.MemberID

	chains, copies, dials int
	replaces              bool
}

func newActor(t *testing.T, stored folder.Membership, e recovery.Evidence) *actor {
	a := &actor{t: t, onDisk: stored}
	a.start(e)
	return a
}

func restored(t *testing.T) *actor {
	return newActor(t, folder.Membership{Restored: true}, recovery.Evidence{})
}

// start leaves the member only what it has stored.
func (a *actor) start(e recovery.Evidence) {
	a.stored, a.asked, a.ended, a.due, a.dirty = a.onDisk, 1, 0, a.now, false
	a.Machine = recovery.New(a, &a.stored, a.birth)
	a.Resume(a.now)
	a.Examine(a.now, e)
	a.run(0)
}

// run lets time pass. The machine is reviewed only when it has asked for that, or a round has ended.
func (a *actor) run(d time.Duration) {
	for end := a.now.Add(d); ; a.now = a.now.Add(50 * time.Millisecond) {
		if a.ended < a.asked && len(a.linked) > 0 && len(a.missing) == 0 {
			a.ended, a.compared, a.due = a.asked, slices.Clone(a.linked), a.now
		}
		if a.due <= a.now {
			a.due = mono.Never
			a.Review(a.now)
		}
		if a.dirty {
			a.onDisk, a.dirty = a.stored, false
		}
		if a.now >= end {
			return
		}
	}
}

// meet sets who is linked, and who else is known.
func (a *actor) meet(linked []link.MemberID, absent ...link.MemberID) {
	a.linked, a.absent, a.due = linked, absent, a.now
}

func (a *actor) expect(after time.Duration, want recovery.Refusal) {
	a.t.Helper()
	a.run(after)
	if got, refuses := a.Refuses(""); got != want || refuses != (want.Cause != "") {
		a.t.Fatalf("at %v the answer is %#v, want %#v", a.now.Sub(0), got, want)
	}
}

func (a *actor) expectFree(after time.Duration) {
	a.t.Helper()
	a.expect(after, recovery.Refusal{})
}

func (a *actor) Has(id wire.ID) bool                   { return slices.Contains(a.log, id) }
func (a *actor) Forgot(id wire.ID) bool                { return !a.Has(id) }
func (a *actor) Followed(id wire.ID) bool              { return a.Has(id) }
func (a *actor) Mending() bool                         { return a.mending }
func (a *actor) Refilling() bool                       { return false }
func (a *actor) Missing() []wire.ID                    { return slices.Clone(a.missing) }
func (a *actor) Exhausted() bool                       { return !a.fetches }
func (a *actor) Search(id wire.ID) recovery.Finding    { return a.found[id] }
func (a *actor) Linked() []link.MemberID               { return slices.Clone(a.linked) }
func (a *actor) IsCrowd() bool                         { return a.crowd }
func (a *actor) MissesAny() bool                       { return len(a.absent) > 0 }
func (a *actor) CompareMemberLists(link.MemberID) bool { return true }
func (a *actor) ReplaceOriginals()                     { a.replaces = true }
func (a *actor) Seek(int)                              {}
func (a *actor) Dial([]link.Contact)                   { a.dials++ }
func (a *actor) Synced() bool                          { return a.ended > 0 }
func (a *actor) Store()                                { a.dirty = true }
func (a *actor) ReviewIn(d time.Duration)              { a.due = min(a.due, a.now.Add(d)) }
func (a *actor) Began(folder.Cause)                    {}
func (a *actor) Ended()                                {}

func (a *actor) EndSearch(id wire.ID) {
	a.missing = slices.DeleteFunc(a.missing, func(other wire.ID) bool { return other == id })
}

func (a *actor) Absent() (members []link.Contact) {
	for _, id := range a.absent {
		members = append(members, link.Contact{ID: id})
	}
	return members
}

func (a *actor) AccountsFor(id link.MemberID) bool {
	return slices.Contains(slices.Concat(a.linked, a.absent, a.left), id)
}

func (a *actor) RequestRound() reconcile.Ticket {
	a.asked = a.ended + 1
	return a.asked
}

func (a *actor) Compared(round reconcile.Ticket) ([]link.MemberID, bool) {
	if a.ended < round {
		return nil, false
	}
	return a.compared, true
}

func (a *actor) NewChain(asCopy bool) {
	if a.chains++; asCopy {
		a.copies++
	}
}
