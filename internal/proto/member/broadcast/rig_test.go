package broadcast_test

import (
	"crypto/ed25519"
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/broadcast"
	"kestrel.example/skein/internal/proto/shared/pace"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

const (
	rtt = 80 * time.Millisecond
	// gap and bundleBytes make a stream of the peak rate.
	gap, bundleBytes = 75 * time.Millisecond, 4800
	mbit             = 125_000
)

// rig is one member of colour 0, whose neighbours are played by the test.
type rig struct {
	*broadcast.Spreader
	t   *testing.T
	now mono.Time
	out pacetest.Sender
	rng *rand.Rand

	key, publisher ed25519.PrivateKey
	peers          []*mesh.Peer
	neighbours     map[*mesh.Peer]*neighbour
	loss           float64
	symmetric      bool
	rollCalls      int
}

// neighbour acks orders and grants what it does not withhold, unless it is mute.
type neighbour struct {
	says, told frame.Order
	mute       bool
	// orders counts the Order frames that it has been sent, and the others what else, since the last reset.
	orders, offers, pushes, acks int
	signed, plain                []int // the stripes of signed pieces, and the indexes of plain ones
}

func (r *rig) Peers() []*mesh.Peer { return r.peers }
func (r *rig) Colour() int         { return 0 }
func (r *rig) LossIn() float64     { return r.loss }
func (r *rig) Symmetric() bool     { return r.symmetric }

func keyOf(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), seed))
}

// quiet returns a member of a silent channel, with no neighbours.
func quiet(t *testing.T) *rig {
	r := &rig{t: t, rng: rand.New(rand.NewPCG(1, 2)), key: keyOf(1), publisher: keyOf(2), loss: 0.15, neighbours: map[*mesh.Peer]*neighbour{}}
	r.uplink(10 * mbit)
	r.Spreader = broadcast.New(&broadcast.Node{Key: r.key, Codec: wire.Direct{}, Rand: r.rng}, wire.ChannelID{}, r, &r.out)
	return r
}

// ready returns a member of a crewed channel, with one relay of each colour as its neighbours.
func ready(t *testing.T) *rig {
	r := quiet(t)
	r.Set(r.now, broadcast.Setting{Members: 2000, Crewed: true})
	for colour := range piece.Stripes {
		r.link(colour)
	}
	r.wait(5 * time.Second)
	return r
}

func (r *rig) uplink(rate float64) {
	paced := min(rate, pace.Allowance)
	if rate > 20*mbit {
		paced = rate
	}
	r.out.Link = pace.Uplink{Rate: paced, Share: paced, Proven: rate, Limited: true}
}

// link adds a relay, which the changes may make something else.
func (r *rig) link(colour int, changes ...func(*mesh.Peer)) *mesh.Peer {
	p := mesh.NewPeer(len(r.peers), rtt)
	p.Colour, p.Key = colour, wire.KeyOf(keyOf(byte(10+p.Slot)))
	p.Key[0] ^= byte(p.Slot >> 8)
	for _, change := range changes {
		change(p)
	}
	r.peers, r.neighbours[p] = append(r.peers, p), &neighbour{says: frame.Order{Tie: frame.TieNone}}
	r.Up(r.now, p)
	return p
}

func leaf(p *mesh.Peer)      { p.Relays = false }
func symmetric(p *mesh.Peer) { p.Relays, p.Symmetric = false, true }

// children adds so many neighbours that each order the stripes.
func (r *rig) children(count int, stripes piece.Set, kind func(*mesh.Peer)) (added []*mesh.Peer) {
	for range count {
		p := r.link(1, kind)
		r.say(p, func(o *frame.Order) {
			o.Stripes, o.Flags, o.Misses = stripes, frame.OrderFed, piece.LossOf(r.loss+0.02)
		})
		added = append(added, p)
	}
	return added
}

// say has a neighbour change its order.
func (r *rig) say(p *mesh.Peer, change func(*frame.Order)) {
	n := r.neighbours[p]
	change(&n.says)
	n.says.Serial++
	order := n.says
	order.Flags |= frame.OrderUnacked
	r.Order(r.now, p, order)
}

func (r *rig) wait(d time.Duration) {
	for end := r.now.Add(d); ; {
		if r.deliver(); r.Deadline() > end {
			r.now = end
			return
		}
		r.now = max(r.now, r.Deadline())
		r.Tick(r.now)
	}
}

