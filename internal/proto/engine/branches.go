package engine

import (
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/convoy"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/branch"
	"kestrel.example/skein/internal/proto/member/causal"
	"kestrel.example/skein/internal/proto/member/election"
	"kestrel.example/skein/internal/proto/member/fetch"
	"kestrel.example/skein/internal/proto/member/progress"
)

func (c *Channel) convoys() convoy.Codec {
	return convoy.Codec{Codec: c.node.config.Codec, Channel: c.ID()}
}

// ofAnotherStream reports whether b is packed on a branch that this member has yet to deliver, while its own stream
// flows. Such a bundle does not count in the election. So after a partition each side keeps its carrier until it can
// deliver what the other's publishes, or is outnumbered.
func (c *Channel) ofAnotherStream(b *wire.Bundle) bool {
	if b.Solo() || c.carried(b) || !c.streamFlows() {
		return false
	}
	return c.late(b) || slices.ContainsFunc(b.Parents, func(id wire.ID) bool { return !c.store.Has(id) })
}

// outnumbered reports whether the member's side gives up its stream at once. A crowd would have to relay that too.
func (c *Channel) outnumbered() bool {
	return c.members >= branch.Crowd && c.merge.Outnumbered(c.now())
}

// late reports whether fetched history is of a branch that few have. What lies near the top of the log was only
// missed here, and others cite it already.
func (c *Channel) late(b *wire.Bundle) bool {
	apart := max(b.ID.Height, c.top()) - min(b.ID.Height, c.top())
	return c.streamFlows() && (c.scale.Bundles(apart) >= farBehind || c.merge.Underway(c.now()))
}

// delays reports whether an arrival is to stay parked until the carrier releases it.
func (c *Channel) delays(a *fetch.Arrival, live bool) bool {
	b, now, publishing := a.Bundle, c.now(), c.election.Publishing()
	switch {
	case c.carried(b):
		return false
	case a.History && c.late(b), publishing && c.abreast() && (c.farUnder(b.ID.Height) || !live && c.ofAnotherStream(b)):
		return true
	}
	// A live bundle is on its way to everybody, so the carrier need not pass it on. All others wait for the
	// stream even then: the carrier may get the same bundle as history, and would hold up every message that cited it.
	return (!live || !publishing) && now < c.stream.SilentAt() && c.farUnder(b.ID.Height)
}

// inCrowd reports whether the member delivers a stream that a crowd's fetching would slow down.
func (c *Channel) inCrowd() bool {
	return c.members >= branch.Crowd && c.now() < c.stream.SilentAt() && c.parkedFor() < progress.Silence
}

// abreast reports whether that stream can bring it a branch. One that is far behind the other side fetches it sooner.
func (c *Channel) abreast() bool {
	return c.inCrowd() && c.merge.Rides(c.now(), c.graph.Copies()) && !c.farAbove(c.claims.Agreed())
}

// leaves reports whether the fetch of id waits: for the carrier to pass it on, or else for its turn.
func (c *Channel) leaves(id wire.ID, since mono.Time, spreading bool) bool {
	now := c.now()
	switch {
	case spreading && !c.farUnder(id.Height), !c.inCrowd(), c.graph.Pressing(id), c.mender.Wants(id):
		return false
	case c.election.Publishing(): // two streams run until a carrier has the other side
		return false
	case c.abreast() && id.Height <= c.top() && c.merge.Leaves(now, since):
		return true
	}
	return c.merge.Defers(now, id.Height, max(c.top(), c.claims.Agreed()), c.scale.Stride())
}

// holdsBranch reports whether the member has all that it knows of a late branch.
func (c *Channel) holdsBranch() bool {
	return c.graph.Oldest() != mono.Never && c.fetcher.Behind() < farBehind/4 && !c.merge.Deferring(c.now())
}

// holdsShortBranch reports whether the member has all of a late branch that is short enough to ride in a channel of any size.
func (c *Channel) holdsShortBranch() bool {
	return c.holdsBranch() && c.merge.Short(c.now(), c.graph.Copies())
}

