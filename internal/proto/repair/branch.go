package repair

import (
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
)

// Members that were cut off each come back with a branch of their own. A sweep lists each range from one
// neighbour, who knows few of them, and walking a branch by its cites takes a round trip a bundle. So the
// neighbour that serves a walk is also asked to list the heights just under it.

const (
	// probeDepth is how many fetched bundles in a row make a walk worth a listing.
	probeDepth = 2
	// probeSpan is how many heights are listed: a few packets. A longer branch is probed again, or swept.
	probeSpan = 32
)

// probe is the listing that one neighbour was last asked for, outside a sweep.
type probe struct {
	rest  frame.List
	at    mono.Time
	depth int // of the walk
}

// probeUnder asks a holder of w for a listing, if w is the next step of a walk.
func (f *Fetcher) probeUnder(w *want) {
	if w.depth < probeDepth || w.requests > 0 || w.holders == 0 || f.gettingOn() {
		return
	}
	link := f.links.Best(func(link *neighbour.Link) int {
		if !w.holders.Has(link) || f.links.Now.Sub(f.standings.At(link).probe.at) < f.tripTo(link)+answerSlack {
			return 0
		}
		return 1
	})
	if link != nil {
		f.sendProbe(link, frame.List{From: wire.ID{Height: w.ref.Height - min(w.ref.Height, probeSpan)}, Below: w.ref.Height}, w.depth)
	}
}

// sendProbe sends its request twice. It has no timer: the next step of the walk asks again.
func (f *Fetcher) sendProbe(link *neighbour.Link, list frame.List, depth int) {
	f.standings.At(link).probe = probe{list, f.links.Now, depth}
	for range 2 {
		link.Put(list.Append(f.links.Scratch()))
		f.links.Flush()
	}
}

// probed takes a listing if it answers a probe, and asks for what it shows to be lacking.
func (f *Fetcher) probed(from *neighbour.Link, listing frame.Listing) {
	p := &f.standings.At(from).probe
	if p.rest != listing.List || p.rest.Below == 0 {
		return
	}
	p.rest = frame.List{}
	for _, ref := range listing.IDs {
		if w := f.hinted(from, ref, 0); w != nil {
			w.holders, w.depth = w.holders|from.Mask(), max(w.depth, p.depth)
		}
	}
	if count := len(listing.IDs); count == frame.MaxListing {
		f.sendProbe(from, frame.List{From: listing.IDs[count-1].Next(), Below: listing.List.Below}, p.depth)
	}
}
