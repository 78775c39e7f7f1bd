package mesh

import (
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/link"
	"kestrel.example/skein/internal/mono"
	"kestrel.example/skein/internal/wire"
)

const (
	// mixHops is the steps taken at random before a walk may end. With fewer, neighbours cluster.
	mixHops = 4
	// maxHops ends a walk that finds nobody.
	maxHops = 12
	// patience is how many members that fit, but need no link, a walk passes before it takes one.
	patience = 3
)

// walk looks for a new neighbour for its origin, by random steps over links.
type walk struct {
	nonce  uint32
	origin link.Contact
	demand Demand
	colour int // or anyColour
	// publicOnly says that the origin wants a public neighbour.
	publicOnly bool
	passed     int
	// path holds, for each member on the way, the slot of the link that the walk came in on.
	path []byte
}

func (w *walk) encode() []byte {
	b := binary.BigEndian.AppendUint32(append(make([]byte, 0, 64), controlSeek), w.nonce)
	b = append(link.AppendContact(b, w.origin), byte(w.demand), byte(w.colour), byte(w.passed), 0)
	if w.publicOnly {
		b[len(b)-1] = 1
	}
	return append(b, w.path...)
}

func readWalk(r *wire.Reader) (w walk) {
	w.nonce, w.origin = readNonce(r), link.ReadContact(r)
	w.demand, w.colour, w.passed = Demand(r.Count(int(Carrier))), r.Count(anyColour), r.Count(maxHops)
	w.publicOnly = r.Byte()&1 != 0
	w.path = r.Bytes(min(r.Len(), maxHops))
	return w
}

func readNonce(r *wire.Reader) uint32 {
	var nonce [4]byte
	r.Fill(nonce[:])
	return binary.BigEndian.Uint32(nonce[:])
}

// fits reports whether a member is what the walk is looking for.
func (w *walk) fits(c link.Contact) bool {
	return !w.began(c) && (w.colour == anyColour || w.colour == colourOf(c.ID)) &&
		c.Reach.Meets(w.origin.Reach) && (c.Reach == link.Public || !w.publicOnly)
}

// began reports whether a member is the walk's origin, and not a clone of it.
func (w *walk) began(c link.Contact) bool {
	return c.ID == w.origin.ID && (c.Addr == w.origin.Addr || w.origin.Reach == link.Symmetric)
}

func (g *Group) seek(now mono.Time, colour int, publicOnly bool) {
	w := walk{nonce: g.node.rng.Uint32(), origin: g.contact(), demand: g.demand, colour: colour, publicOnly: publicOnly}
	if next := g.nextStep(&w, nil); next != nil {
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

// nextStep picks a link to go on by. Once the walk has mixed, it heads for a member that fits.
func (g *Group) nextStep(w *walk, from *Peer) *Peer {
	onward := func(p *Peer) bool { return p != from && !w.began(p.contact()) && p.probes < resumeAfter }
	if len(w.path)+1 >= mixHops {
		if p := g.pick(func(p *Peer) bool { return w.fits(p.contact()) && !p.Relayed && onward(p) }); p != nil {
			return p
		}
	}
	if p := g.pick(func(p *Peer) bool { return onward(p) && !p.Relayed }); p != nil {
		return p
	}
	return g.pick(onward)
}

func (g *Group) receiveSeek(now mono.Time, from *Peer, r *wire.Reader) {
	w := readWalk(r)
	if r.Err() != nil || len(w.path) >= maxHops || from.repeated(w.nonce, len(w.path)) {
		return
	}
	w.path = append(w.path, byte(from.Slot))
	next := g.nextStep(&w, from)
	last := next == nil || len(w.path) == maxHops
	alternative := !last && w.fits(next.contact())
	if (last || len(w.path) >= mixHops || g.sharesAddress(&w)) && g.takes(now, &w, alternative) {
		g.accept(now, &w)
		return
	}
	if next == nil && len(w.path) < maxHops && !w.began(from.contact()) {
		next = from // a dead end
	}
	if next != nil && len(w.path) < maxHops {
		g.step(now, next, w.encode())
	}
}

// sharesAddress reports whether the origin is Idle and already a neighbour in another channel, so
// that one keep-alive would serve both links.
func (g *Group) sharesAddress(w *walk) bool {
	return w.demand == Idle && w.origin.Reach != link.Public && slices.ContainsFunc(g.node.groups, func(other *Group) bool {
		return other != g && other.find(func(p *Peer) bool { return p.Addr == w.origin.Addr }) != nil
	})
}

// takes decides whether the walk ends here. Members that lack such a link come first, which keeps
// the number of links even. Alternative says that the next step would reach another that fits.
func (g *Group) takes(now mono.Time, w *walk, alternative bool) bool {
	if !w.fits(g.contact()) || g.knows(w.origin.ID) {
		return false
	}
	c := g.count(now)
	links, room := c.colours[anyColour], g.roomFor(link.State{Demand: uint8(w.demand), Reach: w.origin.Reach})
	if links >= room {
		return false
	}
	// The origin's demand is a forecast of this member's own.
	s, colour := g.shapeFor(max(g.demand, min(w.demand, Busy))), w.colour
	if colour != anyColour {
		colour = colourOf(w.origin.ID)
	}
	scarce := w.publicOnly || w.origin.Reach == link.Symmetric || w.demand == Carrier
	if !alternative || w.passed >= patience || g.shortfall(s, &c, colour) > 0 && s.public == 0 || scarce && g.node.rng.IntN(room) >= links {
		return true
	}
	w.passed++
	return false
}

// accept dials the origin, and unless the origin is public tells it to dial too. Each end's hello
// opens its own NAT to the other's.
func (g *Group) accept(now mono.Time, w *walk) {
	if !g.ration(now) {
		return
	}
	if w.origin.Reach != link.Symmetric {
		g.dial(now, w.origin, intent{rounds: helloRounds, cold: true})
	}
	if w.origin.Reach != link.Public && g.node.self.addr.IsValid() {
		g.stepBack(now, w.nonce, g.contact(), w.path)
	}
}

// stepBack sends what a walk found one step along its path towards the origin.
func (g *Group) stepBack(now mono.Time, nonce uint32, found link.Contact, path []byte) {
	rest, slot := path[:len(path)-1], int(path[len(path)-1])
	if p := g.find(func(p *Peer) bool { return p.Slot == slot }); p != nil {
		b := binary.BigEndian.AppendUint32(append(make([]byte, 0, 64), controlFound), nonce)
		g.step(now, p, append(link.AppendContact(b, found), rest...))
	}
}

func (g *Group) receiveFound(now mono.Time, from *Peer, r *wire.Reader) {
	nonce, found := readNonce(r), link.ReadContact(r)
	path := r.Bytes(min(r.Len(), maxHops))
	switch {
	case r.Err() != nil || from.repeated(^nonce, len(path)):
	case len(path) > 0:
		g.stepBack(now, nonce, found, path)
	case found.ID != g.id && !g.knows(found.ID) && g.ration(now):
		g.dial(now, found, intent{rounds: helloRounds})
	}
}
