package broadcast

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// A piece that is lost on its first hop is lost to everybody. If too many are, through an outage of the publisher's radio
// or relays that have died, nobody can rebuild the bundle, and the whole channel must find its one holder. So relays
// acknowledge seeds, and the publisher sends the others again until enough are out.

// seeding is a bundle whose seeds await their acks.
type seeding struct {
	id    wire.ID
	shape piece.Shape
	// frames holds the signed pieces by index, and awaited those that are to be acknowledged.
	frames         [][]byte
	awaited, acked piece.Held
	// spare is how many of those may stay out.
	spare int
	tries int
	due   mono.Time
}

// acknowledged reports whether a seed is. Where each piece has several copies, a sample is enough. A server needs none.
func acknowledged(f *frame.Stripe) bool {
	return f.Seeds == 1 || f.Seeds <= maxSeeds && (f.Piece.Index < ackedPieces || f.Piece.Index%ackEvery == ackEvery-1)
}

// awaitAcks keeps a bundle's seeds until their acks are overdue.
func (s *Spreader) awaitAcks(now mono.Time, bundle seeding) {
	if awaited := bundle.awaited.Len(); bundle.tries == 0 {
		bundle.spare = awaited * (len(bundle.frames) - bundle.shape.K()) / len(bundle.frames)
		if s.small() { // everybody can ask the publisher, once a piece has told of the bundle
			bundle.spare = awaited - 1
		}
	}
	peers := s.group.Peers()
	bundle.due = now.Add(s.out.Wait(now, pace.Relay))
	for _, peer := range peers {
		bundle.due = bundle.due.Add(peer.Timeout() / time.Duration(len(peers)))
	}
	s.stream.unacked = append(s.stream.unacked, bundle)
}

// acknowledge answers a seed.
func (s *Spreader) acknowledge(now mono.Time, publisher *mesh.Peer, p frame.Piece) {
	ack := frame.Seeded{Prefix: p.ID.Prefix(), Index: uint8(p.Index)}
	s.out.Send(now, publisher, pace.Terms{Class: pace.Control, Life: fresh}, ack.Append(s.node.buffer()))
}

// Seeded takes the ack of a seed. While acks keep coming, the other seeds have probably just left a long queue. Sending them again
// would make the next bundle's late too, and a thin carrier would go on sending everything twice.
func (s *Spreader) Seeded(now mono.Time, ack frame.Seeded) {
	st := &s.stream
	at := slices.IndexFunc(st.unacked, func(bundle seeding) bool { return bundle.id.Prefix() == ack.Prefix })
	if at < 0 || int(ack.Index) >= len(st.unacked[at].frames) {
		return
	}
	bundle := &st.unacked[at]
	bundle.due = max(bundle.due, now.Add(min(s.out.Wait(now, pace.Spare)+s.hop()/2, 2*s.hop())))
	if bundle.acked = bundle.acked.With(int(ack.Index)); bundle.awaited.Len()-bundle.acked.Len() <= bundle.spare {
		st.unacked = slices.Delete(st.unacked, at, at+1)
	}
}

// reseedAt returns when the oldest bundle's acks are overdue.
func (st *stream) reseedAt() mono.Time {
	if len(st.unacked) == 0 {
		return mono.Never
	}
	return st.unacked[0].due
}

// reseed sends the oldest bundle's unacknowledged pieces again, each to the next relay of its colour.
func (s *Spreader) reseed(now mono.Time) {
	bundle, takers := s.stream.unacked[0], s.takers()
	s.stream.unacked = slices.Delete(s.stream.unacked, 0, 1)
	bundle.tries++
	for index, encoded := range bundle.frames {
		to := takers[piece.StripeOf(bundle.id, index)]
		if encoded != nil && len(to) > 0 && !bundle.acked.Has(index) {
			s.sendPiece(now, to[bundle.tries%len(to)], pace.Publish, encoded, frame.Piece{ID: bundle.id, Shape: bundle.shape, Index: index})
		}
	}
	if !s.small() {
		s.callRoll(now, fresh)
	}
	if bundle.tries < maxReseeds {
		s.awaitAcks(now, bundle)
	} else if !s.small() {
		s.offerScarce(now, bundle.id, nil)
	}
}
