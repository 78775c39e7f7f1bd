package sim

import (
	"crypto/ed25519"
	"encoding/binary"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"math"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

// rogueTurn is how often a rogue acts.
const rogueTurn = 10 * time.Millisecond

// rogue is a member that has the channel's secret and keeps up links, but says what the story likes.
type rogue struct {
	*host
	key     ed25519.PrivateKey
	entropy *rand.ChaCha8
	rng     *rand.Rand
	node    *mesh.Node
	group   *mesh.Group
	cutter  piece.Cutter

	// act is called every turn, hear with each packet's frames and post with each letter's. Any may be nil.
	act        func()
	hear, post func(frames []byte)
	speaker    *mesh.Peer     // whose packet hear is given
	writer     netip.AddrPort // whose letter post is given
	// keep, if set, gets its packets instead of the network.
	keep   func(packet []byte)
	turnAt mono.Time
}

// rogue starts one on the story's last phone, and waits until it has neighbours.
func (s *story) rogue() *rogue {
	s.Helper()
	h := s.world.hosts[s.plan.Phones-1]
	seed := s.plan.KeySeed(h.index)
	r := &rogue{host: h, key: ed25519.NewKeyFromSeed(seed[:]), entropy: rand.NewChaCha8(seed), turnAt: s.world.now}
	r.rng, h.clock, h.program = rand.New(r.entropy), s.world.now, r
	r.node = mesh.NewNode(h.clock, r.key, r.rng, r.entropy, link.Secure{}, r)
	seeds := mesh.Seeds{Introducers: s.invite.Introducers}
	r.group = r.node.Join(h.clock, storySecret, seeds, r)
	r.group.SetDemand(h.clock, mesh.Carrier)
	h.reschedule()
	s.within(20*time.Second, "the rogue has neighbours", func() bool { return len(r.group.Peers()) >= min(len(s.people)*2/3, 16) })
	return r
}

func (r *rogue) deadline() mono.Time { return min(r.turnAt, r.node.Deadline()) }

func (r *rogue) step() {
	if r.node.Deadline() <= r.clock {
		r.node.Tick(r.clock)
	}
	if r.turnAt <= r.clock {
		if r.turnAt = r.clock.Add(rogueTurn); r.act != nil {
			r.act()
		}
	}
}

func (r *rogue) receive(a arrival) { r.node.Receive(r.clock, a.from, a.data[:a.size]) }

func (r *rogue) Packet(to netip.AddrPort, data []byte) {
	if r.keep != nil {
		r.keep(data)
	} else {
		r.send(to, data, nil)
	}
}

func (r *rogue) Up(mono.Time, *mesh.Peer) {}

func (r *rogue) Down(mono.Time, *mesh.Peer) {}

func (r *rogue) Receive(_ mono.Time, from *mesh.Peer, frames []byte) {
	if r.speaker = from; r.hear != nil {
		r.hear(frames)
	}
}

func (r *rogue) Letter(_ mono.Time, from netip.AddrPort, frames []byte) {
	if r.writer = from; r.post != nil {
		r.post(frames)
	}
}

// tell sends frames to one neighbour, drawn at random.
func (r *rogue) tell(frames []byte) {
	if peers := r.group.Peers(); len(peers) > 0 {
		r.group.Send(r.clock, peers[r.rng.IntN(len(peers))], frames)
	}
}

func (r *rogue) tellAll(frames []byte) {
	for _, peer := range r.group.Peers() {
		r.group.Send(r.clock, peer, frames)
	}
}

// push sends a bundle by means of tell or tellAll.
func (r *rogue) push(b *wire.Bundle, tell func([]byte)) {
	for index := range (piece.Shape{Size: len(b.Raw)}).K() {
		tell(frame.Push{Piece: frame.Cut(&r.cutter, b, false, index)}.Append(nil))
	}
}

func (r *rogue) noise(size int) []byte {
	data := make([]byte, size)
	_, _ = r.entropy.Read(data)
	return data
}

// sendEveryKind has the rogue send, each turn, a frame of every kind and of one that does not exist. It sends each
// over a link and as a letter.
func (r *rogue) sendEveryKind(s *story, fields func() []byte) {
	kinds := append(frameKinds(s.T), 0)
	r.act = func() {
		for _, i := range r.rng.Perm(len(kinds)) { // in any order, since its uplink may drop the last
			f := append([]byte{byte(kinds[i])}, fields()...)
			r.tell(f)
			r.group.Post(r.clock, r.group.Peers()[0].Addr, f)
		}
	}
}

// frameKinds reads the constants of type Kind from the source of package frame, so that none can be forgotten.
func frameKinds(t *testing.T) (kinds []frame.Kind) {
	t.Helper()
	paths, _ := filepath.Glob("../../internal/format/frame/*.go") // the pattern is well formed
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			spec, ok := node.(*ast.ValueSpec)
			if !ok || !strings.HasPrefix(spec.Names[0].Name, "Kind") {
				continue
			}
			if len(spec.Values) != 1 {
				t.Fatalf("%s: %s has no value of its own", path, spec.Names[0])
			}
			value, err := strconv.ParseUint(types.ExprString(spec.Values[0]), 0, 8)
			if err != nil {
				t.Fatalf("%s: %s: %v", path, spec.Names[0], err)
			}
			kinds = append(kinds, frame.Kind(value))
		}
	}
	if !slices.Contains(kinds, frame.KindSummary) {
		t.Fatalf("found only the kinds %v", kinds)
	}
	return kinds
}

