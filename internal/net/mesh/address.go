package mesh

import (
	"encoding/binary"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/net/link"
)

const (
	// mappingLife is longer than NATs keep an unused mapping.
	mappingLife = 10 * time.Minute
	// moveEvery bounds how often reports that disagree can make the node tell everybody.
	moveEvery = time.Second
	// maxTrials is enough that a public node nearly always finds out, at 15% loss.
	maxTrials = 3
	// A quiet kept channel makes only keptTrials of those. Its keepers are public, and the three walks would be half of what a join costs.
	keptTrials = 1
	// filterWords sizes the record of addresses sent to. A false "yes" only passes over evidence.
	filterWords = 32
)

// address is what a node has learnt of how others see it.
type address struct {
	addr  netip.AddrPort
	reach link.Reach
	// advertised, if valid, is where the operator says that anybody can reach the node. No report changes it.
	advertised netip.AddrPort
	// reporter is who last said that. It may say so again in each channel.
	reporter netip.AddrPort
	// announced is the address that neighbours and introducers were last told of.
	announced netip.AddrPort
	// former is what held before a restart or a change of network. It holds again if the address does.
	former link.Contact

	// trials counts the walks made since the last move only to see whether a stranger gets through.
	trials int
	// sent is a filter of the addresses sent to lately, in two generations.
	sent                     [2][filterWords]uint64
	started, agedAt, movedAt mono.Time
}

// Public returns the node's address as others see it, and whether a stranger has got through to it.
func (n *Node) Public() (netip.AddrPort, bool) { return n.self.addr, n.self.reach == link.Public }

// Advertise makes the node public at addr, as behind a port that a router forwards.
func (n *Node) Advertise(addr netip.AddrPort) {
	n.self.advertised = addr
	n.setAddress(n.ticked, addr, link.Public)
}

// portFor returns the port to announce to a remote, or 0 for the one that its packets come from. The advertised port
// belongs to the advertised host. A remote on the near side of that router, or of another family, sees another host, where the port leads nowhere.
func (a *address) portFor(remote netip.AddrPort) uint16 {
	if hosts.ScopeOf(remote.Addr()) < hosts.ScopeOf(a.advertised.Addr()) || remote.Addr().Is4() != a.advertised.Addr().Is4() {
		return 0
	}
	return a.advertised.Port()
}

func (a *address) lasting() (netip.AddrPort, link.Reach) {
	if a.addr.IsValid() {
		return a.addr, a.reach
	}
	return a.former.Addr, a.former.Reach
}

// forget makes the next report of the address stand, whatever it is.
func (a *address) forget() {
	if a.advertised.IsValid() {
		return
	}
	a.former.Addr, a.former.Reach = a.lasting()
	a.addr, a.reach = netip.AddrPort{}, link.Hidden
}

// filterBit leaves out the port of an address beyond the NAT, since many NATs admit all ports of a host.
func filterBit(addr netip.AddrPort) (word int, mask uint64) {
	const golden = 0x9e3779b97f4a7c15
	if hosts.ScopeOf(addr.Addr()) == hosts.Global {
		addr = netip.AddrPortFrom(addr.Addr(), 0)
	}
	ip := addr.Addr().As16()
	hash := ((binary.BigEndian.Uint64(ip[:])*golden+binary.BigEndian.Uint64(ip[8:]))*golden + uint64(addr.Port())) * golden
	return int(hash >> 40 % filterWords), 1 << (hash >> 58)
}

// SentTo says that the socket has sent a packet for another part of the node, which has opened its NAT to that address.
func (n *Node) SentTo(addr netip.AddrPort) { n.self.sentTo(addr) }

func (a *address) sentTo(addr netip.AddrPort) {
	word, mask := filterBit(addr)
	a.sent[0][word] |= mask
}

func (a *address) mayHaveSentTo(addr netip.AddrPort) bool {
	word, mask := filterBit(addr)
	return (a.sent[0][word]|a.sent[1][word])&mask != 0
}

func (a *address) age(now mono.Time) {
	if now.Sub(a.agedAt) > mappingLife {
		a.sent, a.agedAt = [2][filterWords]uint64{1: a.sent[0]}, now
	}
}

// observe takes a report of this node's address. Last is the same reporter's previous one.
func (n *Node) observe(now mono.Time, reporter netip.AddrPort, last *netip.AddrPort, seen netip.AddrPort) {
	a, before := &n.self, *last
	*last = seen
	reach := a.reach
	switch first := !before.IsValid(); {
	case a.advertised.IsValid() || hosts.ScopeOf(seen.Addr()) == hosts.Nowhere || before == seen && a.addr.IsValid():
		return
	case !a.addr.IsValid():
		if seen == a.former.Addr || a.former.Reach == link.Symmetric && seen.Addr() == a.former.Addr.Addr() {
			reach = a.former.Reach
		}
	case seen == a.addr:
		if reach == link.Symmetric && reporter != a.reporter { // two reporters agree, which they never do behind a symmetric NAT
			reach = link.Hidden
		}
	case first && seen.Addr() == a.addr.Addr() && reach != link.Public:
		reach = link.Symmetric
	case before.Addr() != a.addr.Addr() && (hosts.ScopeOf(seen.Addr()) < hosts.ScopeOf(a.addr.Addr()) ||
		hosts.ScopeOf(seen.Addr()) == hosts.ScopeOf(a.addr.Addr()) && seen.Addr().Is6() && a.addr.Addr().Is4()):
		return // another way to this node, and a worse one
	case reach == link.Public:
		reach = link.Hidden
	}
	a.reporter = reporter
	n.setAddress(now, seen, reach)
}

// observeHello looks in a hello for proof that the node is public: the dialler got through, though
// neither end knows of anything sent to it.
func (n *Node) observeHello(now mono.Time, p *Peer, theirs *link.Greeting) {
	a := &n.self
	stranger := theirs.Cold && !a.mayHaveSentTo(p.Addr)
	a.sentTo(p.Addr)
	if a.addr.IsValid() && theirs.To != a.addr {
		p.seenAs = theirs.To // the hello may be an old one, replayed
		return
	}
	n.observe(now, p.Addr, &p.seenAs, theirs.To)
	// The NAT may still hold mappings from before a restart.
	stale := a.former.Addr == a.addr && now.Sub(a.started) < keepAliveEvery+openingLife
	if stranger && !stale && theirs.To == a.addr {
		n.setAddress(now, a.addr, link.Public)
	}
}

// setAddress tells neighbours and introducers of a change that matters to them.
func (n *Node) setAddress(now mono.Time, addr netip.AddrPort, reach link.Reach) {
	a := &n.self
	moved := addr.Addr() != a.announced.Addr() || addr != a.announced && reach != link.Symmetric
	first, reclassed := !a.announced.IsValid(), reach != a.reach
	a.addr, a.reach = addr, reach
	if !reclassed && (!moved || now.Sub(a.movedAt) < moveEvery) {
		return
	}
	a.announced = addr
	if moved && !first {
		a.movedAt, a.trials = now, 0
		for _, g := range n.groups {
			for _, p := range g.peers {
				p.timing.Reset()
			}
		}
	}
	for _, g := range n.groups {
		g.changed = true
		g.wake(now)
		if reclassed || !first {
			g.reconsider(now)
			g.announce(now)
		}
	}
}

// announce tells the introducers and every neighbour of the node's address and reach.
func (g *Group) announce(now mono.Time) {
	g.registerAgain(now)
	for _, p := range g.peers {
		g.suspect(now, p)
	}
}
