package repair

import (
	"time"

	"kestrel.example/skein/internal/proto/mono"
)

const (
	// outage is a silence between stripes in which a member has probably missed several bundles, and
	// longestOutage one after which it is the stream that has paused, or a summary starts the catch-up.
	outage, longestOutage = 250 * time.Millisecond, 2 * time.Second
	// A stripe shows that bundles were missed if it lies more than missedBundles above the top. Up to
	// lateBundles under the top may have been on their way still.
	missedBundles, lateBundles = 2, 4
	// liveliness is how lately a neighbour in a busy channel must have sent something to be out of any outage.
	liveliness = 100 * time.Millisecond
)

// noteStripe takes the want of a stripe that came unasked. After an outage it lists the heights in between
// at once. To walk down the cites would take a round trip for each bundle, after waiting for this one.
func (f *Fetcher) noteStripe(w *want) {
	silence := f.links.Now.Sub(f.stripedAt)
	if f.stripedAt = f.links.Now; silence < outage || silence > longestOutage || f.sweep.active {
		return
	}
	if top := f.host.Top(); w.ref.Height > top+f.heightsOf(missedBundles) {
		f.cover(top+1-min(top, f.heightsOf(lateBundles)), w)
		f.sweep.until = w.ref.Height - 1
	}
}

// lively reports whether a neighbour that was last heard then is relaying the stream.
func (f *Fetcher) lively(heard mono.Time) bool {
	return f.links.Lazy && f.links.Now.Sub(heard) < liveliness
}
