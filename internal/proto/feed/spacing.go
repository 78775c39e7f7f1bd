package feed

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// A keeper that is short of CPU sends each follower several bundles at once, which takes full packets and little parity. It also
// tells them so, and those that have another keeper move there. The followers of the other keepers notice nothing.

const (
	// The spacing is twice the keeper's lag, up to longestSpacing. That leaves a follower time to get the heads that a seat has named.
	longestSpacing = 600 * time.Millisecond
	// A lag counts for spacingMemory after it was last noted.
	spacingMemory = time.Second
	// All keepers may be late. So a reader leaves a late one at most every leaveLateEvery.
	leaveLateEvery = 30 * time.Second
)

// NoteLag says by how much the keeper is late, or 0.
func (e *Egress) NoteLag(now mono.Time, lag time.Duration) {
	e.spacing, e.spacedUntil = min(2*lag, longestSpacing), now.Add(spacingMemory)
}

// spacing returns the least time between two chunks for a follower.
func (s *Server) spacing(now mono.Time) time.Duration {
	if s.egress == nil || now >= s.egress.spacedUntil {
		return 0
	}
	return s.egress.spacing
}

// heldUntil returns when a stream may have its next chunk. Siblings and mirrors never wait.
func (st *stream) heldUntil(now mono.Time) mono.Time {
	if !st.counted || !st.stands || !st.plan.atEnd {
		return now
	}
	return st.suppliedAt.Add(st.server.spacing(now))
}

// leavesLate reports whether the reader is to leave its mirror, since that has said that it is late.
func (r *Reader) leavesLate(now mono.Time, d *read) bool {
	return d.late && r.Roomy && !r.Late && len(r.mirrors) > 1 && now >= r.leaveLateAt
}
