package fetch

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// BundleStore is what a Server serves from.
type BundleStore interface {
	// Servable returns a bundle that may be sent to a neighbour, or nil.
	Servable(id wire.ID) *wire.Bundle
	// Enclosing returns the packed bundle that brought the message id into the log, if one did.
	Enclosing(id wire.ID) (wire.ID, bool)
}

// Server answers neighbours' requests in one channel. The scheduler is its queue.
type Server struct {
	// RepairBytes and HistoryBytes count the bytes of the pieces that it has queued, and OverQuota the
	// requests that it was too busy for.
	RepairBytes, HistoryBytes, OverQuota uint64
	// Fetcher, if set, has the pieces of the bundles that are not whole yet.
	Fetcher *Fetcher
	// Towards, if set, returns the neighbour on the way to a holder that another member seeks and cannot link to, or nil.
	// It needs Fetcher.
	Towards func(mono.Time, wire.ID) *mesh.Peer

	out         pace.Sender
	bundleStore BundleStore
	cutter      *piece.Cutter
	clients     mesh.Table[client]
	deferred    []deferred
	lapsed      []deferred      // past their time, oldest first
	queued      [8]queuedAnswer // the latest first
	scratch     []byte
	ferry
}

type client struct {
	share flow.Bucket
	// last tells a copy of a request, which was sent against loss, from a new one.
	last struct {
		prefix uint64
		stamp  frame.Stamp
	}
}

// deferred is a live request for a bundle that is not here yet.
type deferred struct {
	from  *mesh.Peer
	want  frame.Want
	until mono.Time
}

// NewServer returns a Server.
func NewServer(out pace.Sender, bundleStore BundleStore, cutter *piece.Cutter) *Server {
	return &Server{out: out, bundleStore: bundleStore, cutter: cutter}
}

// Down forgets a neighbour.
func (s *Server) Down(p *mesh.Peer) {
	s.clients.Reset(p)
	s.forget(p)
	theirs := func(d deferred) bool { return d.from == p }
	s.deferred, s.lapsed = slices.DeleteFunc(s.deferred, theirs), slices.DeleteFunc(s.lapsed, theirs)
}

// Want answers a request. A live one that comes before its bundle is answered by Obtained.
func (s *Server) Want(now mono.Time, from *mesh.Peer, want frame.Want) {
	c := s.clients.At(from)
	if c.last.prefix == want.ID.Prefix() && c.last.stamp == want.Stamp {
		return
	}
	c.last.prefix, c.last.stamp = want.ID.Prefix(), want.Stamp
	want.Patience = min(max(want.Patience, time.Millisecond), maxPatience)
	history, class := want.Flags&frame.WantHistory != 0, pace.Answer
	if alone := s.Fetcher != nil && len(s.Fetcher.View.Peers()) == 1; history || !alone && c.share.Left(now, liveShare) <= 0 {
		class = pace.History
	}
	if wait := s.out.Wait(now, class); wait > want.Patience || wait > 2*from.MinRTT() && s.isQueued(now, from, want.ID, wait) {
		s.OverQuota++
		s.decline(now, from, want, wait)
		return
	}
	if bundle, inside := s.bundleStore.Enclosing(want.ID); inside && want.Flags&frame.WantAlone == 0 {
		s.scratch = frame.Inside{Message: want.ID, Bundle: bundle}.Append(s.scratch[:0])
		s.out.Send(now, from, pace.Terms{Class: pace.Answer, Life: want.Patience, Key: keyOf(frame.KindInside, want.ID, 0)}, s.scratch)
		return
	}
	switch b := s.bundleStore.Servable(want.ID); {
	case b != nil:
		s.answer(now, from, want, b, class)
	case s.ferries(now, from, want):
	case history:
		s.decline(now, from, want, 0)
	default:
		owed := true
		if s.Fetcher != nil {
			want, owed = s.Fetcher.swap(now, from, want)
		}
		if s.dropStale(now); owed && len(s.deferred) < maxDeferred {
			s.deferred = append(s.deferred, deferred{from, want, now.Add(min(want.Patience, 2*from.Timeout()))})
		}
	}
}

// queuedAnswer is one that waits in a long queue.
type queuedAnswer struct {
	asker  *mesh.Peer
	prefix uint64
	until  mono.Time
}

