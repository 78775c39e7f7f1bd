package mesh

import (
	"bytes"
	"encoding/binary"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

// A link that only one end has carries nothing, and that end waits for messages in vain. A node that is heard on one
// link is thus no proof of its other links. So a keep-alive names a link, a nod sums up all of them, and any sign that
// the ends disagree has every link to that node checked.

// receiveKeepAlive takes a neighbour's keep-alive. It is answered only if the link that it names is dormant here.
func (n *Node) receiveKeepAlive(now mono.Time, from route, named link.ID) {
	if r := n.remotes[remoteKey{addr: from.addr}]; r != nil {
		r.keptAt = now
	}
	if p := n.addressee(named); p != nil && p.phase == dormant && !p.group.asleep {
		p.group.invite(now, p, from)
	}
}

// weight is a number for the link that is the same at both ends.
func (p *Peer) weight() uint16 { return uint16(p.local + p.session.Remote()) }

func (p *Peer) nod() []byte { return p.remote.appendTally(p.session.Nudge(link.KindNod)) }

func (r *remote) appendTally(b []byte) []byte { return binary.BigEndian.AppendUint16(b, r.tally) }

// compareLinks checks all links to p's node if its nod sums up others than this end has.
func (p *Peer) compareLinks(now mono.Time, nod []byte) {
	if !bytes.HasSuffix(nod, p.remote.appendTally(nil)) {
		p.remote.checkAll(now)
	}
}

// checkAll checks every link to the node. The checks that fail bring more signs, so it acts at most once in a round.
func (r *remote) checkAll(now mono.Time) {
	if now.Sub(r.checkedAt) < periods[len(periods)-1] {
		return
	}
	r.checkedAt = now
	for _, p := range r.links {
		if now.Sub(p.confirmedAt()) > replyWithin {
			p.group.check(now, p)
		}
	}
}
