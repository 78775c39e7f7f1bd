package feed

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// offerLife is how long a helper expects the reader's first call. It ignores a later one.
const offerLife = 5 * time.Second

// holder is a node that the reader may read from: a keeper, or a phone that has offered to help.
type holder struct {
	fleet.Keeper
	helper bool
	// offeredAt is when a helper has last offered.
	offeredAt mono.Time
	// mirror is true for one that a guide has named. Its heads are those of the seat that it stands in for.
	mirror bool
	// heads holds those that a keeper has last named. They are asked for from askAt on, if a standing read has not brought them by then.
	heads []wire.ID
	askAt mono.Time
	// asked holds the IDs that reads from it have wanted since then.
	asked map[wire.ID]bool
	// after is the last position of a read from it that the member has taken.
	after wire.ID
	// It is not asked before restUntil. Busy is true if that is because it has said so.
	restUntil mono.Time
	busy      bool
	// leftAt is when the reader last left it for being silent or slow, or 0.
	leftAt mono.Time
	// turnedAway counts how often it has said so since it last sent bytes.
	turnedAway int
	// refusals counts those since it named its heads. Once it is dismissed, it is not asked for news until it names them again.
	refusals  int
	dismissed bool
	// slices counts those that it is sending. It got the first of them at openedAt, and has last sent bytes at heardAt.
	slices            int
	openedAt, heardAt mono.Time
	// top is the greatest height in its log, as its last slice has said, or 0.
	top uint64
	// span is how many heights its next slice is to have, or 0 until it has sent one.
	span uint64
}

// Named takes the heads of a keeper, in ascending order. The reader goes on to get those that the member lacks.
func (r *Reader) Named(now mono.Time, keeper fleet.Keeper, heads []wire.ID) {
	h := r.keeper(keeper)
	if h.askAt == 0 && r.config.Intake.Pace.Avoids(h.Key) {
		h.restUntil = max(h.restUntil, now.Add(r.config.Sessions.Trip()+firstPause)) // by then the others have answered too
	}
	if h.askAt <= now {
		h.askAt = now.Add(r.config.Sessions.Trip())
	}
	for _, asked := range append([]*holder{h}, r.mirrors...) {
		if asked.busy && r.Urgent { // the app may only just have begun to wait
			asked.restUntil = min(asked.restUntil, now.Add(longRest))
		}
	}
	h.heads, h.asked, h.refusals, h.dismissed = heads, nil, 0, false
	r.due = min(r.due, now)
}

// WasNamed reports whether those are the heads that Named last took for a keeper.
func (r *Reader) WasNamed(keeper fleet.Keeper, heads []wire.ID) bool {
	return slices.Equal(r.keeper(keeper).heads, heads)
}

// Retry has the keepers asked again for all that is lacking. It is for a member that may now take what it has refused.
func (r *Reader) Retry() {
	for _, h := range slices.Concat(r.keepers, r.mirrors) {
		h.asked, h.after = nil, wire.ID{}
		r.storePosition(h, wire.ID{})
	}
}

// AddHelper takes a holder that has named no heads, such as a phone. The reader gets slices from it while the keepers are busy.
// KeepersTop is the greatest height in a keeper's log just now, or 0.
func (r *Reader) AddHelper(now mono.Time, helper fleet.Keeper, keepersTop uint64) {
	r.keepersTop = keepersTop
	if at := slices.IndexFunc(r.helpers, func(h *holder) bool { return h.Keeper == helper }); at >= 0 {
		r.helpers[at].offeredAt = now
	} else if len(r.helpers) == 0 || !slices.Contains(r.shunned, helper.Key) {
		r.helpers, r.due = append(r.helpers, &holder{Keeper: helper, helper: true, offeredAt: now}), min(r.due, now)
	}
}

// forgetLapsedOffers drops the helpers that were never called in time. Each would otherwise hold the first slice until it timed out.
func (r *Reader) forgetLapsedOffers(now mono.Time) {
	r.helpers = slices.DeleteFunc(r.helpers, func(h *holder) bool { return h.openedAt == 0 && now.Sub(h.offeredAt) > offerLife })
}

func (r *Reader) keeper(keeper fleet.Keeper) *holder {
	at := slices.IndexFunc(r.keepers, func(h *holder) bool { return h.Keeper == keeper })
	if at < 0 {
		at, r.keepers = len(r.keepers), append(r.keepers, &holder{Keeper: keeper})
		if r.config.Positions != nil {
			r.keepers[at].after = r.config.Positions.Load(keeper)
		}
	}
	return r.keepers[at]
}

// AnyMirror stands for all mirrors in [Positions]. They copy one seat, so a position at one serves at the next.
var AnyMirror fleet.Keeper

// Positions stores, for each keeper, how far a read has come that brought nothing new. They are hints: losing one costs
// bytes, and a wrong one makes a read begin too late, which the reader finds out as usual.
type Positions interface {
	Load(keeper fleet.Keeper) wire.ID
	// Store takes the zero value to forget a position.
	Store(keeper fleet.Keeper, after wire.ID)
}

func (r *Reader) storePosition(h *holder, after wire.ID) {
	switch {
	case r.config.Positions == nil:
	case h.mirror:
		r.config.Positions.Store(AnyMirror, after)
	default:
		r.config.Positions.Store(h.Keeper, after)
	}
}

