package broadcast

import (
	"math"
	"math/bits"
	"slices"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// A striped bundle has one stripe for each colour of member. Its publisher signs each piece, and sends it to a
// few relays of that colour. Those relays order it from each other, and each passes it to its other children
// without the signature. Orders name no publisher, so anybody can publish at any time.

// stream is the state of a channel's striped bundles.
type stream struct {
	// children and siblings are the last plan's.
	children []child
	siblings []*mesh.Peer
	// misses is the share of pieces that this member says it does not get, through loss or for want of a parent.
	misses piece.Loss
	// fed says that the member has been granted stripes enough.
	fed bool

	recent []record  // oldest first
	at     mono.Time // of the newest
	// gifted has a bit for each of the last eight bundles of which that stripe came without an order.
	gifted [piece.Stripes]uint8
	// unproven holds for each stripe the last two bundles of which it came so, before they were whole.
	unproven [piece.Stripes][2]uint64
	// rate is the bytes a second that one stripe takes on the wire, as of the newest bundle. It comes from two
	// counts of those, and from when the stream began.
	rate        float64
	quick, slow flow.Meter
	began       mono.Time
	// sown holds the last bundles that this member has published.
	sown [4]wire.ID
	// unacked holds those of which no seed has been acknowledged, oldest first.
	unacked []seeding
	// seeded counts the bytes of all seeds that this member has sent.
	seeded flow.Meter
	// firstSeeds counts the first copies among those.
	firstSeeds flow.Meter
}

type child struct {
	peer    *mesh.Peer
	stripes piece.Set
	loss    piece.Loss
	// sibling says that it relays this member's own stripe further, and so needs the signature.
	sibling bool
}

// takes reports whether the child is owed a piece: it has been granted the stripe, and its loss calls for so many.
// Absent is the share of the pieces that reach no parent.
func (c child) takes(p frame.Piece, absent piece.Loss) bool {
	return c.stripes.Has(p.Stripe()) && p.Index < p.Shape.Enough(c.loss.And(absent))
}

// class ranks a piece for the child. Parity that it will probably not need goes last, so that a full uplink drops that
// and not the next bundle.
func (c child) class(p frame.Piece, absent piece.Loss) pace.Class {
	if float64(p.Index)*(1-c.loss.And(absent).Share()) >= likelyNeeded*float64(p.Shape.K()) {
		return pace.Spare
	}
	return pace.Relay
}

// record is what this member has done about one bundle.
type record struct {
	id wire.ID
	at mono.Time
	// passed holds the pieces that it has passed on, and whole says that it has passed on all.
	passed piece.Held
	whole  bool
	// publisher signed the first piece, and was charged for a bundle of that size.
	publisher wire.Key
	size      int
}

func (st *stream) find(id wire.ID) *record {
	for i := len(st.recent) - 1; i >= 0; i-- {
		if st.recent[i].id == id {
			return &st.recent[i]
		}
	}
	return nil
}

// measure counts one stripe's bytes of a bundle. Grants follow the rate, so it goes by the slow count unless the
// quick one shows a burst.
func (st *stream) measure(now mono.Time, bytes float64) {
	st.quick.Add(now, streamMemory, bytes)
	st.slow.Add(now, trafficMemory, bytes)
	filled := -math.Expm1(-float64(max(now.Sub(st.began), streamMemory)) / float64(trafficMemory))
	st.rate = max(st.slow.Rate(now, trafficMemory)/filled, st.quick.Rate(now, streamMemory)*peakSlot/heavySlot)
}

// slotRate returns the bytes a second of one stripe, or 0 in silence.
func (s *Spreader) slotRate(now mono.Time) float64 {
	if !s.Streaming(now) {
		return 0
	}
	return s.stream.rate
}

// gifts returns the stripes that come without an order, as those do that a publisher deals.
func (s *Spreader) gifts(now mono.Time) (gifts piece.Set) {
	for stripe, history := range s.stream.gifted {
		if bits.OnesCount8(history) > 2 && s.StreamedWithin(now, trafficMemory) {
			gifts = gifts.With(stripe)
		}
	}
	return gifts
}

func (st *stream) forget(peer *mesh.Peer) {
	st.children = slices.DeleteFunc(st.children, func(c child) bool { return c.peer == peer })
	st.siblings = slices.DeleteFunc(st.siblings, func(sibling *mesh.Peer) bool { return sibling == peer })
}

// noteGift takes a piece that came without an order. It counts only once its bundle is whole, or a liar could
// keep this member from ordering what it needs.
func (st *stream) noteGift(p frame.Piece) {
	if r := st.find(p.ID); r != nil && r.whole {
		st.gifted[p.Stripe()] |= 1
	} else {
		st.unproven[p.Stripe()] = [...]uint64{p.ID.Prefix(), st.unproven[p.Stripe()][0]}
	}
}

// begin starts the record of a bundle. It is valid until the next is begun.
func (st *stream) begin(now mono.Time, id wire.ID) *record {
	if len(st.recent) == cap(st.recent) || len(st.recent) == maxRecent {
		// One that is not whole is kept longer, since its credit is still to come back.
		st.recent = slices.DeleteFunc(st.recent, func(r record) bool { return now.Sub(r.at) > streamLinger || r.whole && now.Sub(r.at) > fresh })
		st.recent = slices.Delete(st.recent, 0, max(0, len(st.recent)-maxRecent*3/4))
	}
	st.recent = append(st.recent, record{id: id, at: now})
	return &st.recent[len(st.recent)-1]
}

// count adds a verified bundle to the stream. Only those count, so a liar cannot make parents look silent.
func (s *Spreader) count(now mono.Time, id wire.ID, shape piece.Shape) {
	st := &s.stream
	if !s.Streaming(now) {
		st.began, st.slow = now, flow.Meter{}
		s.replan(now)
	}
	st.at = now
	st.measure(now, float64(shape.Enough(s.ownLoss())*(shape.Len()+stripeHeader))/piece.Stripes)
	for index := range min(shape.K(), piece.Stripes) {
		st.gifted[piece.StripeOf(id, index)] <<= 1
	}
	for stripe, prefixes := range st.unproven {
		if slices.Contains(prefixes[:], id.Prefix()) {
			st.gifted[stripe] |= 1
		}
	}
	s.wake(max(now, s.plannedAt.Add(streamMemory/2)))
}

// Piece notes a piece that came without a signature.
func (s *Spreader) Piece(now mono.Time, from *mesh.Peer, p frame.Piece) {
	switch l := s.links.At(from); {
	case !p.Shape.Striped:
	case l.told.Stripes.Has(p.Stripe()):
		s.sight(now, p)
		l.missed, l.unseen = 0, 0
	default:
		s.stream.noteGift(p)
	}
}

// Stripe relays a signed piece if it is new. Held says that this member has the bundle already.
func (s *Spreader) Stripe(now mono.Time, from *mesh.Peer, f *frame.Stripe, held bool) {
	p, st := f.Piece, &s.stream
	stripe := p.Stripe()
	mine := stripe == s.group.Colour()
	if s.links.At(from).told.Stripes.Has(stripe) && f.Hop == 0 { // a publisher's seed comes whatever was ordered
		st.noteGift(p)
	}
	s.Piece(now, from, p)
	r := st.find(p.ID)
	// A recent bundle's seed that comes again means that the acks were lost.
	if f.Hop == 0 && acknowledged(f) && (!held || r != nil) {
		s.acknowledge(now, from, p)
	}
	if held || r != nil && (r.whole || r.passed.Has(p.Index) || r.size != p.Shape.Size) {
		return
	}
	if !s.node.Codec.VerifySignature(f.Publisher, f.AppendSigned(s.node.buffer(), s.channel), f.Signature) {
		s.Counters.Rejected++
		return
	}
	if r == nil {
		if !s.credit.take(now, f.Publisher, p.Shape) {
			s.Counters.OverQuota++
			return
		}
		r = s.stream.begin(now, p.ID)
		r.publisher, r.size = f.Publisher, p.Shape.Size
		s.noteBusy(now)
	}
	r.passed, f.Hop = r.passed.With(p.Index), f.Hop.Next()
	switch {
	case f.Hop == 1 && f.Seeds == 0:
		s.broadcast(now, from, f)
		return
	case mine && !s.role.metered:
		s.forward(now, from, f)
	}
	var absent piece.Loss
	if s.alarmed(now) {
		absent = piece.MaxLoss
	} else if f.Seeds == 1 { // what its first hop loses, nobody gets
		absent = s.standing.Loss
	}
	s.supply(now, p, absent, !mine, from)
}

// broadcast passes on a piece that was dealt to this member. In a large channel a relay of its colour takes it
// from here, and otherwise every neighbour gets it.
func (s *Spreader) broadcast(now mono.Time, from *mesh.Peer, f *frame.Stripe) {
	p, peers := f.Piece, s.group.Peers()
	relay := slices.IndexFunc(peers, func(peer *mesh.Peer) bool { return relaysStripe(peer, p.Stripe()) && peer != from })
	if relay >= 0 && !s.small() {
		s.sendPiece(now, peers[relay], pace.Relay, f.Append(s.node.buffer()), p)
		s.supply(now, p, 0, true, from)
		return
	}
	encoded := p.Append(s.node.buffer())
	for _, peer := range peers {
		if peer != from && s.links.At(peer).takesDealt(peer) {
			s.sendPiece(now, peer, pace.Relay, encoded, p)
		}
	}
}

// relaysStripe reports whether a neighbour can be counted on to pass on a stripe as it comes.
func relaysStripe(peer *mesh.Peer, stripe int) bool {
	return peer.Colour == stripe && peer.Relays && !peer.Relayed && !peer.Doubted
}

// forward passes a signed piece of this member's own stripe to the siblings that have ordered it. In its first
// hops, when few are sending, it goes to others too, so that a new publisher need not wait for trees of its own.
func (s *Spreader) forward(now mono.Time, from *mesh.Peer, f *frame.Stripe) {
	siblings, encoded := s.stream.siblings, f.Append(s.node.buffer())
	if len(siblings) == 0 {
		return
	}
	// All members order about as much, so the siblings' load tells how many members there are to a relay.
	load := s.standing.Load
	for _, peer := range siblings {
		load += s.links.At(peer).heard.Standing.Load
	}
	relays := float64(s.setting.Members) / mesh.Colours * min(1, float64(piece.Stripes*(len(siblings)+1))/float64(max(load, 1)))
	count := s.unordered(f, relays)
	if f.Hop > 1 && s.out.Wait(now, pace.Relay) > s.hop() { // they would cost the children more time than they save
		count /= 4
	}
	if s.alarmed(now) { // their parents may be dead
		count = max(count, len(siblings)/2)
	}
	start := s.node.Rand.IntN(len(siblings))
	for i := range 2 * len(siblings) { // trunks first
		peer := siblings[(start+i)%len(siblings)]
		if peer.Trunk() != (i < len(siblings)) {
			continue
		}
		if count--; (count >= 0 || s.links.At(peer).granted.Has(peer.Colour)) && peer != from && !peer.Doubted {
			s.sendPiece(now, peer, pace.Answer, encoded, f.Piece) // ahead of the leaves' pieces, since many wait for it
		}
	}
}

// supply sends one piece to the children that have been granted its stripe, but for those that have it.
func (s *Spreader) supply(now mono.Time, p frame.Piece, absent piece.Loss, toSiblings bool, except ...*mesh.Peer) {
	encoded := p.Append(s.node.buffer())
	for _, c := range s.stream.children {
		if c.takes(p, absent) && (toSiblings || !c.sibling) && !c.peer.Doubted && !slices.Contains(except, c.peer) {
			s.sendPiece(now, c.peer, c.class(p, absent), encoded, p)
		}
	}
}

// rebuilt takes a bundle of the stream that this member now holds.
func (s *Spreader) rebuilt(now mono.Time, a Arrival) {
	b, st := a.Bundle, &s.stream
	shape, r := piece.Shape{Size: len(b.Raw), Striped: true}, st.find(b.ID)
	taken := 0
	if r != nil && r.publisher == b.Publisher && r.size == shape.Size {
		taken = cost(shape)
	}
	s.credit.repay(now, b.Publisher, taken)
	if r != nil && r.whole {
		return
	}
	if s.count(now, b.ID, shape); a.Age > max(fresh, freshHops*s.hop()) {
		s.offerScarce(now, b.ID, a.Holders)
		return
	}
	if r == nil {
		r = s.stream.begin(now, b.ID)
	}
	due, silence := piece.First(b.ID, shape.Enough(s.ownLoss())), s.silence()
	for _, peer := range s.group.Peers() {
		if l := s.links.At(peer); l.told.Stripes&l.heard.Granted&due != 0 && l.missed < math.MaxUint8 {
			if l.missed++; l.missed == silence {
				s.replan(now)
			}
		}
	}
	s.finish(now, b, r, a.Holders)
}

// offerScarce offers over the ties a bundle that has been slow to spread. Those that lack it would not know whom to ask.
func (s *Spreader) offerScarce(now mono.Time, id wire.ID, holders []*mesh.Peer) {
	for _, peer := range s.group.Peers() {
		if s.links.At(peer).tie() >= frame.TieOffer && !slices.Contains(holders, peer) {
			s.offer(now, peer, frame.Have{Hop: frame.FarHop, ID: id})
		}
	}
}

// finish cuts from b the pieces that children are still owed, and offers b to neighbours that get too few stripes.
func (s *Spreader) finish(now mono.Time, b *wire.Bundle, r *record, holders []*mesh.Peer) {
	shape := piece.Shape{Size: len(b.Raw), Striped: true}
	for index := range shape.N() {
		p := frame.Piece{ID: b.ID, Shape: shape, Index: index}
		if !r.passed.Has(index) && slices.ContainsFunc(s.stream.children, func(c child) bool { return c.takes(p, 0) }) {
			s.supply(now, frame.Cut(&s.node.cutter, b, true, index), 0, true, holders...)
		}
	}
	r.whole = true
	// Until a neighbour has its parents, it fetches the stream from its ties.
	for _, peer := range s.group.Peers() {
		if l := s.links.At(peer); l.tie() >= frame.TieOffer && l.heard.Flags&frame.OrderFed == 0 && !slices.Contains(holders, peer) {
			s.offer(now, peer, frame.Have{Hop: frame.FarHop, ID: b.ID})
		}
	}
}
