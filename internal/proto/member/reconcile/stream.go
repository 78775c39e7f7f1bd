package reconcile

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

const (
	// A stream is leastRun bundles that came unasked, usually under slowestGap apart. A silence of endGap ends it.
	leastRun, slowestGap, endGap = 12, 2 * time.Second, 15 * time.Second
	// A stream has stalled after stallGaps usual gaps, which messages written at random leave once in 150 times.
	// longestStall bounds that, and so the time until the loss of its last bundle is noticed.
	stallGaps, longestStall = 5, 5 * time.Second
	// waryRun is the bundles that must come unasked after a loss. One loss makes more likely, as on a radio with outages.
	waryRun = 48
	// gapMemory is how many gaps the usual gap is averaged over.
	gapMemory = 12
	// leastSources is the neighbours with which a member misses few enough bundles to wait for the next one's cite.
	leastSources = 4
)

// stream tells whether bundles reach a member so steadily that it needs no prompt summaries.
type stream struct {
	// arrivedAt is when the last bundle came unasked, and loggedAt when the log last changed.
	arrivedAt, loggedAt mono.Time
	// run counts the bundles since the stream began, and gap is the usual time between them.
	run int
	gap time.Duration
	// wary counts down from waryRun.
	wary int
}

func (s *stream) arrived(now mono.Time, asked bool) {
	if asked {
		s.wary = waryRun
		return
	}
	gap := now.Sub(s.arrivedAt)
	s.arrivedAt, s.wary = now, max(0, s.wary-1)
	if gap > endGap {
		s.run = 0
		return
	}
	s.run++
	s.gap += (gap - s.gap) / time.Duration(min(s.run, gapMemory))
}

// stallsAt returns when the stream has stalled, unless a bundle both arrives and is logged by then.
func (s *stream) stallsAt() mono.Time {
	return min(s.arrivedAt, s.loggedAt).Add(min(max(stallGaps*s.gap, leastLull), longestStall))
}

// follows reports whether a member with so many links can count on the stream to show its losses.
func (s *stream) follows(now mono.Time, links int) bool {
	if s.run < leastRun || now >= s.stallsAt() {
		return false
	}
	fast := stallGaps*s.gap <= period // the next cite comes as soon as a summary would
	return fast || s.gap < slowestGap && links >= leastSources && s.wary == 0
}
