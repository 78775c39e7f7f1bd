package engine

import (
	"fmt"
	"net/netip"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/election"
)

// listener is a channel as the mesh sees it. It hands each frame to the part that it is for.
type listener Channel

func (l *listener) Up(_ mono.Time, peer *mesh.Peer) {
	c, now := (*Channel)(l), l.node.now
	if c.left || c.owned.HidesUp(peer) {
		return
	}
	c.memberList.Up(now, peer)
	c.outbox.Up(now, c.peers())
	c.returned.Up(now, c.peers())
	c.syncer.Up(now, peer)
	if c.newcomer && c.syncer.Synced() {
		c.syncer.Request(now)
	}
	c.history.Up(now, peer)
	if c.synced > 0 && len(c.peers()) == 1 {
		c.noteWrittenAway()
	}
	c.election.Up(now, peer)
	c.moves.Tell(c.now())
	c.appeals.Up(now)
	c.tellFleet()
	c.spreader.Up(now, peer)
	c.queue.Up(now)
	c.neighboursChanged()
}

func (l *listener) Down(_ mono.Time, peer *mesh.Peer) {
	c, now := (*Channel)(l), l.node.now
	if c.left {
		return
	}
	if c.queue.Down(peer); c.owned.HidesDown(peer) {
		return
	}
	c.fetcher.Down(now, peer)
	c.server.Down(peer)
	c.reconciler.Down(peer)
	c.claims.Down(peer)
	c.memberList.Down(now, peer)
	c.outbox.Down(now, peer)
	c.returned.Down(now, peer)
	c.syncer.Down(now, peer)
	c.history.Down(now, peer)
	c.election.Down(now, peer)
	c.moves.Down(peer)
	c.appeals.Down(peer)
	c.announcer.Down(peer)
	c.spreader.Down(now, peer)
	c.neighboursChanged()
}

func (l *listener) Features() link.Features { return link.Known | l.node.addition().Features() }

func (l *listener) OtherVersion(_ mono.Time, other mesh.OtherVersion) {
	err := fmt.Errorf("the member at %v speaks version %d of the protocol, and this node version %d", other.Addr, other.Version, link.Version)
	(*Channel)(l).emit(Event{Kind: OtherVersion, Err: err})
}

func (l *listener) Letter(_ mono.Time, from netip.AddrPort, payload []byte) {
	if !l.node.config.NoCarriers {
		(*Channel)(l).receive(election.Route{Addr: from}, payload)
	}
}

func (l *listener) Receive(_ mono.Time, peer *mesh.Peer, payload []byte) {
	(*Channel)(l).receive(election.Route{Peer: peer}, payload)
}

// receive handles the frames of one packet, and skips the sized ones that it does not know.
// Only the crew's frames may come in a letter, or along several links.
func (c *Channel) receive(from election.Route, frames []byte) {
	if c.left || c.cutting {
		return
	}
	if c.touch(); c.owned.HidesPacket(from, frames) {
		return
	}
	c.node.addition().Packet(c.now(), from, c.queue)
	r, peer := wire.NewReader(frames), from.Peer
	if peer != nil {
		c.notePacket(peer)
	}
	for r.Len() > 0 {
		kind := frame.Kind(r.Byte())
		if kind >= frame.FirstSized {
			if body := r.Sized(); r.Err() == nil {
				c.owned.Receive(from, kind, body)
				c.receiveFleet(from, kind, body)
				c.nudges.Receive(c.now(), peer, kind, c.client)
				c.history.ReceiveSized(c.now(), kind, peer, body)
				if peer != nil && !from.Along {
					c.appeals.Receive(c.now(), kind, peer, body)
				}
				c.node.addition().Frame(from, kind, body)
			}
			continue
		}
		taken := peer != nil && !from.Along &&
			(c.receiveSpreading(kind, peer, &r) || c.receiveFetching(kind, peer, &r) || c.receiveCustody(kind, peer, &r) || c.moves.Receive(c.now(), kind, peer, &r) ||
				c.doubts.Receive(c.now(), kind, peer, &r))
		if !taken && !c.receiveCarrying(kind, from, &r) {
			r.Fail()
		}
	}
	if r.Err() != nil {
		c.counters.Rejected++
	}
}

// Moved has a neighbour's new address stored, since after a restart of everybody nobody else knows it.
func (l *listener) Moved(mono.Time) {
	if c := (*Channel)(l); !c.left {
		c.neighboursChanged()
	}
}

// Renumbered keeps the ID that the member has taken beside a copy of its folder, so that neither speaks for the other.
func (l *listener) Renumbered(_ mono.Time, number link.Folder) {
	c := (*Channel)(l)
	c.memberList.Rename(c.now(), c.group.ID())
	c.amend(func(s *Settings) { s.Number = number })
}
