package engine

import (
	"fmt"
	"net/netip"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/causal"
	"kestrel.example/skein/internal/proto/elect"
	"kestrel.example/skein/internal/proto/minutes"
	"kestrel.example/skein/internal/proto/papers"
	"kestrel.example/skein/internal/proto/policy"
)

// owned is the part that applies an owned channel's records to its links and messages. It is nil in an open channel,
// and the methods that the other parts call then change nothing.
type owned struct {
	c        *Channel
	book     *minutes.Book
	exchange *papers.Exchange
	// expelling is the link that the other parts are being told has ended.
	expelling *mesh.Peer
	// strangers limits the passes that are fetched for hand-overs, which a banned key can still post.
	strangers flow.Bucket
	// shunned holds the addresses of the latest neighbours with no role. A roster names its crew by address alone.
	shunned map[netip.AddrPort]bool
	recording
}

const maxShunned = 256

var strangerLimit = flow.Limit{Rate: 5, Burst: 50}

func (c *Channel) openOwned(files folder.Records) {
	ownership, n := c.settings.Owned, c.node
	if ownership == nil {
		return
	}
	state := policy.New(ownership.Owner)
	if n.config.Established != nil {
		state.Share(n.config.Established(c.id))
	}
	o := &owned{c: c, shunned: map[netip.AddrPort]bool{}, book: minutes.Open(c.id, n.config.Codec, state, ownership.Records(c.id), files)}
	o.exchange = papers.New(papers.Config{Channel: c.id, Self: n.Key(), State: o.book.State, Rand: n.rand, Out: c.queue, Member: o})
	c.owned, o.stale = o, true
	o.useInvite()
}

// peers returns the links that are up and carry messages, oldest first.
func (c *Channel) peers() []*mesh.Peer {
	if c.owned != nil {
		return c.owned.exchange.Admitted()
	}
	return c.group.Peers()
}

// neighbourhood is a channel's group with only those links.
type neighbourhood struct {
	*mesh.Group
	c *Channel
}

func (n neighbourhood) Peers() []*mesh.Peer { return n.c.peers() }

// MayServe reports whether a key may be sent the channel's messages.
func (c *Channel) MayServe(key wire.Key) bool {
	return c.owned == nil || c.owned.book.Admits(c.owned.Principal(key))
}

func (o *owned) Principal(node wire.Key) wire.Key {
	// An operator may list any key, so one with a pass of its own is judged by that.
	if list := o.c.Fleet(); list != nil && !o.book.Knows(node) && list.Index(node) >= 0 {
		return list.Fleet
	}
	return node
}

func (o *owned) fleetChanged() {
	if o != nil {
		o.exchange.Review(o.c.now())
	}
}

// awaitsPass reports whether a key that may not be served is only unknown so far.
func (o *owned) awaitsPass(key wire.Key) bool { return o != nil && !o.book.Knows(key) }

// hidesUp reports whether a new link is kept from the other parts until it is admitted.
func (o *owned) hidesUp(p *mesh.Peer) bool {
	if o == nil || o.exchange.Admits(p) {
		return false
	}
	o.c.touch()
	o.exchange.Up(o.c.now(), p)
	return true
}

// hidesDown reports whether a link that has ended was never theirs.
func (o *owned) hidesDown(p *mesh.Peer) bool {
	return o != nil && p != o.expelling && !o.exchange.Down(o.c.now(), p)
}

// hidesPacket takes the packets of a link that is not admitted, and drops the letters from its address.
func (o *owned) hidesPacket(route elect.Route, frames []byte) bool {
	from := route.Peer
	if o == nil || from == nil || o.exchange.Admits(from) {
		return o != nil && o.shunned[route.Addr]
	}
	for r := wire.NewReader(frames); r.Len() > 0; frames = frames[len(frames)-r.Len():] {
		if kind, body := frame.Kind(r.Byte()), r.Sized(); kind == frame.KindFleet {
			o.c.receiveFleet(route, kind, body)
		} else if !o.exchange.Receive(o.c.now(), from, kind, body) {
			o.exchange.Hold(from, frames)
			break
		}
	}
	return true
}

func (o *owned) receive(from elect.Route, kind frame.Kind, body []byte) {
	if o != nil && from.Peer != nil && !from.Along {
		o.exchange.Receive(o.c.now(), from.Peer, kind, body)
	}
}

// trusted returns the ways to the crew, without those that are known to lead to a key with no role.
func (o *owned) trusted(routes *[frame.CrewSize]elect.Route) *[frame.CrewSize]elect.Route {
	if o == nil {
		return routes
	}
	kept := *routes
	for rank, route := range kept {
		if o.shunned[route.Addr] || rank == 0 && o.book.Bars(o.c.election.Roster().Carrier) {
			kept[rank] = elect.Route{}
		}
	}
	return &kept
}

