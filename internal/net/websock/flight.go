package websock

import (
	"context"
	"time"
)

const (
	// In bytes, leastWindow is what a line of 32 kbit/s takes without loss, and firstWindow what TCP itself begins with.
	leastWindow, firstWindow = 6 << 10, 14 << 10
	// The window is what the line has carried in a span of two round trips, within these bounds.
	leastSpan, mostSpan = 700 * time.Millisecond, 1500 * time.Millisecond
	// The system has no event for an acknowledgement, so a writer that waits looks this often.
	soonestLook, rarestLook = time.Millisecond, 20 * time.Millisecond
	// markEvery bounds the marks that a flight holds.
	markEvery = 10 * time.Millisecond
)

// flight bounds the bytes that TCP has on their way. Left to itself, TCP sends a burst into a thin line's short queue, and then
// holds up all later packets for the many seconds that it takes to repair the losses.
type flight struct {
	unacknowledged  func() int
	window, written int
	// sent has the totals that were written and are not yet acknowledged, and acknowledged those of the last span.
	sent, acknowledged []mark
	// trip is the least time that an acknowledgement was seen to take, or 0 before the first.
	trip time.Duration
	// fullSince is when the writer began to be held back, or zero if the line has been idle since.
	fullSince time.Time
}

// mark is a count of bytes since the stream began.
type mark struct {
	at    time.Time
	total int
}

// await returns once so many more bytes may be written.
func (f *flight) await(ctx context.Context, bytes int) error {
	for began := time.Now(); !f.hasRoom(time.Now(), bytes); {
		select {
		case <-time.After(min(max(time.Since(began)/8, soonestLook), rarestLook)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// full reports whether the writer has been held back since the line was last idle.
func (f *flight) full() bool { return !f.fullSince.IsZero() }

func (f *flight) wrote(now time.Time, bytes int) {
	f.written += bytes
	f.sent = appendMark(f.sent, mark{now, f.written})
}

func appendMark(marks []mark, m mark) []mark {
	if len(marks) > 0 && m.at.Sub(marks[len(marks)-1].at) < markEvery {
		return marks
	}
	return append(marks, m)
}

// hasRoom grows the window at once, and shrinks it only after it has been full for a whole span.
func (f *flight) hasRoom(now time.Time, bytes int) bool {
	inFlight := f.unacknowledged()
	total := f.written - inFlight
	for ; len(f.sent) > 0 && f.sent[0].total <= total; f.sent = f.sent[1:] {
		if trip := now.Sub(f.sent[0].at); f.trip == 0 || trip < f.trip {
			f.trip = trip
		}
	}
	span := min(max(2*f.trip, leastSpan), mostSpan)
	f.acknowledged = appendMark(f.acknowledged, mark{now, total})
	for now.Sub(f.acknowledged[0].at) > span {
		f.acknowledged = f.acknowledged[1:]
	}
	carried := max(total-f.acknowledged[0].total, leastWindow)
	switch {
	case inFlight == 0:
		f.fullSince = time.Time{}
	case !f.full() && inFlight+bytes > f.window:
		f.fullSince = now
	}
	if carried > f.window || f.full() && now.Sub(f.fullSince) > span {
		f.window = carried
	}
	return inFlight+bytes <= f.window
}
