package mesh

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/link"
	"kestrel.example/skein/internal/mono"
	"kestrel.example/skein/internal/wire"
)

// pace is how closely a link is watched. It follows the lower demand of the two ends.
type pace struct {
	// silence without any packet puts the link under suspicion.
	silence time.Duration
	// So does grace without a packet after one was sent.
	grace time.Duration
	// The link is then pinged every so often, and is dead after so many pings.
	every  time.Duration
	probes uint8
}

// With 36% loss each way, 14 pings all fail once in 1,600 times. A Busy link needs fewer, because
// the other end is sending and pinging too.
var paces = [...]pace{
	Idle:    {silence: time.Hour, grace: 3 * time.Second, every: 250 * time.Millisecond, probes: 16},
	Calm:    {silence: 12 * time.Second, grace: 2 * time.Second, every: 200 * time.Millisecond, probes: 14},
	Ready:   {silence: 24 * time.Second, grace: 2 * time.Second, every: 200 * time.Millisecond, probes: 14},
	Busy:    {silence: 1100 * time.Millisecond, grace: time.Hour, every: 100 * time.Millisecond, probes: 9},
	Carrier: {silence: 1100 * time.Millisecond, grace: time.Hour, every: 100 * time.Millisecond, probes: 9},
}

const (
	// resumeAfter is the pings after which a link is also dialled afresh, in case the other end has
	// restarted or dropped it. Nearly all live links have answered by then.
	resumeAfter = 3
	// deafProbes is the pings that a link gets if nothing at all is arriving, since the fault is
	// then probably here.
	deafProbes = 30
	// keepAliveEvery is within the 30 s for which the hastiest NATs keep a mapping.
	keepAliveEvery = 27 * time.Second
	// checkAfter is the silence after which an Idle link may be the one that a round of keep-alives pings.
	checkAfter = 2 * time.Minute
)

func (g *Group) pace(p *Peer) *pace { return &paces[min(g.demand, p.demand)] }

func (g *Group) hear(now mono.Time, p *Peer) {
	g.node.hear(now)
	p.Heard, p.waiting, p.probeAt, p.probes = now, mono.Never, mono.Never, 0
}

// hear notes that the network works. After a time in which it did not, links under suspicion get a
// fresh chance and lost ones are dialled.
func (n *Node) hear(now mono.Time) {
	const outage = 500 * time.Millisecond // longer than any gap in a Busy node's traffic
	before := n.heard
	n.heard = now
	if now.Sub(before) < outage {
		return
	}
	for _, g := range n.groups {
		for _, p := range g.peers {
			p.probes = min(p.probes, resumeAfter+1)
		}
		if len(g.peers) == 0 && g.lost.newest > before && before != mono.LongAgo {
			g.reconnect(now)
		}
	}
}

func (g *Group) expectAnswer(now mono.Time, p *Peer) {
	if p.waiting == mono.Never {
		p.waiting = now
		g.wake(now.Add(g.pace(p).grace))
	}
}

// suspect starts pinging p until it is heard.
func (g *Group) suspect(now mono.Time, p *Peer) {
	if p.probeAt == mono.Never {
		p.probeAt = now
		g.wake(now)
	}
}

func (g *Group) ping(now mono.Time, p *Peer) {
	p.stampAt = now
	g.control(now, p, controlPing)
}

func (g *Group) pong(now mono.Time, p *Peer) {
	p.stampAt = now
	g.control(now, p, wire.AppendAddr([]byte{controlPong}, p.Addr)...)
}

func (g *Group) tickLinks(now mono.Time) {
	for _, p := range g.peers {
		if p.phase == up && (p.probeAt != mono.Never || g.due(now, g.suspectAt(p))) {
			g.probe(now, p)
		}
	}
}

// suspectAt returns when p falls under suspicion unless it is heard.
func (g *Group) suspectAt(p *Peer) mono.Time {
	pace := g.pace(p)
	silence := pace.silence
	if p.instance < g.node.instance {
		silence += silence / 16 // so that only one end pings
	}
	at := p.Heard.Add(silence)
	if p.waiting != mono.Never {
		at = min(at, p.waiting.Add(pace.grace))
	}
	return at
}

// probe counts pings and not time, so a node that was paused condemns nobody when it resumes.
func (g *Group) probe(now mono.Time, p *Peer) {
	pace := g.pace(p)
	if p.probeAt != mono.Never && !g.due(now, p.probeAt) {
		return
	}
	every := max(pace.every, p.RTT()/2)
	deaf := now.Sub(g.node.heard) > every*time.Duration(pace.probes)/2
	if p.probes >= deafProbes || p.probes >= pace.probes && !deaf {
		g.loseLink(now, p, 0)
		g.drop(now, p)
		return
	}
	g.ping(now, p)
	if p.probes++; p.probes%(2*resumeAfter) == resumeAfter {
		g.dial(now, p.contact(), intent{purpose: link.Connect, rounds: 2, call: true, relay: p.Relayed, resumes: p})
		if deaf || len(g.peers) == 1 {
			g.registerAgain(now) // its address may have changed
		}
	}
	p.probeAt = now.Add(every)
	g.wake(p.probeAt)
}

// keepAlive holds the NAT's mappings open, with one packet for each address however many channels
// share it, and all at once so that the radio wakes once. It also pings the one link that has been
// silent longest, so the cost of watching Idle links does not grow with their number.
func (n *Node) keepAlive(now mono.Time) {
	n.keepAliveAt = now.Add(keepAliveEvery)
	n.self.age(now)
	var addrs []netip.AddrPort
	var quietest *Peer
	for _, g := range n.groups {
		addrs = g.appendKeptIntroducers(addrs)
		for _, p := range g.peers {
			switch {
			case n.self.reach == link.Public && p.seenAs == n.self.addr:
			case n.self.reach == link.Symmetric && !p.Relayed:
				// If its port has changed, the other end can follow only a packet that it can trust.
				g.control(now, p)
			default:
				addrs = append(addrs, p.Addr)
			}
			n.self.sentTo(p.Addr)
			if now.Sub(p.Heard) > checkAfter && (quietest == nil || p.Heard < quietest.Heard) {
				quietest = p
			}
		}
	}
	slices.SortFunc(addrs, netip.AddrPort.Compare)
	for _, addr := range slices.Compact(addrs) {
		if quietest == nil || addr != quietest.Addr {
			n.send(route{addr: addr}, 0, []byte{byte(link.KindKeepAlive)})
		}
	}
	if quietest != nil {
		quietest.group.suspect(now, quietest)
	}
}