func (r *Reader) failing(h *holder) bool { return r.config.Sessions.Failing(session.Server(h.Keeper)) }

// wantsOf returns, in ascending order, the lowest IDs that the member lacks and a keeper may have.
func (r *Reader) wantsOf(h *holder, gaps []wire.ID) []wire.ID {
	top := topOf(h.heads)
	if r.read != nil && r.read.holder == h || r.followed == h {
		top = wire.MaxHeight // its heads are older than what has come since
	}
	ids := slices.DeleteFunc(slices.Concat(gaps, h.heads), func(id wire.ID) bool { return id.Height > top || r.config.Member.Holds(id) })
	ids = ascending(ids)
	return ids[:min(len(ids), maxWanted)]
}

// isNew reports whether asking a keeper for id may bring it. One keeper's try stands for all that have the same heads,
// once two keepers have denied the ID.
func (r *Reader) isNew(h *holder, id wire.ID) bool {
	triedAlike := func(other *holder) bool { return other.asked[id] && slices.Equal(other.heads, h.heads) }
	return !h.asked[id] && (!r.config.Denied(id) || !slices.ContainsFunc(r.keepers, triedAlike))
}

// hasNews reports whether a keeper answers, and may have something that the member lacks.
func (r *Reader) hasNews(h *holder, gaps []wire.ID) bool {
	return !h.dismissed && !r.failing(h) && slices.ContainsFunc(r.wantsOf(h, gaps), func(id wire.ID) bool { return r.isNew(h, id) })
}

// choose returns the keeper to read from next, or nil. Waits is true if there is one that cannot be asked yet, and busy
// if one of those has said that it is busy.
func (r *Reader) choose(now mono.Time, gaps []wire.ID) (next *holder, waits, busy bool) {
	for _, h := range r.keepers {
		if !r.hasNews(h, gaps) {
			continue
		}
		readyAt := h.restUntil
		if r.read != nil && !slices.ContainsFunc(gaps, func(id wire.ID) bool { return r.isNew(h, id) }) {
			readyAt = max(readyAt, h.askAt)
		}
		if now < readyAt {
			waits, busy, r.due = true, busy || h.busy, min(r.due, readyAt)
		} else if next == nil || r.last == h {
			next = h
		}
	}
	return next, waits, busy
}

// Refusal is why a holder has answered a request with no stream.
type Refusal struct {
	// Busy is true if the holder cannot afford the read just now, and Restart if the reader is to ask again at once.
	Busy, Restart bool
	// Passing is true if the holder expects to serve soon.
	Passing bool
	// SeenAs is the reader's address as a busy holder sees it.
	SeenAs netip.AddrPort
	// Guide is that of a busy holder, if it has one. Gone is true if the holder does not have the channel.
	Guide []byte
	Gone  bool
}

const (
	// A keeper that is busy is left alone for shortRest if the app waits, and otherwise for longRest.
	shortRest, longRest = 300 * time.Millisecond, 1500 * time.Millisecond
	// Each further refusal adds a restGrowth-th of that, up to longestRest. So a crowd that waits long asks rarely.
	restGrowth, longestRest = 4, 8 * time.Second
	// maxRefusals is how often in a row a passing refusal is waited out.
	maxRefusals = 4
	// refusedRest is for how long a keeper that has refused is not followed.
	refusedRest = 2 * time.Second
)

// refused ends a read that its holder has refused, or has filled with nonsense.
func (r *Reader) refused(now mono.Time, d *read, why Refusal) {
	if !d.isOpen() {
		return
	}
	if d.slice != nil {
		r.release(d.slice)
	} else {
		r.closeRead()
	}
	r.wake(now)
	switch h := d.holder; {
	case why.Restart:
	case h.helper:
		r.dropHolder(h)
	case why.Busy && d.slice != nil:
		h.busy, h.restUntil = true, now.Add(sliceRest)
	case why.Busy:
		h.busy, h.restUntil, h.turnedAway = true, now.Add(r.restFor(h)), h.turnedAway+1
	case h.mirror:
		r.mirrorRefused(now, h, why)
	case why.Passing && h.refusals < maxRefusals:
		h.restUntil, h.refusals = now.Add(firstPause<<h.refusals), h.refusals+1
	default:
		h.dismissed, r.followAt = true, now.Add(refusedRest)
	}
}

// restFor returns for how long to leave a busy holder alone.
func (r *Reader) restFor(h *holder) time.Duration {
	rest := longRest
	if r.Urgent {
		rest = shortRest
	}
	return min(rest+rest*time.Duration(h.turnedAway)/restGrowth, longestRest)
}

// finished ends a read whose stream has ended.
func (r *Reader) finished(now mono.Time, d *read, err error) {
	switch {
	case !d.isOpen():
		return
	case d.slice != nil:
		r.sliceEnded(now, d, err)
	case err != nil:
		r.closeRead()
		d.holder.restUntil = now.Add(firstPause)
	default:
		r.closeRead()
		r.followAt = now.Add(r.Interval)
	}
	r.wake(now)
}

func topOf(heads []wire.ID) uint64 {
	if len(heads) == 0 {
		return 0
	}
	return heads[len(heads)-1].Height
}
