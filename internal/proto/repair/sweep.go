package repair

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
)

const (
	// farAhead is how many heights above its own top a member takes to mean that it fell behind.
	// Nearer gaps are walked one cite at a time, which costs a round trip each.
	farAhead = 8
	// lagHeights is how far behind most of its neighbours a member must be to lag: over half a second of a stream.
	lagHeights = 24
	// deepWalk is how long such a walk gets before heights are listed instead.
	deepWalk = 3
	// firstSpan and maxSpan are heights to a listing. The span adapts so that a listing fills one packet.
	firstSpan, maxSpan = 64, 1 << 14
	// maxRanges is how many listings may be under way or waiting to be fetched, and maxListed how many
	// bundles may wait in one range.
	maxRanges, maxListed = 192, 8 * frame.MaxListing
	// enoughListed is how many bundles may be listed ahead of those asked for, per bundle that fits the window.
	// That lasts while a listing is asked for several times.
	enoughListed = 4
	// horizon is how far above its own top a member lists. Heights leave no wide gaps, so this is never a
	// limit unless a neighbour has made one up.
	horizon = 1 << 16

	// firstPatience is how long a sweep waits at a bundle that is not delivered before it passes on.
	firstPatience, maxPatience = 3 * time.Second, time.Minute
	// After a sweep that delivered nothing the next waits for firstRest, then twice as long each time, up to maxRest.
	firstRest, maxRest = 250 * time.Millisecond, 2 * time.Second
)

// heights is a range of heights that is being listed.
type heights struct {
	rest   frame.List // what is not listed yet; empty once From reaches Below
	refs   []wire.ID  // listed, and not yet asked for
	lister *neighbour.Link
	due    mono.Time
	tries  int
}

func (h *heights) listed() bool { return h.rest.From.Height >= h.rest.Below }

// sweep is a catch-up: it goes up through heights, lists the bundles there, and fetches those that are
// lacking in an order that can be delivered as they come.
type sweep struct {
	active      bool
	from, next  uint64 // where it began, and the first height not yet in a range
	until       uint64 // the last height to cover
	span, reach uint64 // heights to a listing; heights to go back by when a cite lies below from
	guides      neighbour.Mask

	ranges []*heights
	issued []wire.ID // asked for and not delivered, in order
	// flying counts those of them that are not complete, and delivered those that have left issued.
	flying, delivered int

	window window

	// progress is when it last delivered a bundle, or began if the sweep before it did.
	began, progress mono.Time
	// evicted is true if a parked bundle was dropped since issued was last checked.
	evicted  bool
	fruitful bool
	// sounding is true while it looks for the foot of a side branch. It lists one range and fetches nothing.
	sounding bool
	rest     time.Duration // since the last one ended, at due
	// passed is true if it has passed over bundles that it could not get, when the top was passedTop.
	passed    bool
	passedTop uint64
	patience  time.Duration
	due       mono.Time
}

func (s *sweep) deadline() mono.Time {
	if !s.active {
		return mono.Never
	}
	return s.due
}

// front returns the lowest height that the sweep has still to see delivered.
func (s *sweep) front() uint64 {
	switch {
	case len(s.issued) > 0:
		return s.issued[0].Height
	case len(s.ranges) == 0:
		return s.next
	case len(s.ranges[0].refs) > 0:
		return s.ranges[0].refs[0].Height
	}
	return s.ranges[0].rest.From.Height
}

// sweepAhead starts or extends a sweep if w lies far above all that is delivered.
func (f *Fetcher) sweepAhead(w *want) {
	top, near := f.host.Top(), f.heightsOf(farAhead)
	switch {
	case w.ref.Height <= top+near:
	case f.sweep.active:
		f.cover(top+1, w)
	default:
		// Bundles were on their way when it fell behind, and not only higher ones.
		f.cover(top+1-min(top, near), w)
	}
}

