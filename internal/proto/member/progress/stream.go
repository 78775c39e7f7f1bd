package progress

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

const (
	// Silence is after how long without a bundle there is no stream to protect.
	Silence = 600 * time.Millisecond
	// Stubborn is the longest that repair takes for one gap, in a channel with room.
	Stubborn = 3 * time.Second
)

// Stream is what a member has seen of the carrier's live bundles.
type Stream struct {
	// flowedAt is when one was last delivered as it came, and heardAt when one last came.
	flowedAt, heardAt mono.Time
	// parkedSince is when the first came of those that have all been parked since.
	parkedSince mono.Time
}

// NewStream returns that of a member that has seen none.
func NewStream() Stream { return Stream{flowedAt: mono.LongAgo, heardAt: mono.LongAgo} }

// Heard takes one that has come, and says whether it was delivered at once.
func (s *Stream) Heard(now mono.Time, delivered bool) {
	if delivered {
		s.flowedAt = now
	}
	if s.flowedAt == now || now.Sub(s.heardAt) > Stubborn {
		s.parkedSince = now
	}
	s.heardAt = now
}

// Published takes one that the member has made as the carrier.
func (s *Stream) Published(now mono.Time) { s.flowedAt = now }

// Flows reports whether they are being delivered as they come.
func (s *Stream) Flows(now mono.Time) bool { return now.Sub(s.flowedAt) < Silence }

// Works reports whether one has been delivered as it came within the time that the repair of a gap may take.
func (s *Stream) Works(now mono.Time) bool { return now.Sub(s.flowedAt) < Stubborn }

// SilentAt returns when there is no stream to protect, unless another bundle comes. A gap does not end a stream.
func (s *Stream) SilentAt() mono.Time { return max(s.flowedAt, s.heardAt).Add(Silence) }

// ParkedFor returns for how long they have been coming with none delivered, or 0 if none come.
func (s *Stream) ParkedFor(now mono.Time) time.Duration {
	if now.Sub(s.heardAt) >= Silence {
		return 0
	}
	return s.heardAt.Sub(s.parkedSince)
}
