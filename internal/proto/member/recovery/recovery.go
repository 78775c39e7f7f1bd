// Package recovery decides whether a member that may have forgotten messages, as after a restore, may write a new one. It
// does no I/O. Every member runs it before Send.
//
// A new message must follow all that its author has sent or read. A folder that was restored, was damaged or has joined
// again may lack some of that (losses.go, former.go). So it starts a new chain, and refuses new messages until it has the
// old ones back or the app gives them up. If it does not know its last message, it asks every member (survey.go).
//
// A plain copy cannot be sure what it is. It waits for one comparison if its files are new (plaincopy.go), and publishes
// again what it wrote unawares (early.go). Messages that come back need new receipts (returns.go), and are reported if a
// later one has been written by then (overtaken.go).
package recovery

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/resume"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/proto/member/reconcile"
)

const (
	// catchUpWait is how long a member that has its last message gives its neighbours to bring back what its app has read.
	catchUpWait = 5 * time.Second
	// reviewEvery is how often a wait that may end at any moment is looked at.
	reviewEvery = 250 * time.Millisecond
)

// Log is what a Machine asks about the member's messages.
type Log interface {
	// Has reports whether id has been delivered, and Forgot whether it is certainly in neither the log nor the outbox.
	Has(id wire.ID) bool
	Forgot(id wire.ID) bool
	// Followed reports whether a new message would follow id, or id has been given up.
	Followed(id wire.ID) bool
	// Mending reports whether a record is damaged, or one that was set aside or saved waits for something.
	// Refilling reports whether the folder's own files may cure that.
	Mending() bool
	Refilling() bool
	// Missing returns the IDs that no connected member holds. Exhausted reports whether the member has fetched all else
	// that it has room for.
	Missing() []wire.ID
	Exhausted() bool
	// Search says what is known of an ID that the log lacks, and EndSearch stops looking for it.
	Search(id wire.ID) Finding
	EndSearch(id wire.ID)
}

// Others is what a Machine asks about the rest of the channel.
type Others interface {
	// Linked returns the neighbours, and Absent the other known members. In a crowd those are only a sample.
	Linked() []link.MemberID
	Absent() []link.Contact
	IsCrowd() bool
	// MissesAny reports whether the member list has a member that is staying and not linked. AccountsFor reports whether the member list
	// would show that a member has left.
	MissesAny() bool
	AccountsFor(link.MemberID) bool
	// CompareMemberLists asks a neighbour who is in the channel, and reports whether it has answered.
	CompareMemberLists(link.MemberID) bool
	// ReplaceOriginals says on the member list that the absent copies of this folder are gone.
	ReplaceOriginals()
	// Seek has the member look for that many more links, and Dial dials all members, and some of these through neighbours.
	Seek(links int)
	Dial(absent []link.Contact)
	// RequestRound starts a comparison of logs. Compared returns the neighbours whose whole logs the last has brought,
	// and whether that one has ended. Synced reports whether any has since the member last lost touch.
	RequestRound() reconcile.Ticket
	Compared(reconcile.Ticket) (with []link.MemberID, ended bool)
	Synced() bool
}

// Member is all that a Machine needs of its channel.
type Member interface {
	Log
	Others
	// Store has the membership written by the next commit. NewChain draws a mark, and for a copy a member ID too.
	Store()
	NewChain(asCopy bool)
	// ReviewIn has Review called within that time.
	ReviewIn(time.Duration)
	// Began says that a recovery has begun, or has a further cause. Ended says that it is over.
	Began(folder.Cause)
	Ended()
}

// Machine is one member's recovery in one channel.
type Machine struct {
	member Member
	// stored is the channel's own. Its slices are replaced and never written into, since a commit may be reading them.
	stored *folder.Membership
	// round is the latest comparison that was asked for. Once one has ended, compared is true.
	round    reconcile.Ticket
	compared bool
	// beganAt is when the recovery began in this run.
	beganAt mono.Time
	survey
	plainCopy
}

// New returns the machine of a membership. Birth is the folder's [folder.Birth].
func New(member Member, stored *folder.Membership, birth int64) *Machine {
	m := &Machine{member: member, stored: stored, plainCopy: plainCopy{birth: birth}}
	if stored.MadeAt == 0 {
		m.adoptFiles()
	}
	return m
}

func (m *Machine) cause() folder.Cause { return m.stored.Recovery.Cause }

func (m *Machine) running() bool { return m.stored.Recovery.Running() }

