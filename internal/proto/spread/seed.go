package spread

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/pace"
)

// SeedCost returns the least bytes on the wire that publishing a bundle of so many bytes takes.
func SeedCost(size int) int {
	shape := piece.Shape{Size: max(size, 1), Striped: true}
	return shape.N() * (shape.Len() + stripeHeader + len(wire.Key{}) + len(wire.Signature{}))
}

// seed publishes b as stripes. Every colour gets one copy before any gets a second.
func (s *Spreader) seed(now mono.Time, b *wire.Bundle) {
	shape := piece.Shape{Size: len(b.Raw), Striped: true}
	if slices.Contains(s.stream.sown[:], b.ID) { // the relays would know it again, and pass nothing on
		s.pass(now, b, frame.FarHop, nil)
		return
	}
	copy(s.stream.sown[1:], s.stream.sown[:])
	s.stream.sown[0] = b.ID
	r := s.stream.begin(now, b.ID)
	s.count(now, shape)
	takers := s.takers(now)
	pieces := make([][]byte, shape.N())
	affordable := s.affordableSeeds(now, shape)
	// A piece that is lost on its first hop is lost to everybody, so copies go until that is rare.
	copies := 1
	for lost := s.group.LossIn(); lost > absence/2 && copies < maxSeeds; lost *= s.group.LossIn() {
		copies++
	}
	start := s.node.Rand.IntN(piece.Stripes) // so that the same colours are not always last
	for round, class := range [maxSeeds]pace.Class{pace.Publish, pace.Relay, pace.Spare} {
		for i := range pieces {
			index := (start + i) % len(pieces)
			to := takers[piece.StripeOf(index)]
			if len(to) == 0 || round >= max(copies, len(to)) || float64(round*len(pieces)+i) >= affordable*float64(len(pieces)) {
				continue
			}
			p := frame.Cut(&s.node.cutter, b, true, index)
			if round == 0 {
				f := frame.Stripe{Seeds: uint8(min(len(to), int(affordable+0.5), maxSeeds)), Publisher: wire.KeyOf(s.node.Key), Piece: p}
				f.Signature = wire.Signature(ed25519.Sign(s.node.Key, f.AppendSigned(s.node.buffer(), s.channel)))
				pieces[index] = f.Append(nil)
			}
			s.stream.seeded.Add(now, streamMemory, float64(len(pieces[index])+mesh.PacketOverhead))
			s.sendPiece(now, to[round%len(to)], class, pieces[index], p)
		}
	}
	s.finish(now, b, r, 0, nil)
}

// affordableSeeds returns how many copies of each piece the uplink carries. The trees grow from the
// usual seeds, so this goes by rates, and not by the queue of the moment. A second copy is worth making the next
// bundle wait, and a third is not.
func (s *Spreader) affordableSeeds(now mono.Time, shape piece.Shape) float64 {
	st, room := &s.stream, room(s.out.Uplink())
	st.published.Add(now, 2*streamMemory, float64(2*shape.Size))
	st.firstSeeds.Add(now, streamMemory, float64(SeedCost(shape.Size)))
	part := usable
	if s.role.heavy { // its bundles are long, so a queue costs more, and losses average out over their pieces
		part = 0.6
	}
	second := min(2, part*room/st.published.Rate(now, 2*streamMemory))
	// A standby that takes over has sent nothing yet, but knows the stream's rate.
	oneCopy := st.rate * float64(SeedCost(shape.Size)) / stripeCost(shape)
	third := min(room, usable*pace.Allowance) / max(st.firstSeeds.Rate(now, streamMemory), oneCopy)
	if !s.role.settled {
		third = 0 // pushes need the room
	}
	inTime := room * (fresh / 4).Seconds() / float64(SeedCost(shape.Size))
	return max(1, min(max(second, third), inTime))
}

// takers returns for each stripe the neighbours to seed it to, best first: relays of its colour, or a stand-in.
func (s *Spreader) takers(now mono.Time) (takers [piece.Stripes][]*mesh.Peer) {
	for _, peer := range s.group.Peers() {
		if peer.Relays && !peer.Relayed && !peer.Doubted {
			takers[peer.Colour] = append(takers[peer.Colour], peer)
		}
	}
	delay := func(peer *mesh.Peer) time.Duration {
		return peer.RTT() + queueing(s.links.At(peer).heard.Standing)
	}
	for stripe := range takers {
		slices.SortStableFunc(takers[stripe], func(a, b *mesh.Peer) int { return cmp.Compare(delay(a), delay(b)) })
		if len(takers[stripe]) > 0 {
			continue
		}
		if standIn := s.standIn(now, stripe, false); standIn.rank < none {
			takers[stripe] = append(takers[stripe], standIn.peer)
		}
	}
	return takers
}
