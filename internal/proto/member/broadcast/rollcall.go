package broadcast

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
)

// A parent is judged by the whole bundles that it misses. When many die at once, the stream stops or few bundles become
// whole, so that would take seconds. Either sign has the silent neighbours pinged. That costs only packets, so it may go
// by pieces that have not been verified.

const (
	// From watchedSlot bytes a second of one stripe, about 75 messages, a stream has no pause as long as stalled.
	watchedSlot, stalled = peakSlot / 4, fresh / 2
	// Loss alone hardly ever leaves a quarter of the parents, and leastSilent, without a piece of suspectBundles in a row.
	suspectBundles, leastSilent = 3, 3
)

// rollCall is the state of that watch.
type rollCall struct {
	at mono.Time
	// sighted holds the latest bundles of which a parent has sent a piece, newest first.
	sighted [8]uint64
	// due holds the stripes that the newest has for this member.
	due piece.Set
}

// watchStream pings its silent neighbours once when a heavy stream stops. It has probably lost its crew, and other members with it.
func (s *Spreader) watchStream(now mono.Time) {
	st := &s.stream
	if s.small() || s.slotRate(now) <= watchedSlot || s.memberList.at >= st.at || st.at.Sub(st.began) < time.Second {
		return
	}
	if s.due(now, max(st.at.Add(max(stalled, 6*s.hop())), s.memberList.at.Add(news/2))) {
		s.callRoll(now, stalled)
	}
}

// sight takes a parent's piece. The first of a bundle shows that the pieces of the last but one have had time to come.
func (s *Spreader) sight(now mono.Time, p frame.Piece) {
	r := &s.memberList
	if slices.Contains(r.sighted[:], p.ID.Prefix()) {
		return
	}
	copy(r.sighted[1:], r.sighted[:])
	r.sighted[0] = p.ID.Prefix()
	due := r.due
	r.due = piece.First(p.ID, p.Shape.Enough(s.ownLoss()))
	parents, silent := 0, 0
	for _, peer := range s.group.Peers() {
		l := s.links.At(peer)
		owed := l.told.Stripes & l.heard.Granted
		if owed == 0 || peer.Doubted {
			l.unseen = 0
			continue
		}
		if parents++; owed&due != 0 {
			l.unseen = min(l.unseen+1, suspectBundles)
		}
		if l.unseen == suspectBundles && now.Sub(peer.Heard) > 3*s.hop() {
			silent++
		}
	}
	whole := func(rec record) bool { return rec.whole && rec.id.Prefix() == r.sighted[2] }
	// Queues can make parents seem silent again and again, and must not be filled further by pings.
	if silent >= max(leastSilent, parents/4) && now.Sub(r.at) >= 2*news && (3*silent > parents || !slices.ContainsFunc(s.stream.recent, whole)) {
		s.callRoll(now, stalled/2)
	}
}

// alarmed reports whether the member has just pinged its silent neighbours. Until orders have followed the answers, it sends all parity.
func (s *Spreader) alarmed(now mono.Time) bool {
	return s.memberList.at != 0 && now.Sub(s.memberList.at) < fresh
}

func (s *Spreader) callRoll(now mono.Time, silent time.Duration) {
	if now.Sub(s.memberList.at) >= news/2 {
		s.memberList.at = now
		s.group.RollCall(now, silent)
		s.wake(now.Add(4 * s.hop()))
	}
}
