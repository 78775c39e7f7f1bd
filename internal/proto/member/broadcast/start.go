package broadcast

import (
	"kestrel.example/skein/internal/base/mono"
)

// Finding links under load takes seconds. So a member finds them before there is a stream, in a rehearsal, and the
// mesh keeps them dormant until traffic calls for them.

// start is what a member keeps from one stream, or rehearsal, to the next.
type start struct {
	// It rehearses until rehearsesUntil, and last did so for a channel of so many members.
	rehearsesUntil mono.Time
	members        int
	// staleAt is when its links will have lain dormant for too long.
	staleAt mono.Time
	// links is how many it had when it came to rest.
	links int
}

// Awake reports whether the member keeps the links and the orders that stripes need.
func (s *Spreader) Awake() bool { return s.role.ready }

// rehearsing reports whether the member is finding links although there is no stream. It does when it has joined, when
// the channel has doubled, and before the links' keys expire. Phones restart too often to do it at each start.
func (s *Spreader) rehearsing(now mono.Time) bool {
	st := &s.start
	if !s.setting.Plans || s.role.metered {
		return false
	}
	if s.role.ready || st.staleAt == 0 {
		st.staleAt = now.Add(planLife)
	}
	if s.due(now, st.staleAt) || s.setting.Members > 2*st.members && !s.setting.Restarted {
		st.rehearsesUntil, st.members = now.Add(rehearsal), s.setting.Members
	}
	return !s.due(now, st.rehearsesUntil)
}

// linked reports whether the member has most of the links that it can expect: to everybody in a small channel, and
// otherwise those that it had when it came to rest.
func (s *Spreader) linked() bool {
	expected := s.start.links
	if s.small() && s.setting.Members > pairCensus {
		expected = s.setting.Members - 1
	}
	return expected > 0 && 4*len(s.group.Peers()) >= 3*expected
}