// extremeFields returns a few numbers and IDs, and then zeros. Unlike noise, that often reads as a whole frame of any kind.
func (r *rogue) extremeFields(known []wire.ID) (fields []byte) {
	number := func() uint64 {
		return []uint64{0, 1, r.rng.Uint64N(20), 1<<r.rng.IntN(64) - 1, towering, math.MaxUint64}[r.rng.IntN(6)]
	}
	for range r.rng.IntN(8) {
		switch r.rng.IntN(4) {
		case 0:
			fields = wire.AppendID(fields, r.invent(number()))
		case 1:
			fields = wire.AppendID(fields, known[r.rng.IntN(len(known))])
		default:
			fields = binary.AppendUvarint(fields, number())
		}
	}
	return append(fields, make([]byte, r.rng.IntN(160))...)
}

// invent returns the ID of nothing.
func (r *rogue) invent(height uint64) wire.ID {
	return wire.ID{Height: height, Hash: [wire.HashSize]byte(r.noise(wire.HashSize))}
}

func (r *rogue) write(size int, deps ...wire.ID) *wire.Bundle {
	return wire.NewSolo(storySecret.Channel(), r.key, wire.Nonce(r.noise(len(wire.Nonce{}))), deps, r.noise(size))
}

// forge returns a message in another's name.
func (r *rogue) forge(author wire.Key) *wire.Bundle {
	m := r.write(8).Messages[0]
	m.Author = author
	b, err := wire.Parse(storySecret.Channel(), m.Alone().Raw)
	if err != nil {
		panic(err)
	}
	return b
}

// stripe returns a rightly signed stripe of noise.
func (r *rogue) stripe(ref wire.ID, size int) []byte {
	shape := piece.Shape{Size: size, Striped: true}
	s := frame.Stripe{Publisher: wire.KeyOf(r.key), Piece: frame.Piece{ID: ref, Shape: shape, Index: r.rng.IntN(piece.Stripes), Data: r.noise(shape.Len())}}
	s.Signature = wire.Signature(ed25519.Sign(r.key, s.AppendSigned(nil, storySecret.Channel())))
	return s.Append(nil)
}

// fill returns a packet's worth of frames.
func fill(next func() []byte) (frames []byte) {
	for f := next(); len(frames)+len(f) <= mesh.MaxPayload; f = next() {
		frames = append(frames, f...)
	}
	return frames
}

// firstPiece returns the piece that a packet starts with, if it does.
func firstPiece(frames []byte) (p frame.Piece, ok bool) {
	r := wire.NewReader(frames)
	switch frame.Kind(r.Byte()) {
	case frame.KindPiece:
		p = frame.ReadPiece(&r)
	case frame.KindPush:
		p = frame.ReadPush(&r).Piece
	case frame.KindLone:
		p = frame.ReadLone(&r, storySecret.Channel()).Piece
	case frame.KindStripe:
		p = frame.ReadStripe(&r).Piece
	default:
		r.Fail()
	}
	return p, r.Err() == nil
}

// announce returns a notice with a roster that the rogue has signed.
func (r *rogue) announce(roster frame.Roster) frame.Notice {
	roster.Issuer, roster.Copies = wire.KeyOf(r.key), frame.MaxCopies
	roster.Signature = wire.Signature(ed25519.Sign(r.key, roster.Signed(storySecret.Channel())))
	return frame.Notice{Mark: roster.Mark(), Roster: &roster}
}

// phantom returns a notice that names a carrier who is not there.
func (r *rogue) phantom(term uint64) frame.Notice {
	crew := [frame.CrewSize]netip.AddrPort{netip.AddrPortFrom(r.addr, uint16(term))}
	return r.announce(frame.Roster{Term: term, Carrier: wire.Key(r.noise(len(wire.Key{}))), Crew: crew})
}
