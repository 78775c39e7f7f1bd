package engine

import (
	"bytes"
	"net/netip"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
)

// listener is a channel as the mesh sees it. It hands each frame to the part that it is for.
type listener Channel

func (l *listener) Up(_ mono.Time, peer *mesh.Peer) {
	c := (*Channel)(l)
	if c.left {
		return
	}
	link := c.links.Add(peer)
	c.summaries.Up(link)
	c.outbox.Up()
	c.neighboursChanged()
}

func (l *listener) Down(_ mono.Time, peer *mesh.Peer) {
	c := (*Channel)(l)
	if c.left {
		return
	}
	link := c.links.Of(peer)
	if link.Known {
		c.vouching.noteKeeper(link)
	}
	c.links.Remove(link)
	c.fetcher.Down(link)
	c.server.Down(link)
	c.outbox.Down(link)
	c.spreader.Down(link)
	c.neighboursChanged()
}

func (l *listener) Letter(_ mono.Time, from netip.AddrPort, payload []byte) {
	c := (*Channel)(l)
	if c.left || c.node.config.NoCarriers {
		return
	}
	c.touch()
	r := wire.NewReader(payload)
	for r.Len() > 0 {
		switch frame.Kind(r.Byte()) {
		case frame.KindHand:
			if f := frame.ReadHand(&r); r.Err() == nil {
				c.carrier.Handed(from, f)
			}
		case frame.KindWant:
			if f := frame.ReadWant(&r); r.Err() == nil {
				c.supplyCarrier(f.Ref)
			}
		case frame.KindBeat:
			var marks [frame.MaxBeatMarks]frame.Mark
			if f := frame.ReadBeat(&r, marks[:0]); r.Err() == nil {
				c.carrier.Beat(from, f)
			}
		default:
			r.Fail()
		}
	}
	if r.Err() != nil {
		c.links.Counters.Rejected++
	}
}

func (l *listener) Receive(_ mono.Time, peer *mesh.Peer, payload []byte) {
	c := (*Channel)(l)
	if c.left {
		return
	}
	c.touch()
	from, r := c.links.Of(peer), wire.NewReader(payload)
	for r.Len() > 0 {
		c.receiveFrame(from, &r)
	}
	if r.Err() != nil {
		c.links.Counters.Rejected++
	}
}

func (c *Channel) receiveFrame(from *neighbour.Link, r *wire.Reader) {
	fetching := !c.choosingStart()
	switch frame.Kind(r.Byte()) {
	case frame.KindPiece:
		if f := frame.ReadPiece(r); r.Err() == nil && fetching {
			c.fetcher.Piece(from, f)
		}
	case frame.KindPush:
		if f := frame.ReadPush(r); r.Err() == nil && fetching {
			if f.Hop != frame.FarHop {
				c.noteSkipped(f.Piece.Ref)
			}
			c.spreader.Pushed(f)
			c.fetcher.Push(from, f)
		}
	case frame.KindStripe:
		if f := frame.ReadStripe(r); r.Err() == nil && fetching {
			c.spreader.Stripe(from, &f, (*member)(c).HoldsRef(f.Piece.Ref))
			c.fetcher.Piece(from, f.Piece)
		}
	case frame.KindOrder:
		if f := frame.ReadOrder(r); r.Err() == nil {
			from.Order = f
		}
	case frame.KindNotice:
		if f := frame.ReadNotice(r); r.Err() == nil {
			c.receiveNotice(&f)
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
	case frame.KindQuery:
		// A message that is asked about twice is not on its way here.
		if id := r.ID(); r.Err() == nil && c.outbox.Query(from, id) && fetching {
			c.fetcher.Head(from, id)
		}
	case frame.KindReceipt:
		if f := frame.ReadReceipt(r); r.Err() == nil {
			c.outbox.Receipt(from, f)
			c.vouch(from, f.ID)
		}
	case frame.KindSearch:
		if f := frame.ReadSearch(r); r.Err() == nil {
			c.fetcher.Search(from, f)
		}
	case frame.KindEphemeral:
		if f := frame.ReadEphemeral(r); r.Err() == nil && c.ephemerals.Receive(&c.links, from, &f) {
			c.emit(Event{Kind: Ephemeral, From: f.Author, Payload: bytes.Clone(f.Payload)})
		}
	default:
		r.Fail()
	}
}

func (c *Channel) receiveSummary(from *neighbour.Link, summary *frame.Summary) {
	if !c.informed() {
		c.emit(Event{Kind: StatusChanged})
	}
	floor := from.Floor
	c.summaries.Receive(from, summary)
	if from.Floor != floor {
		c.outbox.Up()
		c.watchFloors()
	}
	if c.chooseStart(); c.choosingStart() {
		return
	}
	c.noteSkippedHeads(summary)
	for _, id := range summary.Heads {
		c.fetcher.Head(from, id)
	}
	if c.catchingUp() {
		c.planUpkeep(statusEvery)
	}
}
