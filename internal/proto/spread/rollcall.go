package spread

import "kestrel.example/skein/internal/base/mono"

const (
	// From watchedSlot bytes a second of one stripe, about 75 messages, a stream has no pause as long as stalled.
	watchedSlot, stalled = peakSlot / 4, fresh / 2
)

// watchStream has the neighbours checked once when a large channel's heavy stream stops. It has probably lost its crew,
// and other members with it. Parents are judged by the bundles that they miss, so without this the next carrier would
// send into links that are dead.
func (s *Spreader) watchStream(now mono.Time) {
	st := &s.stream
	if s.setting.Members < largeChannel || s.slotRate(now) <= watchedSlot || st.calledAt >= st.at {
		return
	}
	if s.due(now, max(st.at.Add(stalled), st.calledAt.Add(news))) {
		st.calledAt = now
		s.group.RollCall(now, stalled)
	}
}
