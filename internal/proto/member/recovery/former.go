package recovery

import (
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// A member that leaves keeps the heads of its log, which cover all that its app has sent or read. If it joins again it
// recovers until it has these former heads back.

// Finding is what a member knows of an ID that its log lacks.
type Finding struct {
	// Cited is true if a parked message waits for it.
	Cited bool
	// Recalled is true if a neighbour remembers having trimmed it, and Bygone if one says that it went with the last member.
	Recalled, Bygone bool
}

// IsFormerHead reports whether the member waits for id, or cites it, only because it had it before it left.
func (m *Machine) IsFormerHead(id wire.ID) bool {
	return m.cause() == folder.CauseRejoined && slices.Contains(m.stored.Recovery.Awaited, id) || slices.Contains(m.stored.Follows, id)
}

// UnknownHolders returns the members that may have kept the former heads, and of which no member list has said anything since.
// They stay off the member list, which would pass them on for good, since they may have left with nobody to tell.
func (m *Machine) UnknownHolders() []link.MemberID {
	return slices.DeleteFunc(slices.Clone(m.stored.Holders), m.member.AccountsFor)
}

// forgoGone stops the wait for former heads that may be gone everywhere: they had expired here, or no member stayed to
// take them. One that is missing is dropped. One that has expired at a neighbour too is cited, as if this member had stayed.
func (m *Machine) forgoGone() {
	if m.cause() == folder.CauseRejoined || m.cause() == folder.CauseRestoredJoin {
		m.CompareMemberLists()
	}
	for _, id := range m.stored.Expired {
		if m.member.Search(id).Recalled && slices.Contains(m.stored.Recovery.Awaited, id) {
			m.stopAwaiting(id)
		}
	}
	for _, id := range m.member.Missing() {
		if id.Height < m.stored.GoneUnder || slices.Contains(m.stored.Expired, id) || m.member.Search(id).Bygone {
			if m.Forgo(id) {
				m.member.EndSearch(id)
			}
		}
	}
}

// Forgo drops id if it is a former head that nothing else waits for, and reports whether it has. A member that is away
// may hold it, so if there is one this member waits for all, as a backup does.
func (m *Machine) Forgo(id wire.ID) bool {
	found := m.member.Search(id)
	if !m.IsFormerHead(id) || found.Cited {
		return false
	}
	m.keepFollowing(func(other wire.ID) bool { return other != id })
	m.stopAwaiting(id)
	if found.Bygone { // all the others had left before that neighbour did
		m.stored.Holders = nil
	}
	if !m.CompareMemberLists() || m.member.MissesAny() || m.member.IsCrowd() || len(m.UnknownHolders()) > 0 {
		m.SetKnowsLast(false)
	}
	return true
}

// keepFollowing forgets the former heads that fail a test.
func (m *Machine) keepFollowing(keep func(wire.ID) bool) {
	follows := slices.DeleteFunc(slices.Clone(m.stored.Follows), func(id wire.ID) bool { return !keep(id) })
	if len(follows) < len(m.stored.Follows) {
		m.stored.Follows = follows
		m.member.Store()
	}
}

func (m *Machine) stopAwaiting(id wire.ID) {
	r := &m.stored.Recovery
	r.Awaited = slices.DeleteFunc(slices.Clone(r.Awaited), func(other wire.ID) bool { return other == id })
	m.member.Store()
	m.member.ReviewIn(0)
}
