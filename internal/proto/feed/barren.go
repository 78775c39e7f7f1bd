package feed

import "kestrel.example/skein/internal/base/mono"

// Barren reports whether the reader has been behind for long enough to be answered, and no read of its node has brought a backlog's bytes since.
func (r *Reader) Barren(now mono.Time) bool {
	return !r.Late && r.Lag(now) >= stall/2+2*r.config.Sessions.Trip() && r.config.Intake.backlogAt < r.behindSince
}
