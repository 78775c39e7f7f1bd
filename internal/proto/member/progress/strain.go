package progress

import (
	"math/rand/v2"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// A message costs a member several times as much CPU from the mesh as from a keeper's feed. So a member that has been short of
// CPU stays with the feed for a while, or the shortage would return as soon as all its like went back to the mesh.
const shortestStrain, longestStrain = 10 * time.Second, 5 * time.Minute

// For lagMemory after a shortage, the member reads the feed at intervals: of intervalLags times its lag, within these bounds.
const lagMemory, intervalLags, shortestInterval, longestInterval = 4 * time.Second, 2, 500 * time.Millisecond, 3 * time.Second

// Strain remembers that a member has been unable to keep up. The zero value remembers nothing.
type Strain struct {
	until mono.Time
	hold  time.Duration
	// notedAt is when it last could not keep up.
	notedAt mono.Time
	// It reads the feed at that interval until slowUntil.
	interval  time.Duration
	slowUntil mono.Time
}

// Note says that the member cannot keep up just now.
func (s *Strain) Note(now mono.Time, random *rand.Rand) {
	if !s.Holds(now) {
		s.hold = shortestStrain + time.Duration(random.Int64N(int64(shortestStrain))) // so that a crowd does not return at once
	}
	s.notedAt, s.until = now, now.Add(s.hold)
}

// Slow says that the member cannot even afford to follow each bundle. It is late by lag, which may be 0.
func (s *Strain) Slow(now mono.Time, lag time.Duration) {
	s.interval, s.slowUntil = min(max(shortestInterval, intervalLags*lag), longestInterval), now.Add(lagMemory)
}

// Prolong says that the member has yet to catch up. That keeps a strain from ending, for up to longestStrain after its cause.
func (s *Strain) Prolong(now mono.Time) {
	if s.Holds(now) {
		s.until = max(s.until, min(now.Add(shortestStrain), s.notedAt.Add(longestStrain)))
	}
}

// Interval returns at what interval the member is to read the feed, or 0 if it is to follow each bundle.
func (s *Strain) Interval(now mono.Time) time.Duration {
	if now >= s.slowUntil {
		return 0
	}
	return s.interval
}

// Holds reports whether the member is to stay with the feed.
func (s *Strain) Holds(now mono.Time) bool { return now < s.until }
