// Package guest is what a member has to settle with its channel's keepers, besides the visits that bring it messages:
// getting the fleet's list, having the channel kept, its subscription (subscription.go), and how far its own messages are
// kept (kept.go). Package visit makes the calls.
package guest

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/commits"
	"kestrel.example/skein/internal/proto/owned"
	"kestrel.example/skein/internal/proto/policy"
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
	// Now returns the time of the input that is being handled.
	Now() mono.Time
	Wall() time.Time
	// Touch has Deadline looked at after that input, and ReviewIn has the guest ticked within that time.
	Touch()
	ReviewIn(time.Duration)
	// Awake reports whether the channel may use the network.
	Awake() bool
	Peers() []*mesh.Peer
	// Calls returns what calls to keepers are made with.
	Calls() visit.Config
	// Visitor and Fleet return nil until the channel has a list. LearnFleet takes one, if it is better.
	Visitor() *visit.Visitor
	Fleet() *fleet.List
	LearnFleet(*fleet.List)
	// AfterCommit calls done, which is the app's, once the settings are on disk.
	AfterCommit(done func(error))
	// Bundle returns one that may be given to keepers, or nil.
	Bundle(id wire.ID) *wire.Bundle
}

// Config is what a Guest works with.
type Config struct {
	Self     wire.Key
	Settings *folder.Settings
	Writer   *commits.Writer
	Guard    *owned.Guard
	// ErrLeft is what calls end with that the member gives up because it leaves.
	ErrLeft error
}

// Guest is one member's part in that.
type Guest struct {
	config  Config
	member  Member
	closed  bool
	errands []*errand
	// listing holds the calls for the list that a neighbour has named.
	listing      []*session.Call
	subscription subscription
	kept         kept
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

// Attach hands a fleet the channel's ticket, which names those introducers. Unless it fails, it calls done once two keepers
// have that and it is on disk, or with ErrOtherFleet or a fleet.Refusal. It tries until then, or until stop is called.
func (g *Guest) Attach(pass fleet.Pass, introducers []string, done func(error)) (stop func(), err error) {
	switch own := g.member.Fleet(); {
	case !g.config.Guard.MayServe(pass.List.Fleet):
		return nil, fmt.Errorf("%w: the fleet's key has no role in the channel", policy.ErrForbidden)
	case own != nil && own.Fleet != pass.List.Fleet:
		return nil, ErrOtherFleet
	case own != nil && own.Supersedes(pass.List):
		pass.List = own
	}
	ticket := fleet.Ticket{Secret: g.config.Settings.Secret.Link(), Token: pass.Token, Introducers: introducers}
	var papers visit.Papers
	if g.config.Guard != nil {
		ticket.Owner, papers = g.config.Settings.Owned.Owner, g.config.Guard.Papers()
	}
	return g.start(visit.Attach(g.member.Now(), g.member.Calls(), pass.List, ticket, papers), done), nil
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
	due := min(g.subscriptionDeadline(), g.storeKeptAt())
	for _, e := range g.errands {
		due = min(due, e.Deadline())
	}
	return due
}

// TickErrands goes on with the tickets and subscriptions that are on their way.
func (g *Guest) TickErrands() {
	for _, e := range slices.Clone(g.errands) {
		if list, err := e.Tick(g.member.Now()); list != nil || err != nil {
			g.finish(e, list, err)
		}
	}
}

func (g *Guest) finish(e *errand, list *fleet.List, err error) {
	if g.stop(e); list != nil {
		if g.member.LearnFleet(list); g.member.Fleet().Fleet != list.Fleet {
			err = ErrOtherFleet
		}
	}
	if err != nil {
		e.done(err)
	} else if g.member.AfterCommit(e.done); g.member.Visitor() != nil {
		g.member.Visitor().Retry(g.member.Now()) // the token may be a roomier one
	}
}

// FleetReplaced forgets what the last fleet has kept, and has the next one given the subscription.
func (g *Guest) FleetReplaced() {
	stored := &g.config.Settings.Fleet
	if stored.Kept, g.kept.answered = (folder.Kept{}), nil; stored.Subscription != nil {
		g.setSubscription(push.Target(*stored.Subscription))
	}
}

// FetchList gets the list that a neighbour has named from its keepers, unless such calls are under way.
func (g *Guest) FetchList(named frame.Fleet) {
	sessions := g.member.Calls().Sessions
	if slices.ContainsFunc(g.listing, func(call *session.Call) bool { return !sessions.Failing(call.To) }) {
		return
	}
	g.stopListing()
	for _, k := range named.Keepers {
		g.listing = append(g.listing, visit.FetchList(g.member.Now(), sessions, k, func(_ mono.Time, list *fleet.List) {
			if g.stopListing(); list != nil && list.Fleet == named.Key {
				g.member.LearnFleet(list)
			}
		}))
	}
}

// FetchesList reports whether they are.
func (g *Guest) FetchesList() bool { return len(g.listing) > 0 }

func (g *Guest) stopListing() {
	for _, call := range g.listing {
		g.member.Calls().Sessions.Cancel(call)
	}
	g.listing = nil
}

// Close ends all the channel's calls, and those of its visitor.
func (g *Guest) Close() {
	g.closed = true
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
