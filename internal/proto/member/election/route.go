package election

import (
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// Route is a way to another member: by letter, over a link, or along several. The zero value leads nowhere.
type Route struct {
	// Self marks the route to this member itself. Send does nothing on it.
	Self bool
	// Along says that Peer is only the first hop: towards the carrier, or if Back is set, back along Path.
	Along, Back bool
	Path        frame.Path
	Peer        *mesh.Peer
	Addr        netip.AddrPort
}

// Send queues a frame. It takes a link if there is one, since frames share packets there.
func (r Route) Send(now mono.Time, out pace.Sender, terms pace.Terms, data []byte) {
	switch {
	case r.Along:
		out.Send(now, r.Peer, terms, frame.Along{Back: r.Back, Path: r.Path, Frame: data}.Append(nil))
	case r.Peer != nil:
		out.Send(now, r.Peer, terms, data)
	case r.Addr.IsValid():
		out.Post(now, r.Addr, terms, data)
	}
}

// ByLetter returns r without its link, if it has an address. A letter reaches a member that has restarted too.
func (r Route) ByLetter() Route {
	if r.Addr.IsValid() {
		r.Peer = nil
	}
	return r
}

// Routes returns the way to each rank of the crew.
func (e *Election) Routes() *[frame.CrewSize]Route { return &e.routes }

// hidden reports whether the carrier can be reached only along links.
func (e *Election) hidden() bool { return e.roster.Staffed() && !e.roster.Crew[0].IsValid() }

func (e *Election) findRoutes(now mono.Time) {
	peers := e.Member.Peers()
	for rank, addr := range e.roster.Crew {
		e.routes[rank] = Route{Addr: addr}
		if at := slices.IndexFunc(peers, func(p *mesh.Peer) bool { return p.Addr == addr && !p.Relayed }); at >= 0 {
			e.routes[rank].Peer = peers[at]
		}
	}
	hops := frame.MaxHops
	if e.crew != nil {
		e.routes[e.crew.rank] = Route{Self: true}
	}
	if e.Carrying() {
		hops = 0
	} else if e.hidden() {
		hops = e.findHops()
	}
	if hops != e.notices.hops && e.hidden() {
		if e.changed(now, 0); hops > e.notices.hops {
			e.notices.sweepAt = now // any neighbour may be routing by this member
		}
	}
	e.notices.hops = hops
}

// findHops routes by the neighbour that is nearest to the carrier, and returns this member's distance.
func (e *Election) findHops() int {
	hops := frame.MaxHops
	for _, p := range e.Member.Peers() {
		l := e.notices.links.At(p)
		via := int(l.hops) + 1
		if p.Relayed {
			via++
		}
		if l.known && l.mark == e.roster.Mark() && via < hops {
			hops, e.routes[0] = via, Route{Along: true, Peer: p}
		}
	}
	return hops
}

// Forward passes on a frame that travels along links. If it is for this member, it returns the route back.
func (e *Election) Forward(now mono.Time, from *mesh.Peer, along frame.Along) (back Route, arrived bool) {
	next, path := e.routes[0], &along.Path
	switch {
	case along.Back && path.Len == 0 || !along.Back && e.Carrying():
		return Route{Along: true, Back: true, Peer: from, Path: *path}, true
	case along.Back:
		path.Len--
		l := e.notices.links.InSlot(int(path.Slots[path.Len]))
		if l == nil {
			return Route{}, false
		}
		next = Route{Along: true, Back: true, Peer: l.peer}
	case path.Len < frame.MaxHops:
		path.Slots[path.Len] = uint16(from.Slot)
		path.Len++
	default:
		return Route{}, false
	}
	if next.Path = *path; next.Along && next.Peer != nil {
		next.Send(now, e.Out, pace.Terms{Class: pace.Publish, Life: 2 * next.Peer.Timeout(), Apart: !along.Back}, along.Frame)
	}
	return Route{}, false
}
