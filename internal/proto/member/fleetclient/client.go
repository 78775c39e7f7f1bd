// Package fleetclient keeps a member's standing business with its channel's keepers. It chooses which fleet's list to go
// by (choice.go), has the channel kept (attach.go), subscribes to pushes (subscription.go, farewells.go) and starts from
// now (start.go). It tracks how far the member's own messages are kept (kept.go), and which records the member has yet to
// hand over (owed.go). Every member of a kept channel runs it. Package rpc makes its calls.
package fleetclient

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/acl"
	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/proto/shared/commits"
)

var (
	// ErrOtherFleet means that a channel has a fleet already, which is not the one to be attached.
	ErrOtherFleet = errors.New("the channel is kept by another fleet")
	// ErrNoFleet means that a call needs keepers, and the member knows of none.
	ErrNoFleet = errors.New("the channel has no fleet")
)

// Member is what a Client needs of its channel.
type Member interface {
	Newcomer
	// Now returns the time of the input that is being handled.
	Now() mono.Time
	Wall() time.Time
	// Touch has Deadline looked at after that input, and ReviewIn has the fleet client ticked within that time.
	Touch()
	ReviewIn(time.Duration)
	// Awake reports whether the channel may use the network.
	Awake() bool
	// Meshed reports whether it is to have links.
	Meshed() bool
	Peers() []*mesh.Peer
	// Stays reports whether a neighbour is not known to be leaving.
	Stays(p *mesh.Peer) bool
	// Calls returns what calls to keepers are made with.
	Calls() rpc.Config
	// InOutbox returns an own message that may have reached nobody yet, or nil.
	InOutbox(id wire.ID) *wire.Message
	// Client returns the channel's [rpc.Client] between UseFleet and DropFleet, and otherwise nil.
	Client() *rpc.Client
	UseFleet(*fleet.List)
	DropFleet()
	// Dial makes the addresses of some members known to the mesh.
	Dial(...netip.AddrPort)
	// StatusChanged tells the app.
	StatusChanged()
	// AfterCommit calls done, which is the app's, once the settings are on disk.
	AfterCommit(done func(error))
	// Bundle returns one that may be given to keepers, or nil.
	Bundle(id wire.ID) *wire.Bundle
}

// Config is what a Client works with.
type Config struct {
	Self      wire.Key
	Channel   wire.ChannelID
	Farewells *Farewells
	Settings  *folder.Settings
	Writer    *commits.Writer
	Guard     *acl.Guard
	// ErrLeft is what calls end with that the member gives up because it leaves.
	ErrLeft error
}

// Client is one member's part in that.
type Client struct {
	config Config
	member Member
	closed bool
	list   *fleet.List
	// former is the client that it had when it last dropped a fleet, or nil.
	former      *rpc.Client
	quorumCalls []*quorumCall
	// listing holds the calls for the list that a neighbour has named.
	listing      []*session.Call
	subscription subscription
	kept         kept
	notice       notice
	asking       asking
	starting     starting
	// askedCrowdsKeeper is true once AwaitsList has made its call.
	askedCrowdsKeeper bool
	// recalls is true until it has called the keepers that a neighbour named in an earlier run.
	recalls bool
	// reattached is true once it has offered the ticket again to keepers that still say that they have none.
	reattached bool
	// pressing is what the records' exchange was last told. At settlesAt, unless that is 0, one holder of the owed records is enough.
	pressing  bool
	settlesAt mono.Time
}

// quorumCall hands a ticket or a subscription to the keepers.
type quorumCall struct {
	*rpc.QuorumCall
	done func(error)
}

// New returns a fleet client that has made no call yet.
func New(config Config, member Member) *Client {
	return &Client{config: config, member: member, kept: kept{storedAt: mono.LongAgo}}
}

// Busy reports whether a ticket or a subscription is on its way.
func (g *Client) Busy() bool { return len(g.quorumCalls) > 0 }

func (g *Client) start(inner *rpc.QuorumCall, done func(error)) (stop func()) {
	e := &quorumCall{inner, done}
	g.quorumCalls = append(g.quorumCalls, e)
	g.member.Touch()
	return func() { g.stop(e) }
}

func (g *Client) stop(e *quorumCall) {
	e.Cancel()
	g.quorumCalls = slices.DeleteFunc(g.quorumCalls, func(other *quorumCall) bool { return other == e })
}

// Deadline returns when one of the three ticks is next due.
func (g *Client) Deadline() mono.Time {
	if g.mustEnd() {
		return g.member.Now()
	}
	due := min(g.owedDeadline(), g.noticeDeadline(), g.askingDeadline(), g.startDeadline(), g.recallDeadline())
	if g.member.Client() != nil { // the other two are ticked only then
		due = min(due, g.subscriptionDeadline(), g.storeKeptAt())
	}
	for _, e := range g.quorumCalls {
		due = min(due, e.Deadline())
	}
	return due
}

// TickQuorumCalls goes on with the tickets, subscriptions and records that are on their way.
func (g *Client) TickQuorumCalls() {
	for _, e := range slices.Clone(g.quorumCalls) {
		if list, err := e.Tick(g.member.Now()); list != nil || err != nil {
			g.stop(e)
			e.done(err)
		}
	}
	g.tickReattach()
	g.tickLeaver()
	g.tickOwed()
	g.tickNotice()
	g.tickAsking()
	g.tickRecall()
	g.tickStart()
}

// FleetReplaced forgets what the last fleet has kept and which mirrors it has named, and has the next one given the subscription.
func (g *Client) FleetReplaced() {
	stored := &g.config.Settings.Fleet
	stored.Kept, stored.Guide, g.kept.answered = folder.Kept{}, nil, nil
	if stored.Subscription != nil {
		g.setSubscription(push.Target(*stored.Subscription))
		g.subscription.newFleet = true
	}
}

// Close ends all the channel's calls, and those of its client.
func (g *Client) Close() {
	g.closed = true
	g.stopNotice()
	g.stopAsking()
	g.stopStarting()
	if g.stopListing(); g.member.Client() != nil {
		g.member.Client().Sleep(g.member.Now())
	}
	g.stopOffering()
	for _, e := range g.quorumCalls {
		e.Cancel()
		e.done(g.config.ErrLeft)
	}
	g.quorumCalls = nil
}

// Refusal returns why the keepers refuse this member or its messages, or nil.
func (g *Client) Refusal() error {
	if v := g.member.Client(); v != nil && v.Refusal() != 0 {
		return v.Refusal()
	}
	return nil
}