// isQueued reports whether an answer with id waits for another asker, and otherwise notes that one is about to. A full uplink
// that sends each bundle once gets them all out, and their askers pass them on.
func (s *Server) isQueued(now mono.Time, asker *mesh.Peer, id wire.ID, wait time.Duration) bool {
	if slices.ContainsFunc(s.queued[:], func(q queuedAnswer) bool { return q.prefix == id.Prefix() && now < q.until && q.asker != asker }) {
		return true
	}
	copy(s.queued[1:], s.queued[:])
	s.queued[0] = queuedAnswer{asker, id.Prefix(), now.Add(wait)}
	return false
}

func (s *Server) decline(now mono.Time, to *mesh.Peer, want frame.Want, wait time.Duration) {
	s.scratch = frame.Decline{Wait: wait, ID: want.ID}.Append(s.scratch[:0])
	s.out.Send(now, to, pace.Terms{Life: want.Patience, Key: keyOf(frame.KindDecline, want.ID, 0)}, s.scratch)
}

// Obtained answers the requests that came before b did, and appends their senders to served.
func (s *Server) Obtained(now mono.Time, b *wire.Bundle, served []*mesh.Peer) []*mesh.Peer {
	s.dropStale(now)
	s.deferred = slices.DeleteFunc(s.deferred, func(d deferred) bool {
		if d.want.ID == b.ID && !slices.Contains(served, d.from) {
			s.answer(now, d.from, d.want, b, pace.Answer)
			served = append(served, d.from)
		}
		return d.want.ID == b.ID
	})
	s.remind(now, b.ID, slices.Clip(served))
	return served
}

// remind offers a bundle to the neighbours that have asked for it in vain. By now they ask seldom, and at random, so
// a bundle that one thin uplink held would take seconds more to spread.
func (s *Server) remind(now mono.Time, id wire.ID, told []*mesh.Peer) {
	s.lapsed = slices.DeleteFunc(s.lapsed, func(d deferred) bool {
		age := now.Sub(d.until)
		if d.want.ID == id && d.from.RTT() < age && age <= remindWithin && !slices.Contains(told, d.from) {
			s.scratch, told = frame.Have{Hop: frame.FarHop, ID: id}.Append(s.scratch[:0]), append(told, d.from)
			s.out.Send(now, d.from, pace.Terms{Class: pace.Relay, Life: maxPatience}, s.scratch)
		}
		return d.want.ID == id || age > remindWithin
	})
}

func (s *Server) dropStale(now mono.Time) {
	s.deferred = slices.DeleteFunc(s.deferred, func(d deferred) bool {
		if d.until < now {
			s.lapsed = append(s.lapsed[max(0, len(s.lapsed)+1-maxDeferred):], d)
		}
		return d.until < now
	})
}

func (s *Server) answer(now mono.Time, to *mesh.Peer, want frame.Want, b *wire.Bundle, class pace.Class) {
	shape := piece.Shape{Size: len(b.Raw), Striped: want.Flags&frame.WantStriped != 0}
	if want.Have.Len() >= shape.K() { // they are of a longer form, such as a convoy
		want.Have = piece.Held{}
	}
	held := want.Have.Len()
	count := min(max(1, shape.K()-held)+want.Spare, shape.N()-held, int(want.Most))
	if shape.K() == 1 {
		count = min(count, 2)
	}
	answer := frame.Answer{Stamp: want.Stamp, Of: uint8(max(count, 0))}
	share := &s.clients.At(to).share
	counter := &s.RepairBytes
	if want.Flags&frame.WantHistory != 0 {
		answer.Flags, counter = frame.AnswerHistory, &s.HistoryBytes
	}
	for i, sent := 0, 0; i < shape.N() && sent < count; i++ {
		index := i
		if want.Flags&frame.WantFromEnd != 0 {
			index = shape.N() - 1 - i
		}
		if want.Have.Has(index) {
			continue
		}
		answer.Piece = frame.Cut(s.cutter, b, shape.Striped, index)
		bytes := len(answer.Piece.Data)
		// An answer that has begun is worth finishing, however long its own first pieces take.
		life := want.Patience + mono.Seconds(float64(sent*bytes)/s.out.Uplink().Share*2)
		s.scratch = answer.Append(s.scratch[:0])
		s.out.Send(now, to, pace.Terms{
			Class: class, Life: life, Apart: sent > 0 && want.Spare > 0, Key: keyOf(frame.KindAnswer, b.ID, index),
			Cargo: pace.Cargo{ID: b.ID, Bytes: bytes}, Bulk: class == pace.History && want.Flags&frame.WantBulk != 0,
		}, s.scratch)
		if sent, *counter = sent+1, *counter+uint64(bytes); class == pace.Answer && share.Left(now, liveShare) > -liveShare.Burst {
			share.Spend(now, liveShare, bytes+mesh.PacketOverhead)
		}
	}
}
