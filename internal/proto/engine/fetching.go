package engine

import (
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/causal"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
	"kestrel.example/skein/internal/proto/repair"
)

// parkingLimit is the memory in bytes for one channel's parked bundles: about 15,000 short messages.
const parkingLimit = 10 << 20

// fetching is the parts that get a member what it lacks, and deliver it in order.
type fetching struct {
	graph     *causal.Graph
	stash     causal.Stash
	fetcher   *repair.Fetcher
	server    *repair.Server
	summaries *repair.Summaries

	// unstashed is the last bundle that was taken from the stash.
	unstashed wire.ID
	// started is true once the member has caught up for the first time.
	started   bool
	perBundle float64 // messages, smoothed
}

func (c *Channel) openFetching() {
	c.resetGraph()
	c.stash, c.perBundle = causal.NewStash(stashLimit), 1
	c.fetcher = repair.NewFetcher(&c.links, (*member)(c))
	c.server = repair.NewServer(&c.links, (*member)(c))
	c.summaries = repair.NewSummaries(&c.links, (*member)(c))
}

func (c *Channel) resetGraph() { c.graph = causal.New(c.log(), (*deliveries)(c), parkingLimit) }

func (c *Channel) fetchingDeadline() mono.Time {
	return min(c.fetcher.Deadline(), c.server.Deadline(), c.summaries.Deadline())
}

func (c *Channel) tickFetching() {
	if c.fetcher.Deadline() <= c.links.Now {
		c.fetcher.Tick()
	}
	c.summaries.Tick()
	c.server.Tick()
}

// committedFetching notes that more of the log is on disk.
func (c *Channel) committedFetching() {
	c.summaries.Changed()
}

func (c *Channel) upFetching(link *neighbour.Link) { c.summaries.Up(link) }

func (c *Channel) downFetching(link *neighbour.Link) {
	c.fetcher.Down(link)
	c.server.Down(link)
}

// receiveFetching handles a frame, and reports whether its kind is one of this part's.
func (c *Channel) receiveFetching(kind frame.Kind, from *neighbour.Link, r *wire.Reader) bool {
	fetching := !c.choosingStart()
	switch kind {
	case frame.KindPiece:
		if f := frame.ReadPiece(r); r.Err() == nil && fetching {
			c.spreader.Piece(from.Peer, f)
			c.fetcher.Piece(from, f)
		}
	case frame.KindHave:
		if f := frame.ReadHave(r); r.Err() == nil && fetching {
			c.fetcher.Have(from, f)
		}
	case frame.KindInside:
		if f := frame.ReadInside(r); r.Err() == nil && fetching {
			c.fetcher.Inside(from, f)
		}
	case frame.KindWant:
		if f := frame.ReadWant(r); r.Err() == nil {
			c.server.Want(from, f)
		}
	case frame.KindSummary:
		var heads [frame.MaxSummaryHeads]wire.ID
		if f := frame.ReadSummary(r, heads[:0]); r.Err() == nil {
			c.receiveSummary(from, &f)
		}
	case frame.KindList:
		if f := frame.ReadList(r); r.Err() == nil {
			c.server.List(from, f)
		}
	case frame.KindListing:
		if f := frame.ReadListing(r); r.Err() == nil {
			c.fetcher.Listing(from, f)
		}
	default:
		return false
	}
	return true
}

func (c *Channel) receiveSummary(from *neighbour.Link, summary *frame.Summary) {
	if !c.informed() {
		c.emit(Event{Kind: StatusChanged})
	}
	c.summaries.Receive(from, summary)
	if c.choosingStart() {
		return
	}
	for _, id := range summary.Heads {
		c.fetcher.Head(from, id)
	}
	if c.catchingUp() {
		c.planUpkeep(statusEvery)
	}
}