// leftToSweep reports whether w, which is due, can wait for a sweep that will reach it.
func (f *Fetcher) leftToSweep(w *want) bool {
	s := &f.sweep
	if w.id == (wire.ID{}) && w.assembly == nil {
		return false
	}
	f.sweepAhead(w)
	f.probeUnder(w)
	if w.depth >= f.walkLimit(w.ref.Height) && w.requests == 0 && (!s.active || w.ref.Height < s.from || w.ref.Height > s.until) && !f.gettingOn() {
		s.reach = min(max(firstSpan, 2*s.reach), 1<<40)
		from := w.ref.Height - min(s.reach, w.ref.Height)
		if f.cover(from, w); s.active && s.next == from && w.holders != 0 {
			s.sounding, s.guides = true, w.holders
		}
	}
	return s.active && w.assembly == nil && w.ref.Height > s.front()+f.heightsOf(farAhead) && w.ref.Height <= s.until &&
		f.links.Now.Sub(s.progress) < firstPatience
}

// walkLimit returns how deep a walk at height gets before a sweep goes back for it. From far down, that sweep
// has many heights to list on its way up again, so a probe is tried first.
func (f *Fetcher) walkLimit(height uint64) int {
	if height+farOff < f.host.Top() {
		return deepWalk + 2
	}
	return deepWalk
}

// gettingOn reports whether a long catch-up has delivered something lately. A side branch far below can then
// wait: to go back for it, the sweep would have to list all the heights in between again.
func (f *Fetcher) gettingOn() bool {
	s := &f.sweep
	return s.active && s.fruitful && s.until > f.host.Top()+farOff && f.links.Now.Sub(s.progress) < 3*firstPatience
}

// cover makes the sweep take in the heights from from up to w's.
func (f *Fetcher) cover(from uint64, w *want) {
	s, now := &f.sweep, f.links.Now
	if !s.active {
		if now < s.due.Add(s.rest) {
			return
		}
		*s = sweep{
			span: firstSpan, reach: min(s.reach, firstSpan), window: window{size: firstWindow, probing: true},
			patience: firstPatience, flying: s.flying, progress: s.progress, rest: s.rest,
		}
		if s.rest == 0 {
			s.progress = now
		}
	}
	// What it passed over is tried again once the top has moved, and otherwise now and then.
	passed := from+maxSpan/64 < s.front() && (s.passed && f.host.Top() > s.passedTop+farAhead || now.Sub(s.began) > s.patience)
	if !s.active || from < s.from || passed {
		s.active, s.from, s.next, s.began = true, from, from, now
		s.ranges, s.issued, s.passed = nil, nil, false
	}
	s.until, s.guides, s.due = max(s.until, w.ref.Height), s.guides|w.holders, now
}

// Listing takes the answer to a request for a listing.
func (f *Fetcher) Listing(from *neighbour.Link, listing frame.Listing) {
	f.probed(from, listing)
	s := &f.sweep
	at := slices.IndexFunc(s.ranges, func(r *heights) bool { return r.rest == listing.List && !r.listed() })
	if at < 0 || len(s.ranges[at].refs) > maxListed {
		return
	}
	r, count := s.ranges[at], len(listing.IDs)
	width := r.rest.Below - r.rest.From.Height
	r.rest.From, r.lister, r.due, r.tries = wire.ID{Height: r.rest.Below}, from, f.links.Now, 0
	if count == frame.MaxListing {
		last := listing.IDs[count-1]
		r.rest.From = last.Next()
		width = last.Height - listing.List.From.Height + 1
	} else if reached := reachOf(from, listing); reached < r.rest.Below {
		// It has not come that far, so the rest is for later, or for another.
		if r.rest.From = (wire.ID{Height: reached}); reached <= listing.List.From.Height {
			r.rest.From = listing.List.From
		}
		r.due, width = f.links.Now.Add(heldBackoff/2), 0
	}
	if width > 0 && width >= s.span/2 || count == frame.MaxListing {
		s.span = max(1, min(width*frame.MaxListing*3/4/uint64(count+1), 8*s.span, maxSpan))
	}
	for _, ref := range listing.IDs {
		if !f.host.Stashed(ref) && !f.host.Delivered(ref) {
			r.refs = append(r.refs, ref)
		}
	}
	if s.sounding {
		f.sound(r, listing.List)
	}
	f.advanceSweep()
}

