package rpc

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// A page is the answer to a call, so no session paces it. An app that pages through the history would take the keeper's whole line. So the
// long pages of all channels take turns, at the rate that the streams have too. Each takes its bytes from the streams, so the two end up with half each.

const (
	// A page of up to freePage bytes costs nothing, like the answer to any other call.
	freePage = 4 << 10
	// A page has about the bytes that the keeper may send in pageBurst, which bounds the queue that it leaves on the line.
	pageBurst = 50 * time.Millisecond
	// longestTurn bounds a page's wait for its turn. Pages get shorter as the wait nears that.
	longestTurn = 2 * time.Second
)

// pageRoom returns how many bytes a page may have that has to take its turn.
func (a *Allowance) pageRoom(now mono.Time) int {
	free := 1 - float64(a.pageTurn(now).Sub(now))/float64(longestTurn)
	return int(free * max(shortPage, a.Budget()*pageBurst.Seconds()))
}

func (a *Allowance) pageTurn(now mono.Time) mono.Time {
	return min(max(now, a.pagesUntil), now.Add(longestTurn))
}

// chargePage returns when a page of that size has its turn.
func (a *Allowance) chargePage(now mono.Time, bytes int) mono.Time {
	if bytes <= freePage {
		return now
	}
	turn := a.pageTurn(now)
	a.pagesUntil = turn.Add(time.Duration(float64(bytes) / a.Rate(now) * float64(time.Second)))
	a.links.Add(now, linksMemory, float64(bytes))
	return turn
}
