package recovery

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// A member that does not know its last message, or has dropped an unconfirmed one as it left, surveys the others, since any may be
// the only holder. It waits for each member that it knows, however long that takes, unless that has left.
// The members that it cannot know get a time.

const (
	// surveyTime is that time, spent linked. A member that the folder has never heard of dials it within 37.5 s.
	surveyTime = 40 * time.Second
	// The absent members are dialled after firstRedial, and ever more rarely up to rarestRedial. A quiet channel would
	// link to only a few of them.
	firstRedial, rarestRedial = 3 * time.Second, 30 * time.Second
)

// survey is the part of its state that is not stored.
type survey struct {
	// countedAt is up to when the time has been counted. This run has counted that much, of which unstored is not yet stored.
	countedAt         mono.Time
	counted, unstored time.Duration
	// dialAt is when the absent members are next dialled.
	dialAt mono.Time
}

func (m *Machine) linked() bool { return len(m.member.Linked()) > 0 }

func (m *Machine) surveys() bool {
	return m.running() && (!m.stored.Recovery.KnowsLast || m.stored.Dropped)
}

// surveyAll counts the time, and dials or asks whoever has yet to answer. It reports whether the recovery must go on for that.
func (m *Machine) surveyAll(now mono.Time) bool {
	timed := m.awaitsStrangers()
	if timed {
		if m.countTime(now); !m.awaitsStrangers() { // the answers so far may be as old as the wait
			m.round, m.compared = m.member.RequestRound(), false
		}
	}
	if m.wasPutBack() {
		m.member.ReplaceOriginals()
	}
	linked, absent := m.Unanswered()
	m.member.Seek(len(absent))
	for _, id := range linked {
		m.member.CompareMemberLists(id)
	}
	if _, ended := m.member.Compared(m.round); len(linked) > 0 && ended {
		m.round = m.member.RequestRound()
	}
	if m.linked() && (timed || len(absent) > 0) {
		if m.dialAt <= now {
			m.dialAt = now.Add(min(max(firstRedial, now.Sub(m.beganAt)/16), rarestRedial))
			m.member.Dial(absent)
		}
		m.member.ReviewIn(m.dialAt.Sub(now))
	}
	if m.linked() && (timed || len(linked) > 0) {
		m.member.ReviewIn(reviewEvery)
	}
	return timed || len(linked)+len(absent) > 0
}

// wasPutBack reports whether the recovery is that of a copy. A backup from after a departure joins again without knowing
// its last message.
func (m *Machine) wasPutBack() bool {
	cause := m.cause()
	return cause == folder.CauseBackup || cause == folder.CauseRestoredJoin || cause == folder.CauseCopy ||
		cause == folder.CauseRejoined && !m.stored.Recovery.KnowsLast
}

// awaitsStrangers reports whether members that the folder does not know still get time to turn up. A backup cannot know
// who has joined since, and a member of a crowd knows only some.
func (m *Machine) awaitsStrangers() bool {
	r := m.stored.Recovery
	return m.surveys() && r.Surveyed < surveyTime && (r.Cause == folder.CauseBackup || m.member.IsCrowd())
}

// countTime adds the time since it was last called, if the member was linked and running. The sum is stored ever
// more rarely, so that short runs add up and a long one writes little.
func (m *Machine) countTime(now mono.Time) {
	passed := min(now.Sub(m.countedAt), 2*reviewEvery)
	if m.countedAt = now; !m.linked() {
		return
	}
	m.counted, m.unstored = m.counted+passed, m.unstored+passed
	m.stored.Recovery.Surveyed += passed
	if m.unstored >= max(reviewEvery, m.counted/3) || m.stored.Recovery.Surveyed >= surveyTime {
		m.unstored = 0
		m.member.Store()
	}
}

// Unanswered returns the known members that have yet to answer. A crowd has none: some member is always away, and the
// answers of a sample prove nothing.
func (m *Machine) Unanswered() (linked []link.MemberID, absent []link.Contact) {
	r := m.stored.Recovery
	if !m.surveys() || m.member.IsCrowd() {
		return nil, nil
	}
	absent = m.member.Absent()
	for _, id := range m.UnknownHolders() {
		absent = append(absent, link.Contact{ID: id})
	}
	answered := func(id link.MemberID) bool { return slices.Contains(r.Compared, id) }
	return slices.DeleteFunc(m.member.Linked(), answered), slices.DeleteFunc(absent, func(c link.Contact) bool { return answered(c.ID) })
}

// noteCompared stores whom a round has compared with, since phones are seldom online together. A neighbour counts once
// it has also said who else is there.
func (m *Machine) noteCompared() {
	with, ended := m.member.Compared(m.round)
	m.compared = m.compared || ended
	for _, id := range with {
		if m.wantsAnswerOf(id) && m.member.CompareMemberLists(id) {
			m.noteAnswer(id)
		}
	}
}

func (m *Machine) wantsAnswerOf(id link.MemberID) bool {
	return m.surveys() && !slices.Contains(m.stored.Recovery.Compared, id)
}

func (m *Machine) noteAnswer(id link.MemberID) {
	m.stored.Recovery.Compared = append(slices.Clip(m.stored.Recovery.Compared), id)
	m.member.Store()
}

// Appeal returns the mark that was drawn after the loss, and the members that keepers are to ask in its name.
func (m *Machine) Appeal() (wire.FolderMark, []link.MemberID) {
	ids, absent := m.Unanswered()
	for _, c := range absent {
		ids = append(ids, c.ID)
	}
	return m.stored.Mark, ids
}

// Testified takes the heads with which a member has answered that. It stands for a comparison once the log has them.
func (m *Machine) Testified(by link.MemberID, heads []wire.ID) {
	if m.wantsAnswerOf(by) && !slices.ContainsFunc(heads, func(id wire.ID) bool { return !m.member.Followed(id) }) {
		m.noteAnswer(by)
		m.member.ReviewIn(0)
	}
}

// CompareMemberLists asks the neighbours who else is in the channel, and reports whether all have answered.
func (m *Machine) CompareMemberLists() bool {
	return len(slices.DeleteFunc(m.member.Linked(), m.member.CompareMemberLists)) == 0
}
