package hosted

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/visit"
)

// Office is the part of a keeper that takes the calls which are for no desk.
type Office interface {
	List() *fleet.List
	// AdmitTicket returns 0 once the ticket is on disk. The visitor asks again after fleet.Opening.
	AdmitTicket(ticket fleet.Ticket) fleet.Refusal
	// Request takes those whose first byte is at least visit.FirstOtherKind. None is early.
	Request(r session.Request)
	// ServeMirrored takes a read of a channel that the keeper mirrors, and reports false for any other request.
	ServeMirrored(r session.Request) bool
}

// Reception hands each call to a desk or the office. It implements visit.Keeper.
type Reception struct {
	Office
	Self     wire.Key
	Endpoint *session.Endpoint
	Uplink   *visit.Allowance
	// UnsentElsewhere is the bytes that wait in the sessions of the keeper's other endpoints.
	UnsentElsewhere int
	// Find returns a channel for which the keeper has a seat, or a refusal.
	Find func(wire.ChannelID) (*Channel, fleet.Refusal)
}

// Handle takes a request that the board has not answered.
func (r *Reception) Handle(now mono.Time, request session.Request) {
	if r.ServeMirrored(request) {
		return
	}
	if len(request.Body) == 0 || request.Body[0] < visit.FirstOtherKind {
		visit.Serve(now, r, request)
	} else if !request.Early {
		r.Request(request)
	}
}

// Key is that of a visit.Keeper.
func (r *Reception) Key() wire.Key { return r.Self }

// Allowance is that of a visit.Keeper.
func (r *Reception) Allowance() *visit.Allowance {
	r.Uplink.Unsent = r.Endpoint.Held() + r.UnsentElsewhere
	return r.Uplink
}

// Admit is that of a visit.Keeper.
func (r *Reception) Admit(ticket fleet.Ticket) fleet.Refusal { return r.AdmitTicket(ticket) }

// Desk is that of a visit.Keeper.
func (r *Reception) Desk(id wire.ChannelID) (*visit.Desk, fleet.Refusal) {
	c, refusal := r.Find(id)
	if refusal != 0 {
		return nil, refusal
	}
	return c.Desk(), 0
}
