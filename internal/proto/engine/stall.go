package engine

import (
	"fmt"
	"net/netip"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// A keeper that acknowledges packets and stores nothing is worse than a dead one, since its phones, mirrors and siblings wait
// for it. So while its disk stalls it neither takes nor sends a packet, and they all go on as they do when it dies.
// A stall is a commit in which no sync ends at all. A long commit on a slow or busy disk is none.

var errStalled = fmt.Errorf("the disk has ended no sync for %v, so the keeper answers nobody until it does", rpc.StallAfter)

// stallWatch is what a keeper knows of its disk's progress.
type stallWatch struct {
	// syncs is the last count of [Config.Syncs], which was first seen at movedAt.
	syncs   uint64
	movedAt mono.Time
	stalled bool
}

// watchForStall follows each step of a keeper, which has several a second.
func (n *Node) watchForStall() {
	w := &n.stall
	if n.config.Syncs != nil {
		if syncs := n.config.Syncs(); syncs != w.syncs {
			w.syncs, w.movedAt = syncs, n.now
		}
	}
	beganAt, running := n.commits.Running()
	w.stalled = running && n.now.Sub(max(beganAt, w.movedAt)) >= rpc.StallAfter
}

// Stall returns an error while a keeper's disk stalls.
func (n *Node) Stall() error {
	if n.stall.stalled {
		return errStalled
	}
	return nil
}

// send is the way out for all the node's packets.
func (n *Node) send(to netip.AddrPort, packet []byte, cargo []Cargo) {
	if !n.stall.stalled {
		n.config.Out.Packet(to, packet, cargo)
	}
}