// deliver hands the queued frames to the neighbours.
func (r *rig) deliver() {
	for _, f := range r.out.Take() {
		n, in := r.neighbours[f.To], wire.NewReader(f.Data)
		switch frame.Kind(in.Byte()) {
		case frame.KindOrder:
			r.answer(f.To, frame.ReadOrder(&in))
		case frame.KindStripe:
			p := frame.ReadStripe(&in).Piece
			if n.signed = append(n.signed, p.Stripe()); !n.mute {
				r.Seeded(r.now, frame.Seeded{Prefix: p.ID.Prefix(), Index: uint8(p.Index)})
			}
		case frame.KindSeeded:
			n.acks++
		case frame.KindPiece:
			n.plain = append(n.plain, frame.ReadPiece(&in).Index)
		case frame.KindPush, frame.KindLone:
			n.pushes++
		default:
			n.offers++
		}
	}
}

func (r *rig) answer(p *mesh.Peer, order frame.Order) {
	n := r.neighbours[p]
	if n.orders++; n.mute {
		return
	}
	if n.told = order; order.Flags&frame.OrderUnacked == 0 {
		return
	}
	n.says.Ack, n.says.Granted = order.Serial, 0
	for stripe := range piece.Stripes {
		if order.Stripes.Has(stripe) && n.says.Granted.Len() < piece.Stripes-n.says.Withheld {
			n.says.Granted = n.says.Granted.With(stripe)
		}
	}
	r.Order(r.now, p, n.says)
}

// reset forgets what the neighbours have been sent, but for the orders that stand.
func (r *rig) reset() {
	r.deliver()
	for _, n := range r.neighbours {
		*n = neighbour{says: n.says, told: n.told, mute: n.mute}
	}
}

// sum adds up a figure over some neighbours.
func (r *rig) sum(peers []*mesh.Peer, figure func(*neighbour) int) (sum int) {
	r.deliver()
	for _, p := range peers {
		sum += figure(r.neighbours[p])
	}
	return sum
}

func wanted(n *neighbour) int  { return n.told.Stripes.Len() }
func granted(n *neighbour) int { return n.told.Granted.Len() }
func pushes(n *neighbour) int  { return n.pushes }
func offers(n *neighbour) int  { return n.offers }
func orders(n *neighbour) int  { return n.orders }
func signed(n *neighbour) int  { return len(n.signed) }
func plain(n *neighbour) int   { return len(n.plain) }

func (r *rig) solo(size int) *wire.Bundle {
	return wire.NewSolo(wire.ChannelID{}, r.publisher, wire.Nonce{byte(r.rng.Uint32()), byte(r.rng.Uint32()), byte(r.rng.Uint32())}, nil, make([]byte, size))
}

func (r *rig) packed(size int) *wire.Bundle {
	return wire.NewPacked(wire.ChannelID{}, r.publisher, nil, []*wire.Message{&r.solo(size - 200).Messages[0]})
}

// aligned returns a bundle whose first piece belongs to stripe 0.
func (r *rig) aligned(size int) *wire.Bundle {
	for {
		if b := r.packed(size); piece.StripeOf(b.ID, 0) == 0 {
			return b
		}
	}
}

// stripe returns a piece of b, signed by key.
func stripe(key ed25519.PrivateKey, b *wire.Bundle, index int, hop frame.Hop) *frame.Stripe {
	f := &frame.Stripe{Hop: hop, Seeds: 3, Publisher: wire.KeyOf(key), Piece: frame.Cut(new(piece.Cutter), b, true, index)}
	f.Signature = wire.Signature(ed25519.Sign(key, f.AppendSigned(nil, wire.ChannelID{})))
	return f
}

// stream brings bundles of a size for a time. Each parent sends what it has granted, unless it is mute.
func (r *rig) stream(d time.Duration, size int) {
	for range d / gap {
		b := r.packed(size)
		for _, p := range r.peers {
			for index := range piece.Stripes {
				if n := r.neighbours[p]; n.says.Granted.Has(piece.StripeOf(b.ID, index)) && !n.mute {
					r.Piece(r.now, p, frame.Piece{ID: b.ID, Shape: piece.Shape{Size: len(b.Raw), Striped: true}, Index: index})
				}
			}
		}
		r.Arrived(r.now, broadcast.Arrival{Bundle: b, Hop: frame.FarHop, Striped: true})
		r.wait(gap)
	}
}

func (r *rig) expect(what string, got, least, most int) {
	r.t.Helper()
	if got < least || got > most {
		r.t.Errorf("%s: %d, want %d to %d", what, got, least, most)
	}
}

func (r *rig) expectDemand(when string, want mesh.Demand) {
	r.t.Helper()
	if got := r.Wishes().Demand; got != want {
		r.t.Errorf("%s the demand is %d, want %d", when, got, want)
	}
}

func (r *rig) RollCall(mono.Time, time.Duration) { r.rollCalls++ }
