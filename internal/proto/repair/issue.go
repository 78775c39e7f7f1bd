package repair

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/neighbour"
)

const (
	// maxUndelivered bounds the memory for what is fetched beyond the first bundle that is not delivered yet.
	// A parked bundle takes about parkedShare times its size, and parkedExtra. A stashed one takes its size and stashedExtra.
	maxUndelivered           = 6 << 20
	parkedShare, parkedExtra = 2.5, 700
	stashedExtra             = 100
	// firstFlight is the most bundles asked for before any is delivered, since their size is only a guess till then.
	firstFlight = 128
	// requestBytes is the most that one packet of requests asks for: 10 ms of a phone's uplink.
	requestBytes = 12 << 10
)

// issue asks for listed bundles, as far as the window allows.
func (f *Fetcher) issue() {
	s := &f.sweep
	batch := max(1, int(requestBytes/f.typicalSize))
	for len(s.ranges) > 0 {
		r := s.ranges[0]
		if len(r.refs) == 0 {
			if !r.listed() {
				return
			}
			s.ranges = s.ranges[1:]
			continue
		}
		if float64(s.flying+batch)*f.typicalSize > s.window.size && s.flying > 0 || s.flying >= firstFlight+4*s.delivered {
			return
		}
		if f.undelivered() > maxUndelivered || f.crowded(r.refs[0].Height) {
			return
		}
		var listed neighbour.Mask
		if slices.Contains(f.links.All, r.lister) {
			listed = r.lister.Mask()
		}
		count := min(batch, len(r.refs))
		server := f.chooseServer(r.refs[count-1].Height, listed, 0)
		for _, ref := range r.refs[:count] {
			f.fetchHistory(ref, listed, server)
		}
		r.refs = r.refs[count:]
	}
}

// windowUsed returns what is being fetched as a share of the window. It is over 1 after the window has shrunk.
func (f *Fetcher) windowUsed() float64 {
	return float64(f.sweep.flying) * f.typicalSize / max(f.sweep.window.size, minWindow)
}

// pastWindow reports whether history that is due to be asked for again must wait, because the window has
// shrunk far below what is being fetched. The lowest go first, so that they can be delivered and served on.
func (f *Fetcher) pastWindow(w *want) bool {
	s := &f.sweep
	fit := 2 * int(s.window.size/f.typicalSize+1)
	return s.flying > fit && len(s.issued) > fit && w.ref.Height > s.issued[fit].Height
}

// undelivered returns the memory for all that the sweep has asked for and not seen delivered.
func (f *Fetcher) undelivered() float64 {
	issued, each := f.sweep.issued, parkedShare*f.typicalSize+parkedExtra
	if len(issued) > 0 && f.WillReach(issued[len(issued)-1].Height) {
		each = f.typicalSize + stashedExtra
	}
	return float64(len(issued)) * each
}

func (f *Fetcher) fetchHistory(ref wire.ID, holders neighbour.Mask, server *neighbour.Link) {
	if f.host.Delivered(ref) {
		return
	}
	// One that is parked counts too: it takes room, and may yet be evicted.
	f.sweep.issued = append(f.sweep.issued, ref)
	w := f.wants[ref]
	if w == nil && f.host.HoldsRef(ref) {
		return
	}
	if w == nil {
		w = f.add(ref)
	}
	w.holders |= holders
	if w.history || w.awaited != 0 {
		return
	}
	w.history, w.server, w.silences = true, nil, 0
	f.sweep.flying++
	f.assign(w, server)
	f.ask(w)
}
