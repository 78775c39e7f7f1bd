package mesh

import (
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

const (
	// mixHops is the least steps of a walk for a sibling or for any colour. With fewer, neighbours cluster.
	mixHops = 4
	// crossHops is the least for another colour. Nothing is flooded over those links, so they may cluster.
	crossHops = 2
	// maxHops ends a walk that finds nobody. So does having looked at maxSeen members: a colour
	// with its fair share is missed among that many once in 60 times.
	maxHops = 12
	maxSeen = 64
	// patience is how many members that fit, but need no link, a walk passes before it takes one.
	patience = 2
)

// walkLimit is the steps that one link may bring, which is many times what a storm of joins does.
// A step that ends in a dial counts as dialCost more, so that a member cannot aim many hellos at
// an address of its choosing.
var walkLimit = flow.Limit{Rate: 20, Burst: 280}

const dialCost = 8

// colourSet has a bit for each colour, and one for anyColour.
type colourSet uint32

func (s colourSet) has(colour int) bool { return s&(1<<colour) != 0 }

// want is what a walk asks of a member besides its colour.
type want uint8

const (
	anybody want = iota
	publicMember
	freeSlots
	trunkRelay
)

// walk looks for new neighbours for its origin, by random steps over links. One that looks for
// several colours sheds a branch for each as it comes within a step of it.
type walk struct {
	nonce   uint32
	origin  link.Contact
	demand  Demand
	colours colourSet
	want    want
	// splice asks the receiver to link to the origin in place of the sender.
	splice       bool
	passed, seen int
	// path holds, for each member on the way, the slot of the link that the walk came in on.
	path path
}

// path is a list of slots, two bytes each.
type path []byte

func readPath(r *wire.Reader) path { return r.Bytes(min(r.Len()&^1, 2*maxHops)) }

func (p path) hops() int { return len(p) / 2 }

func (w *walk) encode() []byte {
	b := binary.BigEndian.AppendUint32(append(make([]byte, 0, 64), controlSeek), w.nonce)
	b = binary.AppendUvarint(link.AppendContact(b, w.origin), uint64(w.colours))
	b = append(b, byte(w.demand), byte(w.passed), byte(w.seen), byte(w.want)<<1)
	if w.splice {
		b[len(b)-1] |= 1
	}
	return append(b, w.path...)
}

func readWalk(r *wire.Reader) (w walk) {
	w.nonce, w.origin, w.colours = readNonce(r), link.ReadContact(r), colourSet(r.Count(1<<anyColour))
	w.demand, w.passed, w.seen = Demand(r.Count(int(Carrier))), r.Count(maxHops), r.Count(maxSeen)
	flags := r.Byte()
	w.want, w.splice = want(flags>>1), flags&1 != 0
	w.path = readPath(r)
	return w
}

// mixed reports whether the walk may end after so many steps.
func (w *walk) mixed(hops int) bool {
	return hops >= mixHops || w.want == trunkRelay || hops >= crossHops && !w.colours.has(anyColour) && !w.forSibling()
}

func (w *walk) forSibling() bool { return w.demand.relays() && w.colours.has(colourOf(w.origin.ID)) }

func readNonce(r *wire.Reader) uint32 {
	var nonce [4]byte
	r.Fill(nonce[:])
	return binary.BigEndian.Uint32(nonce[:])
}

// fits reports whether a member is what the walk is looking for.
func (w *walk) fits(c link.Contact, d Demand) bool {
	if w.began(c) || !w.reaches(c.Reach) {
		return false
	}
	if w.colours.has(anyColour) {
		return w.want != freeSlots || d != Leaf
	}
	return w.colours.has(colourOf(c.ID)) && d.relays() && (w.want != trunkRelay || d == Busy)
}

func (w *walk) reaches(r link.Reach) bool {
	return r.Meets(w.origin.Reach) && (r == link.Public || w.want != publicMember)
}

// began reports whether a member is the walk's origin, and not a clone of it.
func (w *walk) began(c link.Contact) bool {
	return c.ID == w.origin.ID && (c.Addr == w.origin.Addr || w.origin.Reach == link.Symmetric)
}

func (g *Group) seek(now mono.Time, colours colourSet, want want) {
	w := walk{nonce: g.node.rng.Uint32(), origin: g.contact(), demand: g.demand, colours: colours, want: want}
	if next := g.anyStep(&w, nil); next != nil && g.node.mayWalk(now, &w) {
		g.step(now, next, w.encode())
	}
}

// step sends a step twice: at 15% loss, a walk of six single steps would mostly be lost.
func (g *Group) step(now mono.Time, p *Peer, payload []byte) {
	g.control(now, p, payload...)
	g.control(now, p, payload...)
}

// repeated reports whether a step is the second copy.
func (p *Peer) repeated(nonce uint32, hops int) bool {
	mark := nonce + uint32(hops)
	if slices.Contains(p.lastWalks[:], mark) {
		return true
	}
	copy(p.lastWalks[1:], p.lastWalks[:])
	p.lastWalks[0] = mark
	return false
}

func (w *walk) mayStep(p, from *Peer) bool {
	return p != from && p.probes < doubtAfter && !w.began(p.contact())
}

// anyStep picks a random link for the walk to go on by, or nil.
func (g *Group) anyStep(w *walk, from *Peer) *Peer {
	if p := g.pick(func(p *Peer) bool { return !p.Relayed && w.mayStep(p, from) }); p != nil {
		return p
	}
	return g.pick(func(p *Peer) bool { return w.mayStep(p, from) })
}

// fittingStep picks a link to a member that the walk fits, or nil.
func (g *Group) fittingStep(w *walk, from *Peer) *Peer {
	if !w.mixed(w.path.hops()+1) || w.path.hops() == maxHops {
		return nil
	}
	return g.pick(func(p *Peer) bool { return w.fits(p.contact(), p.demand) && !p.Relayed && w.mayStep(p, from) })
}

func (g *Group) receiveSeek(now mono.Time, from *Peer, r *wire.Reader) {
	trunk := readWalk(r)
	if r.Err() != nil || trunk.path.hops() >= maxHops || from.repeated(trunk.nonce+uint32(trunk.colours)<<4, trunk.path.hops()) {
		return
	}
	if !from.walks.Take(now, walkLimit, 1) || !g.node.mayWalk(now, &trunk) {
		return
	}
	g.hearOf(trunk.origin)
	trunk.path = binary.BigEndian.AppendUint16(trunk.path, uint16(from.Slot))
	if trunk.splice {
		if !g.knows(trunk.origin.ID) && !g.holdsTogether(from) && len(g.peers) < g.hardRoom() {
			g.accept(now, &trunk, from)
			g.replace(now, from)
		}
		return
	}
	next := g.anyStep(&trunk, from)
	for colour := range anyColour + 1 {
		if !trunk.colours.has(colour) {
			continue
		}
		branch := trunk
		branch.colours, branch.nonce = 1<<colour, trunk.nonce+uint32(colour)<<24
		if g.advance(now, &branch, from, next == nil) {
			trunk.colours &^= 1 << colour
		}
	}
	if trunk.mixed(trunk.path.hops() + 1) {
		for _, p := range g.peers {
			if trunk.reaches(p.reach) {
				trunk.seen++
			}
		}
	}
	if next == nil && !trunk.began(from.contact()) {
		next = from // a dead end
	}
	if next != nil && trunk.colours != 0 && trunk.path.hops() < maxHops && trunk.seen <= maxSeen {
		g.step(now, next, trunk.encode())
	}
}

// advance ends a walk for one colour here, or sends it to a neighbour that fits. It reports false
// if it can do neither.
func (g *Group) advance(now mono.Time, w *walk, from *Peer, deadEnd bool) bool {
	next := g.fittingStep(w, from)
	if w.fits(g.contact(), g.demand) && (deadEnd || w.mixed(w.path.hops()) || g.sharesAddress(w)) {
		if g.splices(now, w, from) {
			return true
		}
		if g.takes(now, w, next != nil) {
			g.accept(now, w, from)
			return true
		}
		// When one after another is linked to the origin already, the channel has no more to give.
		if w.passed++; w.passed > 2*patience {
			return true
		}
	}
	if next != nil {
		g.step(now, next, w.encode())
	}
	return next != nil
}

// splices ends a walk for a sibling at a member that has enough of them, by putting the origin in the
// middle of one of its links. Old members so keep their number of siblings, and the siblings' graph
// stays as random as if all had joined together.
func (g *Group) splices(now mono.Time, w *walk, from *Peer) bool {
	s, c := g.shapeFor(g.demand), g.count(now)
	if !w.forSibling() || s.siblings == 0 || g.shortfall(s, &c, g.Colour()) > 0 ||
		g.knows(w.origin.ID) || len(g.peers) >= g.scarceRoom() {
		return false
	}
	other := g.pick(func(p *Peer) bool {
		return w.fits(p.contact(), p.demand) && w.mayStep(p, from) && g.dependable(now, p) && !g.holdsTogether(p) && p.reach != link.Symmetric
	})
	if other == nil {
		return false
	}
	g.accept(now, w, from)
	w.splice = true
	g.step(now, other, w.encode())
	return true
}

// sharesAddress reports whether the origin is Idle and already a neighbour in another channel, so
// that one keep-alive would serve both links.
func (g *Group) sharesAddress(w *walk) bool {
	if w.demand != Idle || w.origin.Reach == link.Public {
		return false
	}
	origin := g.node.remotes[remoteKey{addr: w.origin.Addr}]
	return origin != nil && slices.ContainsFunc(origin.links, func(p *Peer) bool { return p.group != g })
}

// takes decides whether the walk ends here. Members that lack such a link come first, which keeps
// the number of links even. Alternative says that the next step would reach another that fits.
func (g *Group) takes(now mono.Time, w *walk, alternative bool) bool {
	if g.knows(w.origin.ID) {
		return false
	}
	c := g.count(now)
	links, room := c.colours[anyColour], g.roomFor(link.State{Demand: uint8(w.demand), Reach: w.origin.Reach})
	if w.forSibling() && !g.node.metered {
		room = max(room, g.scarceRoom()) // siblings matter more than an even load
	}
	if links >= room {
		return false
	}
	s, colour := g.shapeFor(g.forecast(w.demand)), anyColour
	if !w.colours.has(anyColour) {
		colour = colourOf(w.origin.ID)
	}
	mutual := g.shortfall(s, &c, colour) > 0 && s.public == 0 && w.demand.relays()
	if w.want == freeSlots || colour != anyColour && !w.forSibling() && w.demand != Carrier {
		// The origin looks for a parent. The more of its slots a member has free, the likelier it is to be that.
		free, slots := g.freeFor(w.origin.Reach), g.wishes.Slots
		switch {
		case free > 0:
			return !alternative || mutual || w.passed >= patience || g.node.rng.IntN(max(slots, free)) < free
		case g.wishes.Full || g.demand == Carrier || slots > 0 && (w.want == freeSlots || w.origin.Reach == link.Symmetric):
			return false
		case slots > 0:
			return !alternative || w.passed >= 2*patience || mutual
		}
	}
	scarce := w.want == publicMember || w.origin.Reach == link.Symmetric || w.demand == Carrier
	return !alternative || w.passed >= patience || mutual || scarce && g.node.rng.IntN(room) >= links
}

// accept dials the origin, and unless the origin is public tells it to dial too. Each end's hello
// opens its own NAT to the other's. The word goes both back along the walk, which needs no
// introducer, and as a call, which is far likelier to arrive when loss comes in outages.
func (g *Group) accept(now mono.Time, w *walk, from *Peer) {
	if !g.rateLimit(now) {
		return
	}
	from.walks.Spend(now, walkLimit, dialCost)
	g.dial(now, w.origin, intent{rounds: helloRounds, cold: true, call: true})
	if w.origin.Reach != link.Public && g.node.self.addr.IsValid() {
		g.stepBack(now, w.nonce, g.contact(), w.path)
	}
}

// stepBack sends what a walk found one step along its path towards the origin.
func (g *Group) stepBack(now mono.Time, nonce uint32, found link.Contact, path path) {
	rest, slot := path[:len(path)-2], int(binary.BigEndian.Uint16(path[len(path)-2:]))
	if slot < len(g.bySlot) && g.bySlot[slot] != nil {
		b := binary.BigEndian.AppendUint32(append(make([]byte, 0, 64), controlFound), nonce)
		g.step(now, g.bySlot[slot], append(link.AppendContact(b, found), rest...))
	}
}

func (g *Group) receiveFound(now mono.Time, from *Peer, r *wire.Reader) {
	nonce, found := readNonce(r), link.ReadContact(r)
	path := readPath(r)
	switch {
	case r.Err() != nil || from.repeated(^nonce, path.hops()) || !from.walks.Take(now, walkLimit, 1):
	case path.hops() > 0:
		g.stepBack(now, nonce, found, path)
	case found.ID != g.id && !g.knows(found.ID) && g.rateLimit(now):
		from.walks.Spend(now, walkLimit, dialCost)
		g.dial(now, found, intent{rounds: helloRounds})
	}
}
