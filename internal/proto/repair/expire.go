package repair

import (
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/flow"
)

const (
	// searchAfter is how long plain requests get before a search, which involves the whole channel.
	searchAfter = 3 * time.Second
	// hintSilences is how many requests a bundle that nothing waits for is worth. If it exists, a
	// summary names it again.
	hintSilences = 6
	// historySilences is the same for catch-up, whose requests a busy neighbour drops on purpose.
	historySilences = 30
	// maxStrikes is how many unanswered requests in a row count against a neighbour.
	maxStrikes = 3
	// In a jam a member makes jamRate requests a second, and jamGain more for each bundle that they bring.
	// Just after one it makes twice as many.
	jamRate, jamGain = 8, 1.2
	// farOff is how many heights above the top a want that must wait is looked at only rarely.
	farOff = 1024
	// crowdedFor is how long an eviction holds back requests for what lies as high.
	crowdedFor = 500 * time.Millisecond
)

// askLimit is the requests a second that a member makes outside a catch-up.
var askLimit = flow.Limit{Rate: 600, Burst: 200}

// nextLimit is the further requests a second for what could be delivered at once. Thousands of wants behind
// a gap would otherwise leave none for the gap itself.
var nextLimit = flow.Limit{Rate: 50, Burst: 10}

// expire acts on a want that is due: it gives up, waits, or asks.
func (f *Fetcher) expire(w *want) {
	if w.awaited == 0 && f.leftShadowed(w) {
		return
	}
	if f.queuedAtServer(w) {
		f.schedule(w, trailing)
		return
	}
	if w.requests > 0 && w.awaited != 0 || len(f.links.All) == 0 {
		w.silences++
		if w.history && f.windowUsed() > 0.5 {
			f.sweep.window.silence(f.typicalSize, f.links.Group().LossIn())
		}
	}
	f.strike(w)
	needed := w.id != wire.ID{} && f.host.Needs(w.id)
	if !needed && (!f.worthAsking(w) || !w.history && f.unfounded(w)) || needed && f.givesUp(w) {
		f.remove(w)
		return
	}
	if !w.history && f.putOff(w, needed) {
		return
	}
	if w.history && f.pastWindow(w) {
		f.schedule(w, heldBackoff)
		return
	}
	if needed && w.silences > 0 && f.links.Now.Sub(w.born) >= searchAfter && (!f.links.Crowded() || f.links.Now.Sub(w.born) >= 10*searchAfter) {
		f.noteUnheld(w)
		f.host.Unanswered(w.id)
	}
	f.ask(w)
}

// queuedAtServer reports whether w's server is still answering earlier requests for history.
func (f *Fetcher) queuedAtServer(w *want) bool {
	if !w.history || w.server == nil || !w.awaited.Has(w.server) || f.links.Now.Sub(w.askedAt) > firstPatience/2 {
		return false
	}
	s := f.standings.At(w.server)
	return s.answered <= w.askedAt && f.links.Now.Sub(s.answeredAt) < trailing
}

// putOff reports whether w must not be asked for now, and then has it wait. Without this, the requests of
// a member that is behind would crowd out the answers, and what it fetched would evict what it had. A want
// that nothing waits for is dropped instead: a summary or a listing names it again.
func (f *Fetcher) putOff(w *want, needed bool) bool {
	now, wait := f.links.Now, heldBackoff
	switch {
	case f.leftToSweep(w) || f.crowded(w.ref.Height):
		if w.ref.Height > f.host.Top()+farOff {
			wait = firstPatience
		}
	case f.leftEnclosed(w):
		wait = f.enclosedWait()
	case f.links.Recovering():
		if f.asksInJam(w, needed) {
			return false
		}
		wait = firstPatience / 2
	case f.asking.Take(now, askLimit, f.askCost(w)) || needed && w.ref.Height <= f.host.Top()+1 && f.askingNext.Take(now, nextLimit, 1):
		return false
	default:
		needed, wait = true, heldBackoff/2
	}
	if needed {
		f.schedule(w, wait/2+time.Duration(f.links.Rand.Int64N(int64(wait))))
	} else {
		f.remove(w)
	}
	return true
}

// asksInJam reports whether w may be asked for while the network is jammed. Requests then follow the answers.
func (f *Fetcher) asksInJam(w *want, needed bool) bool {
	now := f.links.Now
	limit := flow.Limit{Rate: jamRate + jamGain*f.pursuit.fruit.Rate(now, fruitMemory), Burst: jamRate}
	if !f.links.Jammed() {
		limit.Rate, limit.Burst = 2*limit.Rate, 2*limit.Burst
	}
	if !needed && w.assembly == nil {
		limit.Burst /= 2 // the other half is kept for what holds up the stream
	}
	return f.askingInJam.Take(now, limit, 1)
}

// askCost returns how much of askLimit a request for w takes. Neighbours serve such requests before
// history, so during a long catch-up they would crowd out the very bundles that everything waits for.
func (f *Fetcher) askCost(w *want) int {
	const outOfTurn = 20
	if s := &f.sweep; s.active && len(s.issued) >= lagHeights && w.ref.Height > s.front() {
		return outOfTurn
	}
	return 1
}

// crowded reports whether a bundle of that height would only be evicted. One just above the top never is
// taken to be, whatever a neighbour has had parked. Any other is while a sweep is stuck.
func (f *Fetcher) crowded(height uint64) bool {
	now := f.links.Now
	stuck := f.sweep.active && now.Sub(f.sweep.progress) > firstPatience
	return now < f.crowdedUntil && (height >= f.ceiling || stuck) && height > f.host.Top()+f.heightsOf(lagHeights)
}

func (f *Fetcher) strike(w *want) {
	if w.awaited == 0 {
		return
	}
	for _, link := range f.links.All {
		if w.awaited.Has(link) {
			standing := f.standings.At(link)
			standing.strikes = min(standing.strikes+1, maxStrikes)
		}
	}
	w.awaited = 0
}

func (f *Fetcher) worthAsking(w *want) bool {
	if w.id == (wire.ID{}) && f.host.HoldsRef(w.ref) || w.id != (wire.ID{}) && f.host.Holds(w.id) {
		return false
	}
	// A neighbour that keeps sending false pieces never falls silent, so requests are bounded too.
	if w.history {
		return w.silences < historySilences && w.requests < 2*historySilences
	}
	return w.silences < hintSilences && w.requests < 4*hintSilences
}
