package progress

import (
	"cmp"
	"math/rand/v2"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// A message costs a member several times as much CPU from the mesh as from a keeper's feed. So a member that has been short of
// CPU stays with the feed for a while, or the shortage would return as soon as all its like went back to the mesh.
const shortestStrain, longestStrain = 10 * time.Second, 5 * time.Minute

// For lagMemory after a shortage, the member reads the feed at intervals: of intervalLags times its lag, within these bounds.
const lagMemory, intervalLags, shortestInterval, longestInterval = 4 * time.Second, 4, 500 * time.Millisecond, 3 * time.Second

// Keepers may be silent because the mesh takes the processors that they share with it. So a member of a crowd gives silent keepers
// keepersTurn, and then its neighbours neighboursTurn, for as long as the strain and the silence last.
const keepersTurn, neighboursTurn = time.Minute, 20 * time.Second

// Strain remembers that a member has been unable to keep up. The zero value remembers nothing.
type Strain struct {
	until mono.Time
	hold  time.Duration
	// The member last lagged by lag at notedAt.
	notedAt mono.Time
	lag     time.Duration
	// silentSince is when the keepers stopped serving a strained member, or 0.
	silentSince mono.Time
}

// Note says that the member cannot keep up just now. A strain that returns soon after the last one ended is remembered for twice as long.
func (s *Strain) Note(now mono.Time, lag time.Duration, random *rand.Rand) {
	if s.notedAt, s.lag = now, lag; !s.Holds(now) {
		s.BeginKeepersTurn()
	}
	switch {
	case s.Holds(now):
	case s.until != 0 && now.Sub(s.until) < longestStrain:
		s.hold = min(2*s.hold, longestStrain)
	default:
		s.hold = shortestStrain + time.Duration(random.Int64N(int64(shortestStrain))) // so that a crowd does not return at once
	}
	s.until = now.Add(s.hold)
}

// Prolong says that the member has yet to catch up. That keeps a strain from ending, for up to longestStrain after its cause.
func (s *Strain) Prolong(now mono.Time) {
	if s.Holds(now) {
		s.until = max(s.until, min(now.Add(shortestStrain), s.notedAt.Add(longestStrain)))
	}
}

// Interval returns at what interval the member is to read the feed, or 0 if it is to follow each bundle.
func (s *Strain) Interval(now mono.Time) time.Duration {
	if s.until == 0 || now.Sub(s.notedAt) >= lagMemory {
		return 0
	}
	return min(max(shortestInterval, intervalLags*s.lag), longestInterval)
}

// AwaitsKeepers reports whether a strained member is to go on waiting for its keepers. Served is true while they answer.
func (s *Strain) AwaitsKeepers(now mono.Time, served bool) bool {
	if served {
		s.BeginKeepersTurn()
		return true
	}
	s.silentSince = cmp.Or(s.silentSince, now)
	return now.Sub(s.silentSince)%(keepersTurn+neighboursTurn) < keepersTurn
}

// BeginKeepersTurn forgets how long the keepers have been silent.
func (s *Strain) BeginKeepersTurn() { s.silentSince = 0 }

// Holds reports whether the member is to stay with the feed.
func (s *Strain) Holds(now mono.Time) bool { return now < s.until }
