package repair

import (
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/neighbour"
)

// A bundle may cite a message that travels inside another bundle. Fetched by itself, that message would be
// sent, checked and stored twice, and would become a head. So its want waits for the bundle. It is asked
// for in the end all the same, since a member can publish a bundle that will never be delivered.

// Such a want waits about this long at a time: in a member that keeps up, and in one that is behind.
const enclosedWait, enclosedWaitBehind = time.Second, 3 * time.Second

// enclosedLimit is how many of them a second are asked for by a member that is behind.
var enclosedLimit = flow.Limit{Rate: 0.5, Burst: 2}

// Inside takes the answer that a wanted message is in a packed bundle.
func (f *Fetcher) Inside(from *neighbour.Link, inside frame.Inside) {
	w := f.wants[inside.Message]
	if w == nil || !w.asked.Has(from) || w.enclosed || w.history {
		return
	}
	w.enclosed, w.awaited, w.silences, w.holders = true, 0, 0, w.holders|from.Mask()
	f.standings.At(from).strikes = 0
	if w.within = inside.Bundle.Height; f.onlyCopied(w) {
		f.schedule(w, 0)
		return
	}
	f.schedule(w, f.enclosedWait())
	if outer := f.hinted(from, inside.Bundle, 0); outer != nil {
		outer.holders, outer.depth = outer.holders|from.Mask(), max(outer.depth, w.depth)
	}
}

// leftShadowed reports whether w, which is due, waits for a bundle that it seems to be in.
func (f *Fetcher) leftShadowed(w *want) bool {
	w.shadowed = !w.named && !w.history && !f.AtDeadEnd() && f.host.Shadowed(w.id)
	if w.shadowed {
		f.schedule(w, f.enclosedWait()/2)
	}
	return w.shadowed
}

// leftEnclosed reports whether w, which is due, goes on waiting for the bundle that it is in.
func (f *Fetcher) leftEnclosed(w *want) bool {
	if !w.enclosed || f.onlyCopied(w) {
		return false
	}
	if !f.sweep.active && !f.Lags() || f.AtDeadEnd() {
		return false
	}
	flowing := f.gettingOn() && f.links.Now.Sub(f.sweep.progress) < enclosedWait // so it holds up no history
	return flowing || w.ref.Height > f.host.Top()+1 || !f.askingEnclosed.Take(f.links.Now, enclosedLimit, 1)
}

// onlyCopied reports whether the bundle that holds w may itself wait for something that cites w. Far above the
// top that is not yet what holds up delivery, and it would fetch whole chains of one author's messages alone.
func (f *Fetcher) onlyCopied(w *want) bool {
	return w.within <= f.host.Top()+f.heightsOf(lagHeights) && f.host.AwaitedUpTo(w.id, w.within)
}

// noteUnheld notes a dead end if w, which something waits for, has long been asked for and nobody claims it.
func (f *Fetcher) noteUnheld(w *want) {
	if now := f.links.Now; w.holders == 0 && w.silences >= hintSilences && now.Sub(w.born) >= 2*searchAfter {
		f.deadEndUntil = now.Add(2*unheldBackoff + maxSlack)
	}
}

// AtDeadEnd reports whether something is waited for that no neighbour claims. The bundles behind it may
// never be delivered, while their messages reach the others another way.
func (f *Fetcher) AtDeadEnd() bool { return f.links.Now < f.deadEndUntil }

func (f *Fetcher) enclosedWait() time.Duration {
	if f.sweep.active || f.Lags() {
		return enclosedWaitBehind
	}
	return enclosedWait + 4*f.slack
}
