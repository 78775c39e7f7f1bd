package channelserver

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// ControlHandler is the part of a keeper that takes the calls which are for no one channel.
type ControlHandler interface {
	List() *fleet.List
	// AdmitTicket returns 0 once the ticket is on disk. The client asks again after fleet.Opening.
	AdmitTicket(ticket fleet.Ticket) fleet.Refusal
	// Request takes those whose first byte is at least rpc.FirstOtherKind. None is early.
	Request(r session.Request)
	// ServeMirrored takes a read of a channel that the keeper mirrors, and reports false for any other request.
	ServeMirrored(r session.Request) bool
}

// Router hands each call to its channel's handler or to the control handler. It implements rpc.Keeper.
type Router struct {
	ControlHandler
	Self     wire.Key
	Endpoint *session.Endpoint
	Uplink   *rpc.Allowance
	// UnsentElsewhere is the bytes that wait in the sessions of the keeper's other endpoints.
	UnsentElsewhere int
	// Find returns a channel for which the keeper has a seat, or a refusal.
	Find func(wire.ChannelID) (*Channel, fleet.Refusal)
}

// Handle takes a request that the board has not answered.
func (r *Router) Handle(now mono.Time, request session.Request) {
	if r.ServeMirrored(request) {
		return
	}
	if len(request.Body) == 0 || request.Body[0] < rpc.FirstOtherKind {
		rpc.Serve(now, r, request)
	} else if !request.Early {
		r.Request(request)
	}
}

// Key is that of an rpc.Keeper.
func (r *Router) Key() wire.Key { return r.Self }

// Allowance is that of an rpc.Keeper.
func (r *Router) Allowance() *rpc.Allowance {
	r.Uplink.Unsent = r.Endpoint.Held() + r.UnsentElsewhere
	return r.Uplink
}

// Admit is that of an rpc.Keeper.
func (r *Router) Admit(ticket fleet.Ticket) fleet.Refusal { return r.AdmitTicket(ticket) }

// Handler is that of an rpc.Keeper.
func (r *Router) Handler(id wire.ChannelID) (*rpc.Handler, fleet.Refusal) {
	c, refusal := r.Find(id)
	if refusal != 0 {
		return nil, refusal
	}
	return c.Handler(), 0
}
