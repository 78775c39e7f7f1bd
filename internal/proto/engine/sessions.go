package engine

import (
	"cmp"
	"net/netip"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/push"
	"kestrel.example/skein/internal/proto/visit"
)

// calling is a node's part in sessions. A node that has nothing to do with keepers has none.
type calling struct {
	endpoint   *session.Endpoint
	host       KeeperHost   // nil but on a keeper
	pushSender *push.Sender // nil unless it also has a gateway
	allowance  visit.Allowance
	// relisting is the call for a newer list, or nil.
	relisting *session.Call
}

// sessions returns the endpoint, and makes it at first use.
func (n *Node) sessions() *session.Endpoint {
	if n.endpoint == nil {
		n.endpoint = session.New(session.Config{
			Key: n.key, Suite: cmp.Or[link.Suite](n.config.Suite, link.Secure{}), Entropy: n.config.Rand, Jobs: &n.jobs, Silent: n.inquire, Lag: n.scheduler.Lag,
			Send: func(to netip.AddrPort, packet []byte) {
				n.mesh.SentTo(to)
				n.config.Out.Packet(to, packet, nil)
			},
		})
	}
	return n.endpoint
}

// route hands a packet to the sessions or the mesh.
func (n *Node) route(from netip.AddrPort, packet []byte) {
	switch {
	case n.endpoint != nil && session.Owns(packet):
		n.endpoint.Receive(n.now, from, packet)
	case fleet.IsInquiry(packet):
		n.receiveInquiry(wire.Unmap(from), packet)
	default:
		n.mesh.Receive(n.now, from, packet)
	}
}

// Called returns the keepers whose answers the node waits for, in no order.
func (n *Node) Called() []session.Server { return n.sessions().Called() }

// hangUp ends the node's sessions, since it sleeps or may have another address.
func (n *Node) hangUp(now mono.Time) {
	if n.endpoint != nil {
		n.endpoint.Cancel(n.relisting)
		n.relisting = nil
		n.endpoint.HangUp(now)
		n.endpoint.Dismiss()
	}
}

func (n *Node) sessionsDeadline() mono.Time {
	if n.endpoint == nil {
		return mono.Never
	}
	return n.endpoint.Deadline()
}

func (n *Node) flushSessions() {
	if n.endpoint != nil {
		n.endpoint.Flush(n.now)
	}
}
