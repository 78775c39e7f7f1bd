package engine

import (
	"math"
	"slices"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/proto/member/fleetclient"
	"kestrel.example/skein/internal/proto/member/throttle"
	"kestrel.example/skein/internal/proto/member/watermark"
	"kestrel.example/skein/internal/store"
)

// The errors of the calls in this file.
var (
	ErrOtherFleet = fleetclient.ErrOtherFleet
	ErrNoFleet    = fleetclient.ErrNoFleet
)

// AttachFleet is [fleetclient.Client.Attach]. Done must not call the node.
func (c *Channel) AttachFleet(now mono.Time, pass fleet.Pass, done func(error)) (stop func()) {
	addrs, names := c.settings.Introducers, c.settings.IntroducerNames
	if len(addrs)+len(names) == 0 {
		addrs, names = c.node.Directory.Own()
	}
	c.node.now = now
	defer c.node.settle()
	seats := pass.List.Seats(c.id)
	c.askKeepersFirst(seats[:])
	return c.fleetClient.Attach(pass, introducerTexts(addrs, names), c.ExpectsFleet(now) > 0, forApp(done))
}

// Subscribe is [fleetclient.Client.Subscribe].
func (c *Channel) Subscribe(now mono.Time, target push.Target, done func(error)) (stop func()) {
	c.node.tellMesh(now, func(mono.Time) { stop = c.fleetClient.Subscribe(target, done) })
	return stop
}

// UnsubscribeAll is [fleetclient.Client.UnsubscribeAll].
func (c *Channel) UnsubscribeAll(now mono.Time, done func(error)) (stop func()) {
	c.node.tellMesh(now, func(mono.Time) { stop = c.fleetClient.UnsubscribeAll(done) })
	return stop
}

// TellKeepers is [fleetclient.Farewells.Await].
func (n *Node) TellKeepers(now mono.Time, id wire.ChannelID, done func()) (stop func(mono.Time)) {
	var end func()
	n.tellMesh(now, func(mono.Time) { end = n.farewells.Await(id, done) })
	return func(now mono.Time) { n.tellMesh(now, func(mono.Time) { end() }) }
}

// SparesPush reports whether the keepers are to hear that the app has read up to a position. AppHasRead tells them.
func (c *Channel) SparesPush(p store.Position) bool {
	return !c.left && c.fleetClient.Subscribed() && c.client.Current() && p == c.End()
}

// AppHasRead says that the app has been given the entry at a position.
func (c *Channel) AppHasRead(now mono.Time, p store.Position) {
	if c.SparesPush(p) {
		c.touch()
		c.node.tellMesh(now, c.client.AppHasRead)
	}
}

// Kept reports whether two keepers are known to have a message.
func (c *Channel) Kept(id wire.ID) bool { return c.fleetClient.IsKept(id) }

// AskKept has the keepers get a message of the log, whoever wrote it. The event Kept follows. The member's unconfirmed ones need no such call.
func (c *Channel) AskKept(now mono.Time, id wire.ID) {
	if c.node.now = now; c.client != nil && (c.InOutbox(id) == nil || c.outbox.ConfirmedEarly(id)) && c.fleetClient.Inquire(id) {
		c.client.Changed(now)
		c.touch()
		c.node.settle()
	}
}

// Visits reports whether the member has keepers to visit.
func (c *Channel) Visits() bool { return c.client != nil }

// Trouble reports whether the member waits in vain for its keepers or its neighbours, and whether it has neither.
func (c *Channel) Trouble() (stalled, alone bool) {
	alone = !c.Visits() && len(c.peers()) == 0
	return c.fleetClient.Busy() || c.Visits() && c.client.Stuck() || len(c.peers()) > 0 && !c.upToDate() || !alone && c.outbox.Unconfirmed() > 0, alone
}

// Pulling reports whether bundles are on their way from them.
func (c *Channel) Pulling() bool { return c.client != nil && c.client.Pulling() }

