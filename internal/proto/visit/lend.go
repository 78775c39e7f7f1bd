package visit

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A lender has the log, so it is the one to find where a borrower's lack begins. It walks down from what is wanted and from what
// the borrower has, highest first, until only the second is left.

const (
	// walkStep is how many bundles it reads in one tick.
	walkStep = 256
	// walkLead is from how far above what is wanted it follows what the borrower has.
	walkLead = 256
	// maxPlanned is more bundles than any tray holds.
	maxPlanned = deskLoans / 2 / loanCost
)

// standpoint is what a walk knows of an ID. A later one overrules an earlier one.
type standpoint byte

const (
	lacked standpoint = iota
	// packedInLacked and packedInHad are for the messages of a bundle that the walk has passed.
	packedInLacked
	hadByBorrower
	packedInHad
)

type step struct {
	id wire.ID
	standpoint
}

// lending is the work on one order.
type lending struct {
	order
	seat int
	// edge holds where the walk goes on, and plan what is to be lent, both in ascending order once the walk has ended.
	edge   []step
	plan   []wire.ID
	walked bool
}

// lendable returns nil for what the member has not delivered, so that a half-sent message holds up nobody else.
func (v *Visitor) lendable(id wire.ID) *wire.Bundle {
	if !v.member.OnDisk(id) {
		return nil
	}
	return v.member.Bundle(id)
}

func (v *Visitor) canLend(id wire.ID) bool { return v.lendable(id) != nil }

func (v *Visitor) beginLending(seat int, o order) *lending {
	l := &lending{order: o, seat: seat}
	l.named = those(o.named, v.canLend)
	roots := v.roots(l)
	for _, id := range roots {
		l.mark(id, lacked)
	}
	for _, id := range o.has {
		if id.Height <= topOf(roots)+walkLead {
			l.mark(id, hadByBorrower)
		}
	}
	return l
}

// roots returns, in ascending order, where the walk begins. All above the borrower's log is new to it, so if that overfills the tray, nothing higher need be read.
func (v *Visitor) roots(l *lending) []wire.ID {
	above := v.member.List(wire.ID{Height: max(topOf(l.has)+1, l.floor)}, topOf(l.named), make([]wire.ID, 0, maxPlanned))
	room := l.room
	for i, id := range above {
		if l.inTray(id) {
			continue
		}
		if b := v.lendable(id); b != nil {
			room -= loanOf(b).size()
		}
		if room < 0 {
			lower := those(l.named, func(named wire.ID) bool { return named.Compare(id) < 0 })
			return slices.SortedFunc(slices.Values(append(lower, above[:i+1]...)), wire.ID.Compare)
		}
	}
	return l.named
}

// inTray may be wrong by chance, until the keeper names the ID.
func (l *lending) inTray(id wire.ID) bool {
	_, found := slices.BinarySearch(l.haves, shortHash(id))
	return found && !among(l.named, id)
}

func (l *lending) mark(id wire.ID, s standpoint) {
	if at, found := slices.BinarySearchFunc(l.edge, id, func(s step, id wire.ID) int { return s.id.Compare(id) }); found {
		l.edge[at].standpoint = max(l.edge[at].standpoint, s)
	} else if id.Height >= l.floor || among(l.named, id) {
		l.edge = slices.Insert(l.edge, at, step{id, s})
	}
}

// walk goes on for a while.
func (v *Visitor) walk(l *lending) {
	for range walkStep {
		if !l.lacksMore() {
			l.edge, l.walked = nil, true
			slices.Reverse(l.plan)
			return
		}
		s := l.edge[len(l.edge)-1]
		l.edge = l.edge[:len(l.edge)-1]
		lends := s.standpoint == lacked || among(l.named, s.id)
		if !lends && s.standpoint != hadByBorrower {
			continue
		}
		b := v.lendable(s.id)
		if b == nil {
			continue
		}
		if lends && !l.inTray(s.id) {
			l.plan = append(l.plan[max(0, len(l.plan)+1-maxPlanned):], s.id)
		}
		cited, packed := lacked, packedInLacked
		if s.standpoint >= hadByBorrower {
			cited, packed = hadByBorrower, packedInHad
		}
		for _, id := range b.Cites {
			l.mark(id, cited)
		}
		for _, id := range b.Contents.Messages {
			l.mark(id, packed)
		}
	}
}

func (l *lending) lacksMore() bool {
	for _, s := range slices.Backward(l.edge) {
		if s.standpoint == lacked || among(l.named, s.id) {
			return true
		}
	}
	return false
}

// nextLoad takes up to so many bytes off the plan.
func (v *Visitor) nextLoad(l *lending, bytes int, begun bookmark) (next load) {
	for ; len(l.plan) > 0; l.plan = l.plan[1:] {
		b := v.lendable(l.plan[0])
		if b == nil {
			continue
		}
		if !next.add(b.ID, b.Raw, bytes, begun) {
			if next.part.ends() {
				l.plan = l.plan[1:]
			}
			break
		}
		bytes -= len(b.Raw)
	}
	return next
}