// begin starts a recovery, or adds a further loss to the one that is running.
func (m *Machine) begin(now mono.Time, cause folder.Cause, knowsLast bool, awaited ...wire.ID) {
	r := &m.stored.Recovery
	if !r.Running() || m.stored.Restored {
		m.stored.Restore = resume.Restore{}
	}
	switch r.Cause {
	case "":
		*r = folder.Recovery{Cause: cause, KnowsLast: true}
		m.member.NewChain(cause == folder.CauseCopy || cause == folder.CauseBackup)
	case folder.CauseLog, folder.CauseRejoined:
		r.Cause = cause // any other cause leaves the member less sure of what it has sent
	}
	r.KnowsLast, r.Awaited = r.KnowsLast && knowsLast, Highest(len(r.Awaited)+len(awaited), r.Awaited, awaited)
	m.stored.Restored, m.stored.Cut, m.stored.Proven = false, folder.Cut{}, 0
	if cause != folder.CauseCopy { // messages that were in their right place may enter the log again
		m.stored.Written = folder.Written{}
	}
	m.member.Store()
	m.member.Began(cause)
	m.round, m.compared, m.beganAt = m.member.RequestRound(), false, now
	m.member.ReviewIn(0)
}

// putBack starts a recovery for a copy of the folder. If the copy was made during another, its mark has been used since,
// and the members that had answered may hold more.
func (m *Machine) putBack(now mono.Time, cause folder.Cause, awaited ...wire.ID) {
	if r := &m.stored.Recovery; r.Running() {
		if r.Cause == folder.CauseBackup {
			cause = r.Cause
		}
		m.member.NewChain(true)
		// Only the time of this run was this copy's, and not the original's.
		r.Cause, r.Compared, r.Surveyed = cause, nil, min(r.Surveyed, m.counted)
	}
	m.begin(now, cause, false, awaited...)
}

// Review asks what has yet to be asked, and ends the waits that can end.
func (m *Machine) Review(now mono.Time) {
	m.reviewFiles()
	if !m.running() {
		return
	}
	m.noteCompared()
	m.forgoGone()
	surveying := m.surveyAll(now) && !m.hasAllThereIs()
	if !surveying && m.askedEnough(now) && m.hasKnownMessages() {
		m.end()
	} else if !surveying && m.linked() || m.member.Refilling() || now.Sub(m.beganAt) <= catchUpWait {
		m.member.ReviewIn(reviewEvery)
	}
}

// askedEnough reports whether the neighbours have had their chance to bring back what the app has read. Answers from
// before a loss of touch do not count. An absent member may hold what is missing.
func (m *Machine) askedEnough(now mono.Time) bool {
	r := m.stored.Recovery
	unsure := !r.KnowsLast || r.Lost > 0 || (r.Cause == folder.CauseRestoredJoin || m.stored.Dropped) && m.linked()
	return m.compared && m.member.Synced() || m.hasAllThereIs() || !unsure && now.Sub(m.beganAt) >= catchUpWait
}

// hasAllThereIs reports whether a member that knows its last message has all that any member can give it.
func (m *Machine) hasAllThereIs() bool {
	return m.stored.Recovery.KnowsLast && m.hasAllInReach() && !m.member.MissesAny()
}

// hasAllInReach stands in for a comparison while a message is missing, since none ends then.
func (m *Machine) hasAllInReach() bool {
	return m.linked() && len(m.member.Missing()) > 0 && m.member.Exhausted()
}

// hasKnownMessages reports whether a new message would follow all that the member knows it has sent or read.
func (m *Machine) hasKnownMessages() bool {
	return !m.member.Mending() && !slices.ContainsFunc(m.stored.Recovery.Awaited, func(id wire.ID) bool { return !m.member.Followed(id) })
}

func (m *Machine) end() {
	s := m.stored
	forgone := slices.DeleteFunc(slices.Clone(s.Recovery.Awaited), m.member.Has) // what is back can be lost again
	s.Recovery, s.Dropped, s.Holders, s.Resuming = folder.Recovery{Awaited: forgone}, false, nil, true
	if m.member.IsCrowd() { // nearly all are strangers, whose live messages would be marked
		s.Restore.At = 0
	}
	m.member.Store()
	m.member.Seek(0)
	m.member.Ended()
}

// GiveUp says that the app no longer waits for members that may hold its messages. If something is missing, the recovery
// goes on until that is given up on disk.
func (m *Machine) GiveUp() {
	m.adoptFiles()
	linked, absent := m.Unanswered()
	m.stored.Restore.GaveUp = m.stored.Restore.GaveUp || len(linked)+len(absent) > 0
	m.keepFollowing(func(id wire.ID) bool { return m.member.Has(id) || m.member.Followed(id) })
	if m.running() && len(m.member.Missing()) == 0 {
		m.end()
	}
	m.SetKnowsLast(true)
}

// SetKnowsLast says whether the member may take the last message that it knows of for its last.
func (m *Machine) SetKnowsLast(knows bool) {
	if m.running() {
		m.stored.Recovery.KnowsLast, m.stored.Dropped = knows, m.stored.Dropped && !knows
		m.member.Store()
	}
}

// Highest returns up to count of the distinct IDs in the lists, ascending.
func Highest(count int, lists ...[]wire.ID) []wire.ID {
	ids := slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(lists...)), wire.ID.Compare))
	return ids[max(0, len(ids)-count):]
}