// sound goes further down if the lowest range, as first listed, lacks bundles in its lower half. A branch
// that is fetched from its foot is delivered as it comes, and then this member can serve it too.
func (f *Fetcher) sound(r *heights, listed frame.List) {
	s := &f.sweep
	s.sounding = len(r.refs) > 0 && s.from > 0 && r.refs[0].Height < (listed.From.Height+listed.Below)/2
	if s.sounding {
		s.reach = min(2*s.reach, 1<<40)
		s.from -= min(s.reach, s.from)
		s.next, s.ranges, s.began = s.from, nil, f.links.Now
	}
}

// reachOf returns the first height that a listing cannot speak for.
func reachOf(from *neighbour.Link, listing frame.Listing) uint64 {
	if count := len(listing.IDs); count > 0 {
		return max(from.Top, listing.IDs[count-1].Height) + 1
	}
	return from.Top + 1
}

func (f *Fetcher) advanceSweep() {
	s, now := &f.sweep, f.links.Now
	if !s.active {
		return
	}
	f.retire()
	f.issue()
	for f.listsMore() {
		below := min(s.next+s.span, s.until+1)
		s.ranges = append(s.ranges, &heights{rest: frame.List{From: wire.ID{Height: s.next}, Below: below}, due: now})
		s.next = below
	}
	s.due = now.Add(heldBackoff)
	for _, r := range s.ranges {
		if !r.listed() && r.due <= now {
			f.list(r)
		}
		if !r.listed() {
			s.due = min(s.due, r.due)
		}
	}
	if s.active = len(s.ranges) > 0 || len(s.issued) > 0; !s.active {
		s.due, s.rest = now, max(firstRest, min(2*s.rest, maxRest))
		if s.fruitful {
			s.rest = 0
		}
	}
}

// listsMore reports whether the sweep should open another range.
func (f *Fetcher) listsMore() bool {
	s := &f.sweep
	wanted := int(enoughListed*s.window.size/f.typicalSize)/frame.MaxListing + 2
	if s.sounding {
		wanted = 1
	}
	return len(s.ranges) < min(wanted, maxRanges) && s.next <= min(s.until, f.host.Top()+horizon)
}

// retire forgets what is delivered. If the sweep is stuck it passes on, with more patience the next
// time; and it ends if neighbours' claims bring nothing at all.
func (f *Fetcher) retire() {
	s, now := &f.sweep, f.links.Now
	for len(s.issued) > 0 && (f.host.Delivered(s.issued[0]) || f.overtaken()) {
		s.issued, s.progress, s.patience, s.fruitful = s.issued[1:], now, firstPatience, true
		s.delivered, f.advancingUntil = s.delivered+1, now.Add(3*firstPatience)
	}
	if s.evicted && len(s.issued) > 0 && !f.underWay(s.issued[0]) {
		// It came and was evicted, and so may those after it have been.
		s.ranges, s.issued, s.evicted = slices.Insert(s.ranges, 0, &heights{refs: s.issued}), nil, false
	}
	if now.Sub(max(s.progress, s.began)) < s.patience {
		return
	}
	if len(s.issued) == 0 {
		s.ranges, s.next = nil, s.until+1
	}
	s.issued, s.began, s.patience = nil, now, min(2*s.patience, maxPatience)
	s.passed, s.passedTop = true, f.host.Top()
}

// overtaken reports whether the sweep's first bundle is parked while the next is delivered. Then it is on a side
// branch, and what it waits for is fetched by its cites.
func (f *Fetcher) overtaken() bool {
	issued := f.sweep.issued
	return len(issued) > 1 && f.wants[issued[0]] == nil && f.host.Delivered(issued[1]) && f.host.HoldsRef(issued[0])
}

// underWay reports whether a bundle that the sweep has asked for is parked, or still being fetched for it.
func (f *Fetcher) underWay(ref wire.ID) bool {
	w := f.wants[ref]
	return w != nil && (w.history || w.awaited != 0) || f.host.HoldsRef(ref)
}

// Extend makes the catch-up go on as far as a bundle that is stashed.
func (f *Fetcher) Extend(to wire.ID) {
	if s := &f.sweep; s.active {
		s.until = max(s.until, to.Height)
	} else {
		f.sweepAhead(&want{ref: to})
	}
}
