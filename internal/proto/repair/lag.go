package repair

import (
	"slices"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
)

// provenSweep is how many bundles a catch-up must have delivered before the stream's heights are believed.
const provenSweep = 16

// Behind returns about how many bundles a catch-up has still to deliver, or 0 if none is making progress.
func (f *Fetcher) Behind() int {
	s := &f.sweep
	if !s.active || f.links.Now.Sub(s.progress) > firstPatience {
		return 0
	}
	behind, listed := len(s.issued), s.next
	for _, r := range slices.Backward(s.ranges) {
		if behind += len(r.refs); !r.listed() {
			listed = r.rest.From.Height
		}
	}
	// One neighbour's word does not count for what nobody has listed.
	until := min(s.until, f.channelTop()) + 1
	return behind + int(min(float64(until-min(listed, until))*frame.MaxListing*3/4/float64(s.span), 1<<30))
}

// Lags reports whether the channel has come much further than this member.
func (f *Fetcher) Lags() bool { return f.channelTop() > f.host.Top()+f.heightsOf(lagHeights) }

// FarBehind reports whether it is in a long catch-up that makes progress.
func (f *Fetcher) FarBehind() bool { return f.gettingOn() && f.channelTop() > f.host.Top()+farOff }

// Advancing reports whether a sweep has delivered something in the last few seconds. It may have ended since,
// with a cite that no listing showed holding up the rest.
func (f *Fetcher) Advancing() bool { return f.links.Now < f.advancingUntil }

// WillReach reports whether a catch-up that makes progress will come to height, though not soon.
func (f *Fetcher) WillReach(height uint64) bool {
	return f.Advancing() && height > f.host.Top()+f.heightsOf(4*lagHeights) && f.Lags()
}

// channelTop returns how far the channel has come, by the word of most neighbours. But most may be catching
// up themselves, so while history keeps coming two will do, or the stream itself.
func (f *Fetcher) channelTop() uint64 {
	tops := f.links.Tops(make([]uint64, 0, mesh.MaxPeers))
	switch {
	case len(tops) == 0:
		return 0
	case !f.gettingOn():
		return tops[len(tops)/2]
	}
	top := tops[max(len(tops)/2, len(tops)-2)]
	if f.sweep.delivered >= provenSweep {
		top = max(top, slices.Min(f.streamed[:]))
	}
	return top
}

func (f *Fetcher) noteStreamed(height uint64) {
	copy(f.streamed[1:], f.streamed[:])
	f.streamed[0] = height
}
