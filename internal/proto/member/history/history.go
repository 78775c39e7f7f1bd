// Package history decides when a member trims its log, and when it reports a lacking message as missing or stops waiting
// for it. It does no I/O. Every member and keeper runs it.
//
// An ID that stays lacking is a gap (gaps.go). The member searches the channel for a holder (search.go). If nobody has held
// the ID for some time (waits.go) it is missing (decide.go), or is given up where the app's settings allow that
// (consent.go, lapse.go). A member that joins from now stops waiting for all earlier history at once (start.go).
// A keeper goes by its members' word (keepers.go).
//
// Giving up never keeps a message out of the log: one that still arrives is delivered once, and marked late. To tell
// such messages from new ones, the member borrows a neighbour's cut of that history (cutcache.go, download.go).
package history

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
	"kestrel.example/skein/internal/store"
)

// standstill is how long a neighbour's top stays the same before it no longer counts as catching up.
const standstill = 2 * time.Second

// Member is what History may ask about its member. No question changes state.
type Member interface {
	Witness
	// Peers returns the links that are up, oldest first.
	Peers() []*mesh.Peer

	// Lacks reports whether id is neither held intact nor given up.
	Lacks(id wire.ID) bool
	// Owed reports whether the member has certainly never had id, and has skipped nothing so high.
	Owed(id wire.ID) bool
	// Awaited returns lacking IDs that something waits for now. With all, it looks ahead through the parked
	// bundles, and leaves out IDs that hold up no message.
	Awaited(all bool) []wire.ID
	// Blocks reports whether an ID from Awaited holds up a message, a reader or a Sync.
	Blocks(id wire.ID) bool
	// AuthorsBehind counts the authors of the parked messages that wait for id.
	AuthorsBehind(id wire.ID) int
	// Crowded reports whether so much is parked that the member can take in little more while it waits.
	Crowded() bool
	// Synced reports whether it has had all that its neighbours had, since it last lost touch.
	Synced() bool
	// HeadsUnder returns the delivered bundles under a height, and all the parked ones, that it holds no citer of, ascending.
	HeadsUnder(height uint64) []wire.ID
	// Passed returns the gaps that have not come, and are worth asking for.
	Passed() []wire.ID
	// Seeks reports whether id is one of them.
	Seeks(id wire.ID) bool
	// Start returns the height under which history precedes the member's start.
	Start() uint64
	// Top returns the greatest height that the member has reached.
	Top() uint64
	// Consents reports whether the app's settings allow giving id up, if other members have trimmed it.
	Consents(id wire.ID) bool
	// OnlyJoins reports whether it does so only because the member is on its first catch-up.
	OnlyJoins(id wire.ID) bool
	// IsBygone reports whether id is lower than history that the member has skipped, given up or forgotten, and is nothing that it has lost.
	IsBygone(id wire.ID) bool
	// WasKept reports whether a preview has shown that the keepers had id.
	WasKept(id wire.ID) bool
	// DeclinedUnder returns a height above the history that its app has chosen to give up or skip over.
	DeclinedUnder() uint64
	// EndsStretch reports whether id is history that the member has done without before, and gives up again with no search.
	// It returns the reason of the gap that waits for it.
	EndsStretch(id wire.ID) (store.Reason, bool)
	// RateLimitsRefill reports whether a byte limit bounds how much of the history under id the member may get back.
	RateLimitsRefill(id wire.ID) bool
	// GiveUpAfter returns how long the app lets an ID be missing, or zero if it decides each time. That goes by Wall.
	GiveUpAfter() time.Duration
	Wall() time.Time
	// Refills reports whether the member is a keeper whose receipts do not count yet.
	Refills() bool
	// Joining reports whether the member is on its first catch-up.
	Joining() bool

	// ChoosingStart reports whether the member joins from now, and has no start yet.
	ChoosingStart() bool
	// SinceJoining returns how long ago that member joined, at most.
	SinceJoining() time.Duration
	// Tops returns the greatest heights that the neighbours have named, ascending. Empty is true if they
	// have all answered, and have no history.
	Tops() (tops []uint64, empty bool)

	// Behind reports whether the member lacks much, and so is a poor source for a newcomer's start.
	Behind() bool
	// End returns the end of the log, and Forgotten a number that grows with all that the member trims or gives up.
	End() store.Position
	Forgotten() uint64
	// EndAsOf returns the first entry that has arrived since so long ago, or else end. Known is false if what the member has
	// trimmed or skipped may be younger than that.
	EndAsOf(ago time.Duration, end store.Position) (then store.Position, known bool, err error)
	// Past describes what the member has forgotten, or for CutAtMeeting all that it had up to a position.
	Past(kind frame.CutKind, upTo store.Position) (Past, error)
}

