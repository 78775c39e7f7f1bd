package election

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// The crew of a channel with keepers is its three seats, so it dies with the fleet. The members that have links then choose a new one
// while the followers are still dialling, and do not wait for an author's complaint. A member stands once a neighbour has lost the seats too.

// orphanCandidates is about how many find that out at the same moment.
const orphanCandidates = 8

// SetOrphaned says whether all the seats of a busy channel have stopped answering the member.
func (e *Election) SetOrphaned(now mono.Time, orphaned bool) {
	switch {
	case !orphaned:
		e.orphanedAt = 0
	case e.orphanedAt == 0:
		if e.orphanedAt = now; e.orphaned(now) {
			e.askOfStall(now)
		}
	}
}

// orphaned reports whether the carrier is a seat, and the seats have just been lost. Their last bundles may still be spreading.
func (e *Election) orphaned(now mono.Time) bool {
	return now.Sub(e.orphanedAt) < busyHold && e.roster.Staffed() && e.lostSeat(e.roster.Carrier)
}

func (e *Election) lostSeat(key wire.Key) bool { return e.orphanedAt != 0 && e.Seat(key) >= 0 }

// standAsOrphan follows a neighbour's word that the stream has stalled.
func (e *Election) standAsOrphan(now mono.Time) {
	if e.orphaned(now) && e.Member.Able() {
		e.countDown(now, Stagger(e.Rand, orphanCandidates, time.Second).Seconds()/2)
	}
}
