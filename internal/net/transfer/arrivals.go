package transfer

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// arrivals tracks which cells of a flow have come, and decides when a missing one counts as lost.
type arrivals struct {
	highest uint32
	// Each cell up to judged has either come or counts as lost. The server has had the report on those before settled.
	judged, settled uint32
	// gaps holds the missing cells, by ascending number.
	gaps []gap
	// lateness is about the longest time by which a cell has been overtaken lately.
	lateness peak
}

type gap struct {
	number uint32
	// rebuilt is true if parity has replaced the cell, so that the server need not repeat it.
	rebuilt bool
	// outage is true if the line passed nothing for a while as the cell was lost.
	outage bool
	// noticedAt is when a cell with a higher number came.
	noticedAt mono.Time
}

// plausible reports whether an honest server can have used a number. It keeps the list of gaps bounded.
func (a *arrivals) plausible(number uint32) bool {
	return number <= a.highest || len(a.gaps)+int(min(number-a.highest, 8*maxWindow)) < 8*maxWindow
}

func (a *arrivals) find(number uint32) (int, bool) {
	return slices.BinarySearchFunc(a.gaps, number, func(g gap, number uint32) int { return cmp.Compare(g.number, number) })
}

// add notes that a cell has come, and reports whether for the first time.
func (a *arrivals) add(now mono.Time, number uint32, afterOutage bool) bool {
	if number > a.highest {
		for missing := a.highest + 1; missing < number; missing++ {
			a.gaps = append(a.gaps, gap{number: missing, outage: afterOutage, noticedAt: now})
		}
		a.highest = number
		return true
	}
	at, found := a.find(number)
	if found {
		a.lateness.add(now, now.Sub(a.gaps[at].noticedAt))
		a.gaps = slices.Delete(a.gaps, at, at+1)
	}
	return found
}

// rebuilt notes that parity has replaced a cell, and reports whether the cell was missing.
func (a *arrivals) rebuilt(number uint32) bool {
	at, found := a.find(number)
	if found {
		a.gaps[at].rebuilt = true
	}
	return found
}

func (a *arrivals) wasRebuilt(number uint32) bool {
	at, found := a.find(number)
	return found && a.gaps[at].rebuilt
}

// settle notes that the server has had the report on all cells before a number.
func (a *arrivals) settle(number uint32) {
	a.settled = max(a.settled, min(number, a.judged+1))
	at, _ := a.find(a.settled)
	a.gaps = a.gaps[at:]
}

// patience returns how long a cell may be overtaken before it counts as lost.
func (a *arrivals) patience(trip time.Duration) time.Duration {
	return min(max(a.lateness.value*5/4, trip/8, time.Millisecond), 2*trip)
}

// judgeAt returns when the next missing cell will count as lost.
func (a *arrivals) judgeAt(trip time.Duration) mono.Time {
	if at, _ := a.find(a.judged + 1); at < len(a.gaps) {
		return a.gaps[at].noticedAt.Add(a.patience(trip))
	}
	return mono.Never
}

// judge calls verdict for each further cell whose fate is now known, in the order of their numbers.
func (a *arrivals) judge(now mono.Time, trip time.Duration, verdict func(lost, outage bool)) {
	if a.judged == a.highest {
		return
	}
	at, _ := a.find(a.judged + 1)
	for patience := a.patience(trip); a.judged < a.highest; a.judged++ {
		lost := at < len(a.gaps) && a.gaps[at].number == a.judged+1
		if lost && now < a.gaps[at].noticedAt.Add(patience) {
			return
		}
		verdict(lost, lost && a.gaps[at].outage)
		if lost {
			at++
		}
	}
}

// report fills in what a request says of the cells, and reports whether all that was judged had room.
func (a *arrivals) report(q *request) bool {
	q.from, q.through, q.lost = a.settled, a.judged+1, q.lost[:0]
	blocks, blockEnd := 0, uint32(0)
	for _, g := range a.gaps {
		switch {
		case g.number >= q.through:
			return true
		case g.rebuilt:
		case g.number < blockEnd:
			q.lost = append(q.lost, g.number)
		case blocks == maxBlocks:
			q.through = g.number
			return false
		default:
			blocks, blockEnd = blocks+1, g.number+blockCells
			q.lost = append(q.lost, g.number)
		}
	}
	return true
}
