package aclsync

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/net/mesh"
)

// intake says how far the member is with a neighbour's records.
func (e *Exchange) intake(l *link) frame.Intake {
	switch {
	case e.Member.Changing():
		return frame.IntakeStoring
	case l.admitted && l.theirs.Admits && e.differs(l) >= record.OfJoins:
		return frame.IntakeDone
	}
	return frame.IntakeUnknown
}

// holds reports whether a neighbour has on disk all the member's standing records that it would take, but for joins.
// From a key with no role it takes only the owner's.
func (e *Exchange) holds(l *link) bool {
	same := e.matches(&l.theirs, record.OfOwner) && (e.matches(&l.theirs, record.OfModerators) || !e.hasRole(e.Self))
	return same && l.theirs.Intake != frame.IntakeStoring || l.theirs.Intake == frame.IntakeDone && l.echoed >= l.changed
}

// Holders counts the neighbours with a role that pass a test, and those of them that hold the member's records.
func (e *Exchange) Holders(counts func(*mesh.Peer) bool) (holders, all int) {
	for _, p := range e.peers {
		if !e.hasRole(p.Key) || !counts(p) {
			continue
		}
		if all++; e.holds(e.links.At(p)) {
			holders++
		}
	}
	return holders, all
}

// Press says whether to go on asking each neighbour for a tally until it is a holder.
func (e *Exchange) Press(now mono.Time, pressing bool) { e.pressing, e.due = pressing, now }

// Pressing returns what Press was last told.
func (e *Exchange) Pressing() bool { return e.pressing }

// press asks ever more rarely, since a neighbour's disk may stay full.
func (e *Exchange) press(now mono.Time, p *mesh.Peer) {
	if l := e.links.At(p); e.pressing && l.tellAt == mono.Never && e.hasRole(p.Key) && !e.holds(l) {
		e.tell(p, now.Add(retryPause(p, l.pressed)))
		l.pressed++
	}
}

// Heard reports whether the member has all that a neighbour's tallies have told of, but for joins.
func (e *Exchange) Heard(p *mesh.Peer) bool {
	l := e.links.At(p)
	return l.theirs.Serial > 0 && e.differs(l) >= record.OfJoins
}

// HeardSinceAsk reports whether some neighbour has answered the last Ask, and the member has all its records, but for joins.
func (e *Exchange) HeardSinceAsk() bool {
	return slices.ContainsFunc(e.admitted, func(p *mesh.Peer) bool {
		l := e.links.At(p)
		return l.theirs.Admits && l.echoed >= l.asked && e.Heard(p)
	})
}

// Told reports whether a neighbour has had a tally of all the member's records, but for joins.
func (e *Exchange) Told(p *mesh.Peer) bool { return e.links.At(p).echoed >= e.links.At(p).changed }
