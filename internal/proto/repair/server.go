package repair

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
)

// Shelf is what a Server serves from.
type Shelf interface {
	// Servable returns a bundle that may be sent to a neighbour, or nil.
	Servable(ref wire.ID) *wire.Bundle
	// Enclosing returns the packed bundle in which the message ref was delivered or is parked, if any.
	Enclosing(ref wire.ID) (wire.ID, bool)
	// List appends the delivered bundles from one ID up to a height, as far as into has room.
	List(from wire.ID, below uint64, into []wire.ID) []wire.ID
	// Pressed reports whether the member carries a stream that takes all its upload.
	Pressed() bool
}

// linkLimit is the bytes a second that one neighbour may be sent in answer to live requests and listings.
var linkLimit = flow.Limit{Rate: 250_000, Burst: 128 << 10}

// linkShare is the part of that which it is sent even if the uplink has nothing to spare. Beyond it a
// neighbour ranks with history, so one that asks for everything takes nothing from live traffic.
var linkShare = flow.Limit{Rate: 40_000, Burst: 48 << 10}

// trickleLimit is the requests a second that are answered however far the uplink is in debt. Members that
// spent all of it on asking would otherwise never get what they ask for.
var trickleLimit = flow.Limit{Rate: 30, Burst: 10}

// pressedLimit is what all neighbours together are sent by a carrier that is pressed. If answers displaced
// its stripes, more would be lost on their first hop, and more neighbours would ask.
var pressedLimit = flow.Limit{Rate: 40_000, Burst: 24 << 10}

const (
	// maxDebt is how far ahead of its allowance a node may have sent, and still answer requests.
	maxDebt = 40 * time.Millisecond
	// deferFor is how long a request for a bundle that is not here yet is kept. After that its sender
	// has asked elsewhere.
	deferFor = 200 * time.Millisecond
	// maxDeferred is the most such requests kept.
	maxDeferred = 128
	// repeatWithin is how soon after a request an equal one is taken for a copy sent against loss.
	repeatWithin = 25 * time.Millisecond
)

type request struct {
	from *neighbour.Link
	want frame.Want
	at   mono.Time
	// urgency is set for history.
	urgency urgency
}

type client struct {
	quota, share flow.Bucket
	last         request
	// queued counts its requests for history that wait.
	queued int
}

// Server answers neighbours' requests in one channel.
type Server struct {
	links    *neighbour.Set
	shelf    Shelf
	clients  neighbour.Table[client]
	trickle  flow.Bucket
	pressed  flow.Bucket
	deferred []request
	history  history
}

// NewServer returns a Server.
func NewServer(links *neighbour.Set, shelf Shelf) *Server {
	return &Server{links: links, shelf: shelf}
}

// Down forgets a neighbour.
func (s *Server) Down(link *neighbour.Link) {
	s.clients.Reset(link)
	fromLink := func(r request) bool { return r.from == link }
	s.deferred, s.history.queue = slices.DeleteFunc(s.deferred, fromLink), slices.DeleteFunc(s.history.queue, fromLink)
}

// Want answers a request now, or when the bundle comes.
func (s *Server) Want(from *neighbour.Link, want frame.Want) {
	now, c := s.links.Now, s.clients.At(from)
	if c.last.want == want && now.Sub(c.last.at) < repeatWithin {
		return
	}
	c.last = request{from: from, want: want, at: now}
	if want.Flags&frame.WantHistory != 0 {
		s.enqueue(c.last)
		return
	}
	if !s.affords(c) {
		s.links.Counters.OverQuota++
		return
	}
	if bundle, inside := s.shelf.Enclosing(want.ID); inside && want.Flags&frame.WantAgain == 0 {
		from.Put(frame.Inside{Message: want.ID, Bundle: bundle}.Append(s.links.Scratch()))
		s.charge(c, neighbour.PacketOverhead)
		return
	}
	if b := s.shelf.Servable(want.ID); b != nil {
		s.answer(c.last, b)
		return
	}
	s.dropStale()
	if len(s.deferred) < maxDeferred {
		s.deferred = append(s.deferred, c.last)
	}
}

// Obtained answers the requests that came before b did, and returns who sent them.
func (s *Server) Obtained(b *wire.Bundle) (served neighbour.Mask) {
	s.dropStale()
	ref := b.ID
	s.deferred = slices.DeleteFunc(s.deferred, func(r request) bool {
		if r.want.ID != ref {
			return false
		}
		if !served.Has(r.from) {
			s.answer(r, b)
		}
		served |= r.from.Mask()
		return true
	})
	return served
}

func (s *Server) dropStale() {
	s.deferred = slices.DeleteFunc(s.deferred, func(r request) bool { return s.links.Now.Sub(r.at) > deferFor })
}

func (s *Server) affords(c *client) bool {
	now := s.links.Now
	if s.shelf.Pressed() && s.pressed.Left(now, pressedLimit) <= 0 {
		return false
	}
	if s.links.Spared() >= now.Add(maxDebt) {
		return c.quota.Left(now, linkLimit) > 0 && s.trickle.Take(now, trickleLimit, 1)
	}
	return c.quota.Left(now, linkLimit) > 0 && (c.share.Left(now, linkShare) > 0 || s.links.AtEase())
}

func (s *Server) charge(c *client, bytes int) {
	if s.shelf.Pressed() {
		s.pressed.Spend(s.links.Now, pressedLimit, bytes)
	}
	c.quota.Spend(s.links.Now, linkLimit, bytes)
	c.share.Take(s.links.Now, linkShare, bytes)
}

func (s *Server) answer(r request, b *wire.Bundle) {
	to, want := r.from, r.want
	shape := piece.Shape{Size: len(b.Raw), Striped: want.Flags&frame.WantStriped != 0}
	if !shape.Valid() {
		shape.Striped, want.Have = false, piece.Held{}
	}
	count := max(1, shape.K()-want.Have.Len())
	if shape.K() > 1 {
		count += want.Spare
	}
	history, sent := want.Flags&frame.WantHistory != 0, 0
	for i := 0; i < shape.N() && count > 0; i++ {
		index := i
		if want.Flags&frame.WantFromEnd != 0 {
			index = shape.N() - 1 - i
		}
		if want.Have.Has(index) {
			continue
		}
		p := frame.Cut(&s.links.Cutter, b, shape.Striped, index)
		to.PutPiece(p.Append(s.links.Scratch()), p)
		if !history || shape.K() > 1 {
			s.links.Flush() // spare pieces help only if they are lost apart
		}
		count, sent = count-1, sent+len(p.Data)
	}
	if history {
		s.links.SentHistory(sent, s.links.Now.Sub(r.at))
		s.links.Counters.HistoryBytes += uint64(sent)
	} else {
		s.charge(s.clients.At(to), sent+neighbour.PacketOverhead)
		s.links.Counters.RepairBytes += uint64(sent)
	}
}

// List answers a request for a listing.
func (s *Server) List(from *neighbour.Link, list frame.List) {
	// Heights within one listing must differ by little enough for it to fit a packet.
	if list.Below > list.From.Height+maxSpan || !s.affords(s.clients.At(from)) {
		s.links.Counters.OverQuota++
		return
	}
	refs := s.shelf.List(list.From, list.Below, make([]wire.ID, 0, frame.MaxListing))
	listing := frame.Listing{List: list, IDs: refs}.Append(s.links.Scratch())
	s.charge(s.clients.At(from), len(listing)+neighbour.PacketOverhead)
	from.Put(listing)
}
