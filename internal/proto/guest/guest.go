// Package guest is what a member has to settle with its channel's keepers, besides the visits that bring it messages:
// which fleet's list it goes by (choice.go), having the channel kept (attach.go), its subscription (subscription.go, farewells.go), a start from now (start.go), how far its own
// messages are kept (kept.go), and the records that it owes them or its neighbours (owed.go). Package visit makes the calls.
package guest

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
	"kestrel.example/skein/internal/proto/commits"
	"kestrel.example/skein/internal/proto/owned"
	"kestrel.example/skein/internal/proto/push"
	"kestrel.example/skein/internal/proto/visit"
)

var (
	// ErrOtherFleet means that a channel has a fleet already, which is not the one to be attached.
	ErrOtherFleet = errors.New("the channel is kept by another fleet")
	// ErrNoFleet means that a call needs keepers, and the member knows of none.
	ErrNoFleet = errors.New("the channel has no fleet")
)

// Member is what a Guest needs of its channel.
type Member interface {
	Newcomer
	// Now returns the time of the input that is being handled.
	Now() mono.Time
	Wall() time.Time
	// Touch has Deadline looked at after that input, and ReviewIn has the guest ticked within that time.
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
	Calls() visit.Config
	// Visitor returns nil but between UseFleet and DropFleet.
	Visitor() *visit.Visitor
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

// Config is what a Guest works with.
type Config struct {
	Self      wire.Key
	Channel   wire.ChannelID
	Farewells *Farewells
	Settings  *folder.Settings
	Writer    *commits.Writer
	Guard     *owned.Guard
	// ErrLeft is what calls end with that the member gives up because it leaves.
	ErrLeft error
}

// Guest is one member's part in that.
type Guest struct {
	config Config
	member Member
	closed bool
	list   *fleet.List
	// former is the visitor that it had when it last dropped a fleet, or nil.
	former  *visit.Visitor
	errands []*errand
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
	// pressing is what the records' exchange was last told. At settlesAt, unless that is 0, one holder of the owed records is enough.
	pressing  bool
	settlesAt mono.Time
}

// errand hands a ticket or a subscription to the keepers.
type errand struct {
	*visit.Errand
	done func(error)
}

// New returns a guest that has made no call yet.
func New(config Config, member Member) *Guest {
	return &Guest{config: config, member: member, kept: kept{storedAt: mono.LongAgo}}
}

// Busy reports whether a ticket or a subscription is on its way.
func (g *Guest) Busy() bool { return len(g.errands) > 0 }

func (g *Guest) start(inner *visit.Errand, done func(error)) (stop func()) {
	e := &errand{inner, done}
	g.errands = append(g.errands, e)
	g.member.Touch()
	return func() { g.stop(e) }
}

func (g *Guest) stop(e *errand) {
	e.Cancel()
	g.errands = slices.DeleteFunc(g.errands, func(other *errand) bool { return other == e })
}

// Deadline returns when one of the three ticks is next due.
func (g *Guest) Deadline() mono.Time {
	if g.mustEnd() {
		return g.member.Now()
	}
	due := min(g.owedDeadline(), g.noticeDeadline(), g.askingDeadline(), g.startDeadline(), g.recallDeadline())
	if g.member.Visitor() != nil { // the other two are ticked only then
		due = min(due, g.subscriptionDeadline(), g.storeKeptAt())
	}
	for _, e := range g.errands {
		due = min(due, e.Deadline())
	}
	return due
}

// TickErrands goes on with the tickets, subscriptions and records that are on their way.
func (g *Guest) TickErrands() {
	for _, e := range slices.Clone(g.errands) {
		if list, err := e.Tick(g.member.Now()); list != nil || err != nil {
			g.stop(e)
			e.done(err)
		}
	}
	g.tickLeaver()
	g.tickOwed()
	g.tickNotice()
	g.tickAsking()
	g.tickRecall()
	g.tickStart()
}

// FleetReplaced forgets what the last fleet has kept and which mirrors it has named, and has the next one given the subscription.
func (g *Guest) FleetReplaced() {
	stored := &g.config.Settings.Fleet
	stored.Kept, stored.Guide, g.kept.answered = folder.Kept{}, nil, nil
	if stored.Subscription != nil {
		g.setSubscription(push.Target(*stored.Subscription))
		g.subscription.newFleet = true
	}
}

// Close ends all the channel's calls, and those of its visitor.
func (g *Guest) Close() {
	g.closed = true
	g.stopNotice()
	g.stopAsking()
	g.stopStarting()
	if g.stopListing(); g.member.Visitor() != nil {
		g.member.Visitor().Sleep(g.member.Now())
	}
	g.stopOffering()
	for _, e := range g.errands {
		e.Cancel()
		e.done(g.config.ErrLeft)
	}
	g.errands = nil
}

// Refusal returns why the keepers refuse this member or its messages, or nil.
func (g *Guest) Refusal() error {
	if v := g.member.Visitor(); v != nil && v.Refusal() != 0 {
		return v.Refusal()
	}
	return nil
}