// refusesRoster is lenient on a link, since a newcomer has yet to hear of most members.
func (o *owned) refusesRoster(from *mesh.Peer, roster *frame.Roster) bool {
	return o != nil && roster != nil && (o.book.Bars(roster.Issuer) || from == nil && !o.book.Admits(roster.Issuer))
}

func (o *owned) Take(r *record.Record, needed bool) bool {
	taken := o.book.Take(r, needed)
	o.stale = o.stale || taken && r.Kind != record.Join
	return taken
}

func (o *owned) Admit(p *mesh.Peer, packets [][]byte) {
	delete(o.shunned, p.Addr)
	(*listener)(o.c).Up(o.c.now(), p)
	for _, frames := range packets {
		o.c.receive(elect.Route{Peer: p}, frames)
	}
}

func (o *owned) Expel(p *mesh.Peer) {
	o.c.syncer.Disown(p)
	o.c.election.Dismiss(o.c.now(), p)
	o.expelling = p
	(*listener)(o.c).Down(o.c.now(), p)
	o.expelling = nil
}

func (o *owned) Shun(p *mesh.Peer) {
	if len(o.shunned) == maxShunned {
		clear(o.shunned)
	}
	o.shunned[p.Addr] = !p.Relayed
	o.c.group.Shun(o.c.now(), p)
	o.c.roll.Bar(o.c.now(), p)
}

func (o *owned) Unfounded(seat policy.Seat) {
	o.c.graph.Refuse(seat.Author)
	o.c.planReview()
}

func (o *owned) accepts(b *wire.Bundle, from *mesh.Peer) bool {
	if o == nil {
		return !b.HasErased
	}
	return o.exchange.Accepts(o.c.now(), b, from)
}

func (o *owned) gated(g *causal.Graph) *causal.Graph {
	if o != nil {
		g.Gate = o
	}
	return g
}

func (o *owned) Unpassed(b *wire.Bundle) (wire.Key, bool) {
	for i := range b.Messages {
		if seat := policy.HeaderOf(&b.Messages[i]).Seat; !o.book.HasStoredPass(seat) {
			o.exchange.NeedPass(o.c.now(), seat, nil)
			return seat.Author, true
		}
	}
	return wire.Key{}, false
}

func (o *owned) Void(b *wire.Bundle) bool {
	for i := range b.Messages {
		if h := policy.HeaderOf(&b.Messages[i]); !o.book.Bars(h.Author) || o.book.Stands(h) {
			return false
		}
	}
	return true
}

func (o *owned) Redacted(b *wire.Bundle) *wire.Bundle {
	return b.Erase(o.c.id, func(m *wire.Message) bool { return o.book.Redacted(policy.HeaderOf(m)) })
}

// crewCodec returns the codec for hand-overs, which in an owned channel refuses those of a key with no role.
func (c *Channel) crewCodec() wire.Codec {
	if c.owned == nil {
		return c.node.config.Codec
	}
	return doorman{c.node.config.Codec, c.owned}
}

type doorman struct {
	wire.Codec
	o *owned
}

func (d doorman) Parse(channel wire.ChannelID, raw []byte) (*wire.Bundle, error) {
	b, err := d.Codec.Parse(channel, raw)
	if err != nil || !b.Solo() {
		return b, err
	}
	o, h := d.o, policy.HeaderOf(&b.Messages[0])
	if o.book.Admits(h.Author) && o.book.HasStoredPass(h.Seat) && (!b.HasErased || o.book.Redacted(h)) {
		return b, nil
	}
	if !o.book.HasPass(h.Seat) && o.strangers.Take(o.c.now(), strangerLimit, 1) {
		o.exchange.NeedPass(o.c.now(), h.Seat, nil)
	}
	return nil, policy.ErrForbidden
}

// grant returns the one that this member's next message names.
func (o *owned) grant() wire.GrantRef {
	if o == nil {
		return wire.GrantRef{}
	}
	_, under := o.book.OwnRole(o.c.node.Key())
	return under.Ref()
}

// Role returns this member's. In an open channel everybody is a writer.
func (c *Channel) Role() record.Role {
	if c.owned == nil {
		return record.Writer
	}
	role, _ := c.owned.book.OwnRole(c.node.Key())
	return role
}

func (c *Channel) checkRole(least record.Role) error {
	switch role := c.Role(); {
	case role >= least:
		return nil
	case role == record.None:
		return fmt.Errorf("%w: this key is banned from the channel, or has no valid invite", policy.ErrForbidden)
	}
	return fmt.Errorf("%w: this key may only read the channel", policy.ErrForbidden)
}