// pollAuthor notes whether an author holds what the carrier keeps parked, and delivers that once nearly all do.
func (c *Channel) pollAuthor(author election.Route, holds bool) {
	if c.merge.Poll(c.now(), author, holds) && c.graph.Oldest() != mono.Never {
		c.releaseLate(c.now())
	}
}

// seekBranch has a carrier that can fetch nothing of what authors cite link to one of them, and compare logs with it.
func (c *Channel) seekBranch(author election.Route, dep wire.ID) {
	now, g := c.now(), &c.guide
	if !c.inCrowd() || c.graph.Oldest() != mono.Never || c.fetcher.Behind() >= farBehind/4 {
		return
	}
	if at := slices.IndexFunc(c.peers(), func(p *mesh.Peer) bool { return p.Addr == g.Addr }); at >= 0 {
		c.reconciler.Lead(c.peers()[at], g.Dep)
		g.Addr = netip.AddrPort{}
	} else if g.Choose(now, author.Addr, dep) { // its letter has opened its NAT
		c.group.MakeRoom(now)
		c.group.Approach(now, link.Contact{Addr: g.Addr, Reach: link.Public}, nil)
	}
}

// releaseLate delivers the late bundles that came up to a time.
func (c *Channel) releaseLate(upTo mono.Time) {
	if c.retryLaterIf(c.graph.Release(upTo)); c.pool != nil {
		c.pool.CiteAll(c.now())
	}
}

// load has the carrier deliver the next part of a branch, and returns its bundle b with that part as riders.
func (c *Channel) load(b *wire.Bundle, room int) *wire.Bundle {
	if c.graph.Oldest() == mono.Never || !c.abreast() && !c.holdsShortBranch() {
		return b
	}
	load := convoy.Load{Bundle: b}
	room = min(room, c.merge.Room(c.now(), c.graph.Copies()))
	for c.graph.Oldest() != mono.Never && room > 0 {
		c.riders = []*wire.Bundle{}
		c.retryLaterIf(c.graph.ReleaseLowest())
		for _, rider := range c.riders {
			if room -= len(rider.Raw); load.Fits(rider) {
				load.Riders = append(load.Riders, rider)
			}
		}
		c.riders = nil
	}
	if len(load.Riders) == 0 {
		return b
	}
	signed := load.Sign(c.ID(), c.node.key)
	c.noteConvoy(signed, &load)
	c.merge.Loaded(c.now(), len(signed.Raw)-len(b.Raw))
	return signed
}

func (c *Channel) noteConvoy(signed *wire.Bundle, load *convoy.Load) {
	now := c.now()
	if c.merge.Keep(now, signed); c.carried(load.Bundle) {
		c.merge.Rode(now)
	}
}

// unloads reports whether an arrival is a convoy, and takes it if so.
func (c *Channel) unloads(a *fetch.Arrival) bool {
	signed := a.Bundle
	if !convoy.Is(signed.Raw) {
		return false
	}
	load, _ := c.convoys().Open(signed.Raw) // these bytes have parsed before
	c.noteConvoy(signed, &load)
	a.Bundle = load.Bundle
	c.arrived(a)
	for _, b := range load.Riders {
		rider := fetch.Arrival{Bundle: b, From: a.From, History: true}
		switch {
		case c.graph.Holds(b.ID) && c.carried(load.Bundle):
			c.retryLaterIf(c.graph.Hasten(b.ID))
		case !c.holds(b.ID) && c.node.config.Codec.Verify(b) && c.takes(&rider):
			c.fetcher.Drop(b.ID)
			c.handover.Returned(c.now(), b)
			c.retryLaterIf(c.graph.Add(b, causal.Origin{Source: causal.Source(a.From.Slot), At: c.now(), History: true}))
			c.needOpened(&rider)
		}
	}
	return true
}

// releaseAt returns when the oldest late bundle is delivered, whatever others hold.
func (c *Channel) releaseAt() mono.Time {
	came := c.graph.Oldest()
	if came == mono.Never || c.graph.Crowded() {
		return came
	}
	return min(c.merge.Overdue(came, c.election.Carrying()), c.stream.SilentAt())
}