// Giving reports whether a Sync waits for bundles that are on their way to them.
func (c *Channel) Giving() bool { return c.client != nil && c.client.Giving() }

// FleetRefusal is [fleetclient.Client.Refusal].
func (c *Channel) FleetRefusal() error { return c.fleetClient.Refusal() }

func (v *visited) Unkept(bytes int) (messages []*wire.Bundle, spreading bool) {
	// A crew packs what it is handed, and an author a burst. The keepers would spread each message once more, alone.
	if messages = v.outbox.Unkept(bytes); v.held.HoldsForStart() {
		return nil, false
	} else if len(messages) > 0 {
		messages = v.withRestOfPack(messages, bytes/4)
		return messages, len(v.Peers()) > 0 && !v.fed && (len(messages) > 1 || v.election.Working(v.Now()))
	}
	if b := v.fleetClient.NextUnkept(); b != nil {
		return []*wire.Bundle{b}, true
	}
	if id, some := v.returned.Next(); some {
		if b := v.Bundle(id); b != nil {
			return []*wire.Bundle{b}, true
		}
	}
	return nil, false
}

// withRestOfPack extends unkept messages to the end of the bundle that holds the last, so that no two deposits share a bundle.
// It does not if that bundle has over longest bytes.
func (v *visited) withRestOfPack(messages []*wire.Bundle, longest int) []*wire.Bundle {
	pack := v.OwnPack(messages[len(messages)-1].ID)
	if pack == nil || len(pack.Raw) > longest {
		return messages
	}
	all, end := v.outbox.Unkept(math.MaxInt), len(messages)
	for end < len(all) && pack.Find(all[end].ID) != nil {
		end++
	}
	return all[:end]
}

func (v *visited) AuthorLimit() flow.Limit { return throttle.Limit }

func (v *visited) OwnPack(message wire.ID) *wire.Bundle {
	id, packed := v.store.Enclosing(message)
	if !packed {
		return nil
	}
	b := (*Channel)(v).servable(id)
	if b == nil || b.Publisher != v.node.Key() || b.Find(message) == nil || slices.ContainsFunc(b.Messages, func(m wire.Message) bool { return m.Author != b.Publisher }) {
		return nil
	}
	return b
}

func (v *visited) Kept(b *wire.Bundle, from uint64) {
	c := (*Channel)(v)
	c.notePublished(b.Covers)
	c.outbox.Kept(c.now(), b.ID, from)
	c.fleetClient.Kept(b, from)
	c.returned.Kept(c.now(), b.ID)
	c.emit(Event{Kind: Kept, ID: b.ID})
}

func (v *visited) Subscribed() bool { return v.fleetClient.Subscribed() }

func (v *visited) NewerList(at fleet.Keeper) { v.node.lists.Fetch(v.Now(), at) }

func (s *services) Awake() bool { return (*Channel)(s).Awake() }

func (s *services) Meshed() bool { return (*Channel)(s).meshed() }

func (s *services) Calls() rpc.Config {
	return rpc.Config{Secret: s.settings.Secret.Link(), Self: s.node.Key(), Unit: s.settings.Unit(), Sessions: s.node.sessions(), Touch: s.Touch, Named: s.syncer.Lacking, Refills: s.refills, Intake: &s.node.intake, Follower: (*visited)(s), Previewed: s.seen}
}

func (s *services) refills() []wire.ID { return s.watermark.Wanted(watermark.AsHistory) }

func (s *services) Client() *rpc.Client { return s.client }

func (s *services) Stays(p *mesh.Peer) bool { return !s.memberList.Gone(p.Contact().ID) }

func (s *services) StatusChanged() { (*Channel)(s).emit(Event{Kind: StatusChanged}) }

func (s *services) AfterCommit(done func(error)) { s.writer.After(forApp(done)) }

func (s *services) Bundle(id wire.ID) *wire.Bundle { return (*visited)(s).Bundle(id) }
