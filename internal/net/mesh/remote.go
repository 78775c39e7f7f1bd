package mesh

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

// remote is another node, with its links to this one in all channels. Whether it is alive, where it is and
// who can reach it are found out once for all of them.
type remote struct {
	links []*Peer
	// heard is when anything came on one of the links, and keptAt when its last keep-alive did.
	heard, keptAt mono.Time
	// prober is the link that has been asking since probingAt. The others wait for its result.
	prober    *Peer
	probingAt mono.Time
	// round is the last round of keep-alives that dealt with it.
	round int
	// tally is the sum of its links' weights, and checkedAt when they were last all checked.
	tally     uint16
	checkedAt mono.Time
}

// remoteKey holds the address, so that no member can speak for a node that is elsewhere.
type remoteKey struct {
	addr netip.AddrPort
	// behind tells apart the nodes behind one relay, by their keys and instances.
	behind string
}

func (p *Peer) remoteKey() remoteKey {
	if p.Relayed {
		return remoteKey{p.Addr, string(binary.BigEndian.AppendUint64(p.Key[:], p.instance))}
	}
	return remoteKey{addr: p.Addr}
}

func (n *Node) bind(p *Peer) {
	if p.remote = n.remotes[p.remoteKey()]; p.remote == nil {
		p.remote = &remote{checkedAt: mono.LongAgo}
		n.remotes[p.remoteKey()] = p.remote
	}
	p.remote.links, p.remote.heard = append(p.remote.links, p), max(p.remote.heard, p.Heard)
	p.remote.tally += p.weight()
}

func (n *Node) unbind(p *Peer) {
	r := p.remote
	r.tally -= p.weight()
	if r.links = without(r.links, p); len(r.links) == 0 {
		delete(n.remotes, p.remoteKey())
		// A map never gives back its room, and most of a stream's links go when it ends.
		if n.mostRemotes = max(n.mostRemotes, len(n.remotes)); len(n.remotes) < n.mostRemotes/2 {
			n.remotes, n.links, n.mostRemotes = maps.Collect(maps.All(n.remotes)), maps.Collect(maps.All(n.links)), 0
		}
	}
	if r.prober == p {
		r.prober = nil
	}
}

// silent reports whether nothing has come since the probing began.
func (r *remote) silent() bool {
	return r.prober != nil && r.prober.probeAt != mono.Never && r.heard <= r.probingAt
}

// waitsForProber reports whether another link is already asking if the node is there. If none is, p does.
// Nobody waits for a node that has just been heard.
func (r *remote) waitsForProber(now mono.Time, p *Peer) bool {
	if r.prober == nil || r.prober.probeAt == mono.Never {
		r.prober, r.probingAt = p, now
	}
	return r.prober != p && r.silent() && now.Sub(r.heard) > replyWithin
}

// noticeRestart gives the links to an earlier life of p's node a moment in which to be replaced.
func (p *Peer) noticeRestart(now mono.Time) {
	for _, q := range p.remote.links {
		if q.instance != p.instance && q.probes < doomed {
			q.probes, q.nudging, q.Doubted, q.probeAt = doomed, false, true, now.Add(helloRounds*helloEvery)
			q.group.wake(q.probeAt)
		}
	}
}

// eachOfNode calls do for p, and for the links to the same node in other channels.
func (p *Peer) eachOfNode(do func(*Peer)) {
	if p.phase != up {
		do(p)
		return
	}
	for _, q := range slices.Clone(p.remote.links) {
		if q.instance == p.instance {
			do(q)
		}
	}
}

func (p *Peer) takeReach(now mono.Time, reach link.Reach) {
	p.setState(link.State{Demand: uint8(p.demand), Reach: reach})
	p.offers, p.group.changed = 0, true
	p.group.wake(now)
}

func (p *Peer) moveTo(addr netip.AddrPort) {
	n := p.group.node
	if p.phase == up {
		n.unbind(p)
		defer n.bind(p)
	}
	p.Addr, p.group.changed = addr, true
	p.timing.Reset()
}

// MoveHandler is a Handler that hears when a neighbour's address or reach has changed, and so what Remembered returns.
type MoveHandler interface {
	Moved(now mono.Time)
}

func (g *Group) tellMove(now mono.Time) {
	if h, ok := g.handler.(MoveHandler); ok {
		h.Moved(now)
	}
}

// recent is a set of addresses that is emptied now and then.
type recent struct {
	addrs map[netip.AddrPort]bool
	since mono.Time
}

// first adds addr, and reports whether it is new since the set was emptied, at most life ago.
func (r *recent) first(now mono.Time, addr netip.AddrPort, life time.Duration) bool {
	if r.addrs == nil || now.Sub(r.since) > life {
		*r = recent{map[netip.AddrPort]bool{}, now}
	}
	known := r.addrs[addr]
	r.addrs[addr] = true
	return !known
}
