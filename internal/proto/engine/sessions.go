package engine

import (
	"cmp"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed"
	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/proto/keeper/channelserver"
	"kestrel.example/skein/internal/proto/member/fleetclient"
)

// calling is a node's part in sessions. A node that has nothing to do with keepers has none.
type calling struct {
	endpoint   *session.Endpoint
	keeper     Keeper // nil but on a keeper
	router     *channelserver.Router
	pushSender *push.Sender // nil unless it also has a gateway
	allowance  rpc.Allowance
	intake     feed.Intake
	board      rpc.Board
	lists      fleetclient.Lists
	farewells  fleetclient.Farewells
	// served meters the streams of the endpoint, which had sent servedBytes when it was last looked at.
	served      flow.Meter
	servedBytes uint64
	// pausingUntil is until when a further pause does not end the sessions.
	pausingUntil mono.Time
	// followFrom is that of SetFollowFrom.
	followFrom int
	// callsBack holds what the endpoint's last Flush has asked of the engine.
	callsBack []func(mono.Time)
}

// sessions returns the endpoint, and makes it at first use.
func (n *Node) sessions() *session.Endpoint {
	if n.endpoint == nil {
		n.endpoint = session.New(session.Config{
			Key: n.key, Suite: cmp.Or[link.Suite](n.config.Suite, link.Secure{}), Entropy: n.config.Rand, Jobs: &n.jobs, Silent: n.keeperIsSilent, Lag: n.sessionsLag, Room: n.intake.Room,
			OnTickets: n.ticketsChanged,
			Send:      func(to netip.AddrPort, packet []byte) { n.mesh.SentTo(to); n.sendBare(to, packet) },
			Back:      func(_ session.Effort, call func(mono.Time)) { n.callsBack = append(n.callsBack, call) },
		})
		if n.config.Server {
			n.endpoint.Tickets = new(session.TicketKeys)
		}
		if meter := n.config.BundleMeter; meter != nil {
			n.endpoint.OnDiscard(meter.Discarded)
		}
	}
	return n.endpoint
}

// ExportTickets is that of a [session.Endpoint].
func (n *Node) ExportTickets(now mono.Time) []byte {
	if n.endpoint == nil {
		return nil
	}
	return n.endpoint.ExportTickets(now, n.config.Wall())
}

// ImportTickets is that of a [session.Endpoint].
func (n *Node) ImportTickets(now mono.Time, stored []byte) {
	if len(stored) > 0 {
		n.sessions().ImportTickets(now, n.config.Wall(), stored)
	}
}

// sessionsLag is how much later than usual an answer may be read. A session that repeated its packets before then would jam a thin line.
func (n *Node) sessionsLag() time.Duration {
	return max(n.scheduler.Lag(), n.line.gate.Delay(), n.mesh.Queueing())
}

func (n *Node) ticketsChanged(urgent bool) {
	if n.config.OnTickets != nil {
		n.config.OnTickets(urgent)
	}
}

func (n *Node) sendBare(to netip.AddrPort, packet []byte) { n.send(to, packet, nil) }

// route hands a packet to the sessions or the mesh.
func (n *Node) route(from netip.AddrPort, packet []byte) {
	if n.endpoint != nil {
		n.endpoint.NoteSender(n.now, wire.Unmap(from))
	}
	switch {
	case n.stall.stalled:
	case n.endpoint != nil && session.Owns(packet):
		n.endpoint.Receive(n.now, from, packet)
	case !fleet.IsInquiry(packet):
		n.answerKnock(packet)
		n.mesh.Receive(n.now, from, packet)
	case n.keeper != nil:
		n.lists.Answer(wire.Unmap(from), packet, n.keeper.List())
	case !n.asleep || len(n.sessions().Called()) > 0: // a sleeping node asks too, while a call waits
		n.lists.Receive(n.now, wire.Unmap(from), packet)
	}
}

// Called returns the keepers whose answers the node waits for, in no order, and the introducers of the left channels that it calls for.
func (n *Node) Called() ([]session.Server, []string) {
	return n.sessions().Called(), n.farewells.Introducers()
}

// hangUp ends the node's sessions, since it sleeps or may have another address.
func (n *Node) hangUp(now mono.Time) {
	if n.endpoint != nil {
		n.lists.Cancel()
		n.endpoint.HangUp(now)
		n.endpoint.Dismiss()
		n.ticketsChanged(true) // a sleeping app may be ended
	}
}

func (n *Node) sessionsDeadline() mono.Time {
	if n.endpoint == nil {
		return mono.Never
	}
	return min(n.endpoint.Deadline(), n.farewells.Deadline())
}

// flushSessions reports whether the sessions have called back, which may have left more to settle.
func (n *Node) flushSessions() (calledBack bool) {
	if n.farewells.Tick(n.now, n.asleep); n.endpoint != nil {
		n.endpoint.Flush(n.now)
	}
	calls := n.callsBack
	n.callsBack = nil
	for _, call := range calls {
		call(n.now)
	}
	return len(calls) > 0
}

func (n *Node) keeperIsSilent(server session.Server) {
	if n.keeper == nil { // a keeper's siblings bring it the list
		n.lists.Silent(fleet.Keeper(server))
	}
}

func (n *Node) fleetClients(yield func(*fleetclient.Client) bool) {
	for _, c := range n.channels {
		if !yield(c.fleetClient) {
			return
		}
	}
}
