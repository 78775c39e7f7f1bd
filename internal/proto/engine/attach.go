package engine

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
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/elect"
	"kestrel.example/skein/internal/proto/policy"
	"kestrel.example/skein/internal/proto/push"
	"kestrel.example/skein/internal/proto/visit"
)

// ErrOtherFleet means that a channel has a fleet already, which is not the one to be attached.
var ErrOtherFleet = errors.New("the channel is kept by another fleet")

// attaching is how a channel gets its fleet: from its app, or from a neighbour.
type attaching struct {
	errands []*errand
	herald  visit.Herald
	// listing holds the calls for the list that a neighbour has named.
	listing []*session.Call
}

// errand hands a ticket or a subscription to the keepers.
type errand struct {
	inner *visit.Errand
	done  func(error)
}

// Fleet returns the list of the channel's fleet, or nil.
func (c *Channel) Fleet() *fleet.List {
	switch {
	case c.node.host != nil:
		return c.node.host.List()
	case c.visitor != nil:
		return c.visitor.List()
	}
	return nil
}

// Visits reports whether the member has keepers to visit.
func (c *Channel) Visits() bool { return c.visitor != nil }

// heraldWait is how long after its first sync a newcomer may still hear of the channel's fleet, through loss.
const heraldWait = 3 * time.Second

// ExpectsFleet returns 0 if the member has keepers or has no reason to expect any, and otherwise when to ask again.
func (c *Channel) ExpectsFleet(now mono.Time) time.Duration {
	switch {
	case c.visitor != nil || !c.Awake():
		return 0
	case len(c.listing) > 0 || c.settings.Invited && c.settings.Joining:
		return heraldWait
	case c.settings.Invited && c.firstSyncAt != 0:
		return max(0, c.firstSyncAt.Add(heraldWait).Sub(now))
	}
	return 0
}

// Pulling reports whether bundles are on their way from them.
func (c *Channel) Pulling() bool { return c.visitor != nil && c.visitor.Pulling() }

// Giving reports whether a Sync waits for bundles that are on their way to them.
func (c *Channel) Giving() bool { return c.visitor != nil && c.visitor.Giving() }

// FleetRefusal returns why the keepers refuse this member or its messages, or nil.
func (c *Channel) FleetRefusal() error {
	if c.visitor == nil || c.visitor.Refusal() == 0 {
		return nil
	}
	return c.visitor.Refusal()
}

// AttachFleet has a fleet keep the channel. It calls done once two keepers do and that is on disk, or with ErrOtherFleet or
// a fleet.Refusal. It tries until then, or until stop is called. Done must not call the node.
func (c *Channel) AttachFleet(now mono.Time, pass fleet.Pass, done func(error)) (stop func()) {
	if !c.MayServe(pass.List.Fleet) {
		done(fmt.Errorf("%w: the fleet's key has no role in the channel", policy.ErrForbidden))
		return func() {}
	}
	if own := c.Fleet(); own != nil && own.Fleet != pass.List.Fleet {
		done(ErrOtherFleet)
		return func() {}
	} else if own != nil && own.Supersedes(pass.List) {
		pass.List = own
	}
	ticket := fleet.Ticket{Secret: c.settings.Secret.Link(), Token: pass.Token}
	if c.owned != nil {
		ticket.Owner = c.settings.Owned.Owner
	}
	addrs, names := c.settings.Introducers, c.settings.IntroducerNames
	if len(addrs)+len(names) == 0 {
		addrs, names = c.node.Directory.Own()
	}
	ticket.Introducers = slices.Clone(names)
	for _, addr := range addrs {
		ticket.Introducers = append(ticket.Introducers, addr.String())
	}
	c.node.now = now
	defer c.node.settle()
	return c.startErrand(visit.Attach(now, c.visitConfig(), pass.List, ticket, (*visited)(c).Papers()), done)
}

func (c *Channel) startErrand(inner *visit.Errand, done func(error)) (stop func()) {
	a := &errand{inner, done}
	c.errands = append(c.errands, a)
	c.touch()
	return func() { c.stopErrand(a) }
}

func (c *Channel) stopErrand(a *errand) {
	a.inner.Cancel()
	c.errands = slices.DeleteFunc(c.errands, func(other *errand) bool { return other == a })
}

func (c *Channel) visitConfig() visit.Config {
	return visit.Config{Secret: c.settings.Secret.Link(), Self: c.node.Key(), Sessions: c.node.sessions(), Touch: c.touch}
}

