package visit

import (
	"cmp"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// A pass fetches, by height, all from just under the log's top up to the IDs that are known to be lacking. A branch that
// reaches further down then shows as a gap, and each further pass goes deeper than the last. Nearly always one pass does.

const (
	// The first pass starts firstDepth heights lower than it must, and each next one deepening times as far.
	firstDepth, deepening = 3, 8
	// maxPulls is how many pages are on their way at once: enough to fill a line while one waits for a lost packet.
	maxPulls = 6
	// firstStride is how many heights a page spans until their size is known.
	firstStride = 256
)

type pulling struct {
	sources [fleet.Seats]source
	// The present pass is for the IDs in named, and has yet to ask for the spans, lowest first.
	named []wire.ID
	spans []span
	// turn is the seat that is asked next.
	turn          int
	depth, stride uint64
	pulls         []*pull
	// taking counts the answers whose bundles are being verified.
	taking int
}

// source is what is known of one keeper's log.
type source struct {
	heads []wire.ID
	// tried holds the IDs that it has been asked for since it named those.
	tried map[wire.ID]bool
}

func (s *source) top() uint64 {
	if len(s.heads) == 0 {
		return 0
	}
	return s.heads[len(s.heads)-1].Height
}

type pull struct {
	span
	seat int
	call *session.Call
}

func (v *Visitor) heard(seat int, heads []wire.ID) { v.sources[seat] = source{heads: heads} }

// Pulling reports whether bundles are on their way.
func (v *Visitor) Pulling() bool { return len(v.pulls)+v.taking > 0 }

// Top returns the greatest height that a keeper has named.
func (v *Visitor) Top() (top uint64) {
	for _, s := range v.sources {
		top = max(top, s.top())
	}
	return top
}

func (v *Visitor) stopPulling() {
	for _, p := range v.pulls {
		v.Sessions.Cancel(p.call)
	}
	v.pulling = pulling{taking: v.taking}
}

func (v *Visitor) tickPull(now mono.Time) {
	if len(v.rounds) == 0 && !v.current {
		v.stopPulling()
		return
	}
	for _, p := range slices.Clone(v.pulls) {
		if v.failing(p.seat) {
			v.Sessions.Cancel(p.call)
			v.endPull(p, p.span)
		}
	}
	fetches := v.member.Fetches()
	if fetches && !v.Pulling() && len(v.spans) == 0 {
		v.beginPass()
	}
	for fetches && len(v.spans) > 0 && len(v.pulls)+v.taking < maxPulls {
		v.pullNext(now)
	}
	if !fetches || v.Pulling() {
		v.tickBy(now.Add(checkEvery))
	}
}

// beginPass plans a pass, if some keeper may have something that is lacking.
func (v *Visitor) beginPass() {
	gaps := v.member.Gaps()
	for seat := range v.sources {
		s := &v.sources[seat]
		named := slices.DeleteFunc(slices.Concat(gaps, s.heads), func(id wire.ID) bool { return id.Height > s.top() || s.tried[id] || v.member.Holds(id) })
		if len(named) == 0 || v.failing(seat) {
			continue
		}
		slices.SortFunc(named, wire.ID.Compare)
		named = slices.Compact(named[:min(len(named), maxNamed)])
		if s.tried == nil {
			s.tried = map[wire.ID]bool{}
		}
		for _, id := range named {
			s.tried[id] = true
		}
		v.named, v.turn, v.depth = named, seat, min(max(firstDepth, v.depth*deepening), wire.MaxHeight)
		low := min(named[0].Height, v.member.Top()+1)
		from := max(low-min(low, v.depth), v.member.FetchFrom(), 1)
		v.spans = []span{{wire.ID{Height: from}, named[len(named)-1].Height + 1}}
		return
	}
	v.depth = 0
}

// pullNext asks for the next page of the pass. The keepers take turns, as far as their logs reach.
func (v *Visitor) pullNext(now mono.Time) {
	p := &pull{span: v.spans[0], seat: -1}
	p.below = min(p.below, p.from.Height+cmp.Or(v.stride, firstStride))
	if v.spans[0].from = (wire.ID{Height: p.below}); v.spans[0].empty() {
		v.spans = v.spans[1:]
	}
	for i := range fleet.Seats {
		if seat := (v.turn + i) % fleet.Seats; p.seat < 0 && v.sources[seat].top()+1 >= p.below && !v.failing(seat) {
			p.seat = seat
		}
	}
	if p.seat < 0 {
		v.spans = nil
		v.tickBy(now.Add(checkEvery))
		return
	}
	f := fetch{span: p.span}
	if !p.empty() && p.from.Height <= v.member.Top() {
		for _, id := range v.member.List(p.from, p.below, make([]wire.ID, 0, min(maxHaves, 16*(p.below-p.from.Height)))) {
			f.haves = append(f.haves, shortHash(id))
		}
	}
	if len(v.spans) == 0 {
		f.named = slices.DeleteFunc(slices.Clone(v.named), v.member.Holds)
	}
	v.turn, v.pulls = p.seat+1, append(v.pulls, p)
	p.call = v.ask(now, p.seat, kindFetch, f.append(nil), func(_ mono.Time, s standing, rest *wire.Reader) { v.takePage(p, s, rest) })
}

// endPull takes a pull off the list, and has what is left of its span asked for again.
func (v *Visitor) endPull(p *pull, left ...span) {
	v.pulls, v.spans = slices.DeleteFunc(v.pulls, func(other *pull) bool { return other == p }), append(v.spans, left...)
	slices.SortFunc(v.spans, func(a, b span) int { return a.from.Compare(b.from) })
}

func (v *Visitor) takePage(p *pull, s standing, rest *wire.Reader) {
	size := rest.Len()
	next, raws := rest.IDs(nil, 1), readBundles(rest)
	switch {
	case s.refusal != 0 || rest.Err() != nil || len(next) > 0 && len(raws) == 0 && next[0].Compare(p.from) <= 0:
		v.sources[p.seat] = source{}
		v.endPull(p, p.span)
		return
	case len(next) > 0:
		v.stride = max(next[0].Height, p.from.Height+1) - p.from.Height
		v.endPull(p, span{next[0], p.below})
	default:
		if size < pageBytes/2 && !p.empty() {
			v.stride = max(v.stride, firstStride, 2*(p.below-p.from.Height))
		}
		v.endPull(p)
	}
	v.take(p.seat, raws)
}

func (v *Visitor) take(seat int, raws [][]byte) {
	v.taking++
	v.member.Take(v.keepers[seat].Key, raws, func(now mono.Time) {
		v.taking--
		v.Changed(now)
	})
}
