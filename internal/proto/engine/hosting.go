package engine

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/policy"
	"kestrel.example/skein/internal/proto/push"
	"kestrel.example/skein/internal/proto/visit"
)

// KeeperHost is a keeper's seats, as its visitors see them. It is called within the node's steps.
type KeeperHost interface {
	List() *fleet.List
	// Seat returns a channel and the view under which it stands at this moment, or a refusal.
	Seat(id wire.ChannelID) (*Channel, fleet.View, fleet.Refusal)
	// AdmitTicket returns 0 once the ticket is on disk. The visitor asks again after fleet.Opening.
	AdmitTicket(ticket fleet.Ticket) fleet.Refusal
	RefusesDeposit(c *Channel) fleet.Refusal
	// Acts reports whether no sibling in an earlier seat is alive.
	Acts(id wire.ChannelID) bool
	// Request takes those whose first byte is at least visit.FirstOtherKind. None is early.
	Request(r session.Request)
}

// HostVisits makes the node answer visitors.
func (n *Node) HostVisits(host KeeperHost) {
	if n.host = host; n.config.Gateway != nil {
		n.pushSender = push.NewSender(n.config.Gateway, &n.jobs)
	}
	for _, c := range n.channels {
		c.openPushing()
	}
	n.sessions().Handler = func(now mono.Time, r session.Request) {
		if len(r.Body) == 0 || r.Body[0] < visit.FirstOtherKind {
			visit.Serve(now, (*reception)(n), r)
		} else if !r.Early {
			host.Request(r)
		}
	}
}

// SetKeeperUplink says how many Mbit/s a keeper can send, or with 0 that it is 1,000.
func (n *Node) SetKeeperUplink(mbit float64) { n.allowance.Mbit = mbit }

// reception is a keeper's node as package visit sees it.
type reception Node

func (r *reception) Key() wire.Key { return (*Node)(r).Key() }

func (r *reception) Allowance() *visit.Allowance {
	r.allowance.Unsent = r.endpoint.Held()
	return &r.allowance
}

func (r *reception) List() *fleet.List { return r.host.List() }

func (r *reception) Admit(ticket fleet.Ticket) fleet.Refusal { return r.host.AdmitTicket(ticket) }

func (r *reception) Desk(id wire.ChannelID) (*visit.Desk, fleet.Refusal) {
	c, _, refusal := r.host.Seat(id)
	if refusal != 0 {
		return nil, refusal
	}
	if c.desk == nil {
		c.desk = visit.NewDesk(r, (*visited)(c), c.settings.Secret.Link())
	}
	return c.desk, 0
}

// servesVisitor reports whether a keeper tells a key anything of the channel, or takes anything from it.
func (c *Channel) servesVisitor(key wire.Key) bool { return c.MayServe(key) }

func (v *visited) Standing(visitor wire.Key) (fleet.View, fleet.Refusal) {
	c, view, refusal := v.node.host.Seat(v.id)
	switch {
	case refusal != 0:
		return fleet.View{}, refusal
	case c != (*Channel)(v) || c.cutting || !c.servesVisitor(visitor) && c.owned.AwaitsPass(visitor):
		return fleet.View{}, fleet.Opening
	case !c.servesVisitor(visitor):
		return fleet.View{}, fleet.Barred
	}
	return view, 0
}

func (c *Channel) noteRecoverer(p *mesh.Peer, said *frame.Summary) {
	if c.node.host == nil || !said.Flags.Has(frame.SummaryQuestion) && !said.Flags.Has(frame.SummaryAnswer) {
		return
	}
	c.recoverers = slices.DeleteFunc(c.recoverers, func(other *mesh.Peer) bool { return other == p || !slices.Contains(c.peers(), other) })
	if said.Flags.Has(frame.SummaryRecovering) {
		c.recoverers = append(c.recoverers, p)
	}
}

// A channel streams once its log has grown streamCommits times within about streamMemory. One burst must not send all whom it wakes into the mesh.
const streamCommits, streamMemory = 8, 2 * time.Second

// Summons calls nobody for a recovery in a crowd, which waits for no member in particular.
func (v *visited) Summons() visit.Summons {
	linked := func(p *mesh.Peer) bool { return slices.Contains((*Channel)(v).peers(), p) }
	s := visit.Summons{All: !v.roll.IsCrowd() && slices.ContainsFunc(v.recoverers, linked), Holders: v.history.Sought(visit.MaxSought)}
	s.Streams = v.election.Busy(v.node.now) && v.growth.Count(v.node.now, streamMemory) >= streamCommits
	if slices.SortFunc(s.Holders, wire.ID.Compare); v.owned != nil {
		s.Records = v.owned.Papers().Digest()
	}
	if v.StoresRecords() { // so that a visitor which has them asks until they are on disk
		s.Records = ^s.Records
	}
	return s
}

func (v *visited) StoresRecords() bool { return (*Channel)(v).rejudging() }

func (v *visited) Void(id wire.ID) bool {
	if v.owned == nil {
		return false
	}
	b := v.Bundle(id)
	return b != nil && b.Solo() && v.owned.Judge(policy.HeaderOf(&b.Messages[0])).Void
}

func (v *visited) RefusesDeposit() fleet.Refusal { return v.node.host.RefusesDeposit((*Channel)(v)) }

func (v *visited) Heads() []wire.ID { return v.store.DurableHeads() }

func (v *visited) Had(id wire.ID) bool { return (*logView)(v).Had(id) }

func (v *visited) Syncing(id wire.ID) bool { return v.store.Unsynced(id) }

func (v *visited) WholeFrom() uint64 { return v.store.WholeFrom() }

func (v *visited) Touch() { (*Channel)(v).touch() }
