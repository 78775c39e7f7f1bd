package repair

import (
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/proto/neighbour"
)

const (
	// warySilences is when pieces already held come under suspicion: a false one can stall an assembly.
	warySilences = 4

	// heldBackoff caps the wait between requests for a bundle that a neighbour has. It bounds how long
	// a member stays stuck after the network recovers.
	heldBackoff = 300 * time.Millisecond
	// unheldBackoff caps it for a bundle that no neighbour claims.
	unheldBackoff = 4 * time.Second
	// answerSlack is added to a round trip for jitter and the server's own work.
	answerSlack = 25 * time.Millisecond

	// maxSlack caps what overload adds to that.
	maxSlack = 2 * time.Second

	// hedgedPieces is the most pieces that are asked of two neighbours at once.
	hedgedPieces = 3
)

// gauge takes whether an answer came in time. Late ones mean that this member or its network is
// overloaded, and that asking again only adds to the load.
func (f *Fetcher) gauge(w *want, timely bool) {
	if timely {
		f.slack -= f.slack / 16
	} else if w.requests > max(1, w.lateFor) { // one answer has many pieces, and none to a first request is late
		w.lateFor = w.requests
		f.slack = min(f.slack+f.slack/4+answerSlack/4, maxSlack)
	}
}

func (f *Fetcher) ask(w *want) {
	server := w.server
	if server == nil || w.silences > 0 {
		server = f.choose(w)
	}
	if server == nil {
		f.schedule(w, heldBackoff)
		return
	}
	if w.silences >= warySilences && w.assembly != nil && !w.history || w.wary && server != w.server {
		w.dropPieces()
	}
	f.assign(w, server)
	request := f.request(w)
	f.send(w, server, request)
	switch {
	case f.hedges(w):
		if second := f.choose(w); second != nil && second != server {
			request.Flags |= frame.WantFromEnd
			f.send(w, second, request)
		}
	case !w.history && !f.links.Crowded():
		f.links.Flush()
		f.send(w, server, request)
	}
	w.requests++
	w.askedAt = f.links.Now
	f.schedule(w, f.timeout(w, server))
}

// hedges reports whether w is so cheap that a second answer costs less than waiting out a lost first one.
func (f *Fetcher) hedges(w *want) bool {
	if w.history {
		return !w.wary && f.urgent(w, 3)
	}
	if w.wary || f.slack > answerSlack || f.links.Jammed() {
		return false
	}
	if w.assembly != nil {
		return w.assembly.Short() <= hedgedPieces
	}
	return w.silences > 0 && f.typicalSize <= piece.MaxLen
}

// urgent reports whether history that has been asked for so often is worth spare bytes. All that came
// since waits for it, so it is worth them sooner when there is little room left for that.
func (f *Fetcher) urgent(w *want, requests int) bool {
	if f.sweep.window.starved && f.windowUsed() > 0.5 {
		return false
	}
	if len(f.sweep.ranges) <= 1 && float64(f.sweep.flying)*f.typicalSize < minWindow {
		requests = 1 // the last few cost little, and are all that the app waits for
		if f.typicalSize <= piece.MaxLen {
			requests = 0
		}
	} else if f.undelivered() > maxUndelivered*3/4 {
		requests--
	}
	return w.requests >= requests
}

func (f *Fetcher) request(w *want) frame.Want {
	request := frame.Want{ID: w.ref, Spare: 1}
	if a := w.assembly; a != nil {
		request.Have, request.Spare = a.Have(), min(frame.MaxSpare, a.Short()/3+1)
		if a.Shape().Striped {
			request.Flags |= frame.WantStriped
		}
	}
	if w.enclosed {
		request.Flags |= frame.WantAgain
	}
	if w.history {
		request.Flags |= frame.WantHistory
		if w.requests > 0 {
			request.Flags |= frame.WantAgain
		}
		if !f.urgent(w, 2) || f.hedges(w) && w.requests < 5 { // at first, a second server is spare enough
			request.Spare = 0
		}
	}
	return request
}

func (f *Fetcher) send(w *want, to *neighbour.Link, request frame.Want) {
	w.asked |= to.Mask()
	w.awaited |= to.Mask()
	f.links.Counters.Requests++
	to.Put(request.Append(f.links.Scratch()))
}

func (f *Fetcher) timeout(w *want, server *neighbour.Link) time.Duration {
	trip := f.tripTo(server)
	wait := trip + trip/8 + answerSlack
	if w.history {
		wait += min(4*f.sweep.window.delay, historyWait+answerSlack)
		if f.links.Now.Sub(f.sweep.progress) < firstPatience/2 {
			return wait // others are answered, so this one was lost by chance
		}
	}
	limit := heldBackoff
	if w.holders == 0 && f.links.Now.Sub(w.born) >= searchAfter {
		limit = unheldBackoff
	}
	return max(wait, min(wait<<min(w.silences/2, 8), limit))
}

// choose returns the neighbour most likely to answer for w. It goes round all likely ones before it asks
// any twice, and tries unlikely ones now and then, since a claim may be false.
func (f *Fetcher) choose(w *want) *neighbour.Link {
	if w.history {
		return f.chooseAgain(w)
	}
	likely := w.holders | f.likelyHolders(w.ref.Height)
	if likely&^w.asked == 0 && w.silences%2 == 0 {
		w.asked &= w.awaited
	}
	return f.links.Best(func(link *neighbour.Link) int {
		if w.awaited.Has(link) || link.Floor > w.ref.Height && !w.holders.Has(link) {
			return 0
		}
		points := 1 + maxStrikes - f.standings.At(link).strikes
		if likely.Has(link) {
			points += 3
		}
		if w.holders.Has(link) {
			points += 4
		}
		if link.Spent() && (w.silences == 0 || !likely.Has(link)) { // later on, it may be the only holder
			points = 1
		}
		if !w.asked.Has(link) {
			points += 8
		}
		return points
	})
}
