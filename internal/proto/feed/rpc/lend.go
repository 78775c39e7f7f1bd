package rpc

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed"
)

// A lender has the log, so it is the one to find where a borrower's lack begins.

// maxPlanned is more bundles than any loan queue holds.
const maxPlanned = handlerLoans / 2 / loanCost

// lending is the work on one order.
type lending struct {
	order
	seat int
	// Once walked is true, walk.Found holds what is yet to be lent.
	walk   feed.Walk
	walked bool
}

// lendable returns nil for what the member has not delivered, so that a half-sent message holds up nobody else.
func (v *Client) lendable(id wire.ID) *wire.Bundle {
	if !v.member.OnDisk(id) {
		return nil
	}
	return v.member.Bundle(id)
}

func (v *Client) canLend(id wire.ID) bool { return v.lendable(id) != nil }

func (v *Client) beginLending(seat int, o order) *lending {
	l := &lending{order: o, seat: seat}
	l.named = those(o.named, v.canLend)
	l.walk = feed.Walk{Wanted: l.named, Floor: l.floor, Limit: maxPlanned, Load: v.lendable, Omits: l.inLoanQueue}
	l.walk.Begin(v.roots(l), o.has)
	return l
}

// roots returns, in ascending order, where the walk begins. All above the borrower's log is new to it, so if that overfills the loan queue, nothing higher need be read.
func (v *Client) roots(l *lending) []wire.ID {
	above := v.member.List(wire.ID{Height: max(topOf(l.has)+1, l.floor)}, topOf(l.named), make([]wire.ID, 0, maxPlanned))
	room := l.room
	for i, id := range above {
		if l.inLoanQueue(id) {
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

// inLoanQueue may be wrong by chance, until the keeper names the ID.
func (l *lending) inLoanQueue(id wire.ID) bool {
	_, found := slices.BinarySearch(l.haves, feed.ShortHash(id))
	return found && !among(l.named, id)
}

// nextLoad takes up to so many bytes off the plan.
func (v *Client) nextLoad(l *lending, bytes int, begun bookmark) (next load) {
	for ; len(l.walk.Found) > 0; l.walk.Found = l.walk.Found[1:] {
		b := v.lendable(l.walk.Found[0])
		if b == nil {
			continue
		}
		if !next.add(b.ID, b.Raw, bytes, begun) {
			if next.part.ends() {
				l.walk.Found = l.walk.Found[1:]
			}
			break
		}
		bytes -= len(b.Raw)
	}
	return next
}
