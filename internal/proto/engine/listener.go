package engine

import (
	"fmt"
	"net/netip"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

// listener is a channel as the mesh sees it. It hands each frame to the part that it is for.
type listener Channel

func (l *listener) Up(_ mono.Time, peer *mesh.Peer) {
	c := (*Channel)(l)
	if c.left {
		return
	}
	c.upFetching(peer)
	c.upKeeping(peer)
	c.upCarrying(peer)
	c.upMoving(peer)
	c.spreader.Up(c.now(), peer)
	c.queue.Up(c.now())
	c.neighboursChanged()
}

func (l *listener) Down(_ mono.Time, peer *mesh.Peer) {
	c := (*Channel)(l)
	if c.left {
		return
	}
	c.queue.Down(peer)
	c.downFetching(peer)
	c.downKeeping(peer)
	c.downCarrying(peer)
	c.spreader.Down(c.now(), peer)
	c.neighboursChanged()
}

func (l *listener) OtherVersion(_ mono.Time, other mesh.OtherVersion) {
	err := fmt.Errorf("the member at %v speaks version %d of the protocol, and this node version %d", other.Addr, other.Version, link.Version)
	(*Channel)(l).emit(Event{Kind: OtherVersion, Err: err})
}

func (l *listener) Letter(_ mono.Time, from netip.AddrPort, payload []byte) {
	c := (*Channel)(l)
	if c.left || c.node.config.NoCarriers {
		return
	}
	c.touch()
	c.receiveLetter(from, payload)
}

func (l *listener) Receive(_ mono.Time, peer *mesh.Peer, payload []byte) {
	c := (*Channel)(l)
	if c.left {
		return
	}
	c.touch()
	r := wire.NewReader(payload)
	for r.Len() > 0 {
		kind := frame.Kind(r.Byte())
		if !c.receiveSpreading(kind, peer, &r) && !c.receiveFetching(kind, peer, &r) && !c.receiveKeeping(kind, peer, &r) && !c.receiveCarrying(kind, peer, &r) &&
			!c.receiveMoving(kind, peer, &r) {
			r.Fail()
		}
	}
	if r.Err() != nil {
		c.counters.Rejected++
	}
}