// Effects is what History has for its caller, who empties the lists.
type Effects struct {
	Leads
	// Missing holds IDs to report, and Found those whose report is withdrawn.
	Missing, Found []wire.ID
	// Dropped holds missing IDs that hold up nothing, or that there was no room to follow. What is parked behind them should go too.
	Dropped []wire.ID
	// Unpack is true if parked messages should no longer wait for the rest of their bundles. Either an ID is missing,
	// or all that is awaited lies in parked bundles, which so wait for each other. Messages that were published twice
	// make such a circle once nobody has their first copies.
	Unpack bool
	// Onward holds the neighbours to tell of what is parked behind a missing ID, since no summary names that. Either they
	// no longer wait for the ID, or they may not know that it is lost.
	Onward []*mesh.Peer
	// AskKeepers is true if a gap has opened that the keepers have probably trimmed. Between two looks nothing else would ask them.
	AskKeepers bool
	// StartFailed is true if a neighbour has not supplied the cut for a start from now.
	StartFailed bool
	// SkipMarkers are to be stored, and applied in this order.
	SkipMarkers []store.SkipMarker
	// SideHeads holds the heads of the history that a start among those skips.
	SideHeads []wire.ID
	// Waits, unless nil, is to be stored for Resume.
	Waits *folder.Waits
}

// neighbour is what History notes about one link.
type neighbour struct {
	// metAt is when the link came up, and end where the log ended then.
	metAt mono.Time
	end   store.Position
	// heardAt is when its first summary came, or zero. The link was up at its end by then.
	heardAt mono.Time
	// top is from its last summary, and topAt is when it first named that, or zero.
	top   uint64
	topAt mono.Time
	// floor is from its last summary too.
	floor uint64
	// questions holds the given-up IDs that it is asked for.
	questions []question
	// fills is true once it has held one. Lacks holds those that it has said that it does not.
	fills bool
	lacks map[wire.ID]bool
	joinedAfter
}

// History is one member's state in one channel.
type History struct {
	Effects

	out        pace.Sender
	member     Member
	neighbours mesh.Table[neighbour]
	searcher   *Searcher
	cutCache   CutCache
	download   *Download
	// downAt is when a link last went down.
	downAt    mono.Time
	inquiries []*inquiry
	sweeps    sweeps
	// words holds who has disclaimed the IDs that a keeper lacks.
	words map[wire.ID][]word
	gaps
	waits
	jam
	asking
	start
}

// New returns the History of a member that has just started.
func New(out pace.Sender, member Member) *History {
	return &History{
		out: out, member: member, searcher: NewSearcher(out, member), downAt: mono.LongAgo,
		gaps: gaps{lookAt: mono.Never, reviewAt: mono.Never}, start: start{startAt: mono.Never}, asking: asking{askAt: mono.Never, batchAt: mono.Never},
	}
}

// Deadline returns when Tick is next due.
func (h *History) Deadline() mono.Time {
	due := min(h.searcher.Deadline(), h.cutCache.Deadline(), h.sweeps.deadline(), h.lookAt, h.reviewAt, h.startAt, h.askAt, h.batchAt)
	if h.download != nil {
		due = min(due, h.download.Deadline())
	}
	return due
}

// Tick does what is due.
func (h *History) Tick(now mono.Time) {
	h.cutCache.Tick(now)
	h.tickSweeps(now)
	if h.download != nil && h.download.Stalled(now) {
		h.downloaded(now, nil)
	}
	if h.startAt <= now {
		h.startAt = mono.Never
		h.ChooseStart(now)
	}
	if h.askAt <= now {
		h.askAll(now)
	}
	if h.batchAt <= now {
		h.askBatches(now)
	}
	if h.lookAt <= now {
		h.look(now)
	}
	if h.reviewAt <= now {
		h.review(now)
	}
	h.searcher.Tick(now, h.member.Peers())
	h.takeLeads()
	if h.download != nil {
		h.download.Tick(now)
	}
}

func (h *History) takeLeads() {
	h.Offers, h.Dials = append(h.Offers, h.searcher.Offers...), append(h.Dials, h.searcher.Dials...)
	h.searcher.Leads = Leads{}
}