func (c *Channel) attachingDeadline() mono.Time {
	due := c.herald.Deadline()
	for _, a := range c.errands {
		due = min(due, a.inner.Deadline())
	}
	return due
}

func (c *Channel) tickAttaching() {
	for _, a := range slices.Clone(c.errands) {
		list, err := a.inner.Tick(c.now())
		if list == nil && err == nil {
			continue
		}
		if c.stopErrand(a); list != nil {
			if c.learnFleet(list); c.Fleet().Fleet != list.Fleet {
				err = ErrOtherFleet
			}
		}
		if err != nil {
			a.done(err)
		} else if c.writer.After(forApp(a.done)); c.visitor != nil {
			c.visitor.Retry(c.now()) // the token may be a roomier one
		}
	}
	if c.herald.Deadline() <= c.now() {
		c.herald.Tick(c.now(), c.queue, c.peers(), c.Fleet(), c.id)
	}
}

// loadFleet takes the list in the settings. A node's channels mostly have the same, which is then checked once.
func (c *Channel) loadFleet() {
	if len(c.settings.Fleet.List) == 0 {
		return
	}
	if list, err := fleet.ParseList(c.settings.Fleet.List); err == nil { // without it, the member learns it again from a neighbour
		c.settings.Fleet.List = list.Raw
		c.useFleet(list)
	}
}

// learnFleet takes a list, if it is better than the one that the channel has.
func (c *Channel) learnFleet(list *fleet.List) {
	own := visit.EditionOf(c.Fleet())
	if c.left || c.node.host != nil || !visit.EditionOf(list).Beats(own) {
		return
	}
	if list.Fleet != own.Fleet {
		c.settings.Fleet.Kept, c.alsoKept = folder.Kept{}, nil
		if s := c.settings.Fleet.Subscription; s != nil {
			c.setSubscription(push.Target(*s))
		}
	}
	c.amend(func(s *Settings) { s.Fleet.List = list.Raw })
	c.useFleet(list)
	c.emit(Event{Kind: StatusChanged})
}

func (c *Channel) useFleet(list *fleet.List) {
	if c.visitor == nil {
		c.visitor, c.keptStoredAt = visit.New(c.visitConfig(), (*visited)(c), list), mono.LongAgo
	}
	if c.newest == (wire.ID{}) && c.settings.Sent {
		note, _ := folder.LoadLastSent(c.node.config.FS, c.id) // without it, the next message covers the earlier ones
		c.newest = note.ID
	}
	if c.visitor.SetList(c.now(), list); c.Awake() {
		c.visitor.Wake(c.now())
	}
	c.owned.FleetChanged()
	c.meetKeepers()
	c.ShowFleet()
}

// tellFleet has the neighbours told that may lack the list.
func (c *Channel) tellFleet() {
	if c.Fleet() != nil && len(c.peers()) > 0 {
		c.herald.Tell(c.now())
		c.touch()
	}
}

func (c *Channel) receiveFleet(from elect.Route, kind frame.Kind, body []byte) {
	if kind != frame.KindFleet || from.Peer == nil || from.Along {
		return
	}
	r, own := wire.NewReader(body), visit.EditionOf(c.Fleet())
	f := frame.ReadFleet(&r)
	if r.Err() != nil || f.Number > 0 && !c.MayServe(f.Key) {
		return
	}
	c.herald.Receive(c.now(), c.queue, from.Peer, f, own)
	if c.node.host != nil || len(f.Keepers) == 0 || !(visit.Edition{Fleet: f.Key, Number: f.Number}).Beats(own) {
		return
	}
	sessions := c.node.sessions()
	if slices.ContainsFunc(c.listing, func(call *session.Call) bool { return !sessions.Failing(call.To) }) {
		return
	}
	c.stopListing()
	for _, k := range f.Keepers {
		c.listing = append(c.listing, visit.FetchList(c.now(), sessions, k, func(_ mono.Time, list *fleet.List) {
			if c.stopListing(); list != nil && list.Fleet == f.Key {
				c.learnFleet(list)
			}
		}))
	}
}

func (c *Channel) stopListing() {
	for _, call := range c.listing {
		c.node.sessions().Cancel(call)
	}
	c.listing = nil
}

// closeVisiting ends all the channel's calls.
func (c *Channel) closeVisiting() {
	if c.stopListing(); c.visitor != nil {
		c.visitor.Sleep(c.now())
	}
	c.stopOffering()
	for _, a := range c.errands {
		a.inner.Cancel()
		a.done(ErrLeft)
	}
	if c.errands = nil; c.pusher != nil {
		c.pusher.Close()
	}
}