// Up notes a new neighbour.
func (h *History) Up(now mono.Time, p *mesh.Peer) {
	*h.neighbours.At(p) = neighbour{metAt: now, end: h.member.End()}
	h.searcher.Wake(now)
	h.askNewNeighbour(now, p)
	h.tellOwed(now, p)
	if len(h.list) > 0 && h.reviewAt == mono.Never { // a review that found no neighbour has planned no other
		h.reviewAt = now
	}
	// A link that replaces another at once leaves no time in which a holder could come and go unseen.
	if len(h.member.Peers()) == 1 && now > h.downAt {
		h.LostTouch(now)
	}
}

// Down forgets a neighbour.
func (h *History) Down(now mono.Time, p *mesh.Peer) {
	h.downAt = now
	h.neighbours.Reset(p)
	h.searcher.Down(now, p)
	if h.download != nil && h.download.From() == p {
		h.downloaded(now, nil)
	}
}

// Receive handles a frame, and reports whether its kind is one of this package's.
func (h *History) Receive(now mono.Time, kind frame.Kind, from *mesh.Peer, r *wire.Reader) bool {
	switch kind {
	case frame.KindSearch:
		if f := frame.ReadSearch(r); r.Err() == nil {
			h.searcher.Receive(now, from, f, len(h.member.Peers()))
			if h.searcher.knowsHolder(f.ID) {
				h.heardOfHolder(now, f.ID)
			}
			h.takeAnswer(now, from, f)
			h.takeRecall(now, from, f)
			h.takeLeads()
			h.Watch(now)
		}
	case frame.KindAskCut:
		if f := frame.ReadAskCut(r); r.Err() == nil {
			h.serveCut(now, from, f)
		}
	case frame.KindCutPage:
		if f := frame.ReadCutPage(r); r.Err() == nil && h.download != nil {
			if past, done := h.download.Page(now, from, f); done {
				h.downloaded(now, &past)
			}
		}
	default:
		return false
	}
	return true
}

// ReceiveSized handles a sized frame, if its kind is this package's. From is nil unless the frame came from a neighbour.
func (h *History) ReceiveSized(now mono.Time, kind frame.Kind, from *mesh.Peer, body []byte) {
	r := wire.NewReader(body)
	switch kind {
	case frame.KindOwed:
		for _, id := range frame.ParseOwed(body) {
			h.note(now, id, &h.owed, maxOpen)
		}
	case frame.KindSweep:
		if f := frame.ReadSweep(&r); r.Err() == nil && from != nil {
			h.takeSweep(now, from, f)
		}
	case frame.KindSwept:
		if f := frame.ReadSwept(&r); r.Err() == nil && from != nil {
			h.takeSwept(now, from, f)
		}
	default:
	}
}

// downloaded ends the download. Past is nil if it failed.
func (h *History) downloaded(now mono.Time, past *Past) {
	from, kind := h.download.From(), h.download.kind
	h.download = nil
	switch {
	case kind != frame.CutAtMeeting:
		h.borrow(now, from, past)
	case h.member.ChoosingStart():
		h.fetchedStart(now, past, h.doubtedFrom(from))
	default:
		h.takeHadAtJoin(from, past)
	}
	h.settleDoubted(now)
}

// Heads takes a neighbour's summary, and returns the heads to fetch. Floor is this member's own.
//
// A neighbour that is catching up through history under that floor names new heads all the time. Its low heads are
// therefore fetched only once its top stands still, as it does if it waits at a gap with a message of its own.
func (h *History) Heads(now mono.Time, from *mesh.Peer, summary *frame.Summary, floor uint64) []wire.ID {
	n := h.neighbours.At(from)
	n.floor, h.trimmedUnder = summary.Floor, max(h.trimmedUnder, summary.Floor)
	if n.heardAt = cmp.Or(n.heardAt, now); h.member.ChoosingStart() {
		return nil
	}
	if n.topAt == 0 || n.top != summary.Top {
		n.top, n.topAt = summary.Top, now
	}
	if now.Sub(n.topAt) < standstill && summary.Top+1 < floor {
		return nil
	}
	for _, id := range summary.Heads {
		if id.Height < summary.Floor {
			h.note(now, id, &h.uncited, maxUncited)
		}
	}
	return summary.Heads
}

// NeighbourKeeps reports whether some neighbour's log has reached a height, and lacks nothing below it. One that has
// trimmed may not have the rest of what a message of that height follows.
func (h *History) NeighbourKeeps(height uint64) bool {
	return slices.ContainsFunc(h.member.Peers(), func(p *mesh.Peer) bool {
		n := h.neighbours.At(p)
		return n.floor <= 1 && height <= n.top
	})
}

// FloorOf returns the height under which a neighbour has last said that its log is not whole.
func (h *History) FloorOf(p *mesh.Peer) uint64 { return h.neighbours.At(p).floor }
