package fleetclient

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// The keepers should have the folder.Wish of the settings. Each change of it is stored together with a note that it is owed, and
// is offered only then, so no restart finds the keepers ahead of the folder. Only an end goes without that, since a full disk must
// not keep a member from leaving. The note stays until the keepers have taken the latest wish.
//
// The member pays whenever the node or the channel is awake, or a call waits for that. A sleeper that is pushed too much will
// wake and pay. One that is pushed too little will not, so a call that subscribes or ends a pause goes on even asleep, until the node closes.

// unsubscribeWait is how long a leaver that reaches other members waits for keepers that do not answer. It then leaves that to a farewell.
const unsubscribeWait = time.Minute

type subscription struct {
	// offered is the last that a quorum call has had, and muted says how. QuorumCall and withdraw, which ends it, are nil once it is over.
	offered    *push.Subscription
	muted      bool
	quorumCall *rpc.QuorumCall
	withdraw   func()
	callers    []*func(error)
	// The keepers have refused the pending one: if barred, for a ban, and if unmarked, because its mark made it too long for them.
	barred, unmarked bool
	// sweeping is true while the call that ends all the key's subscriptions waits. It then needs no clock to spare later ones.
	sweeping bool
	// doubted is true once a folder that is recovering has ceased to trust what it has stored of their state.
	doubted bool
	// urgent is true once the app has subscribed or ended a pause in this run. A node that is opened asleep must send nothing.
	urgent bool
	// newFleet is true if the pending one is owed only because the fleet was replaced. To the new keepers, all history looks like news.
	newFleet bool
	// insists is true once it has repeated its subscription in order to end a pause.
	insists bool
	// unsubscribeBy is when a leaver gives up, or 0.
	unsubscribeBy mono.Time
	// ended is true once the keepers have taken an end, and parted once a farewell has taken over a leaver's.
	ended, parted bool
}

// Subscribe has the keepers push the channel's new messages to a target. It ends like Attach, or with ErrNoFleet.
// Unless the keepers have refused, the member goes on trying. A call that another overtakes ends like that one.
func (g *Client) Subscribe(target push.Target, done func(error)) (stop func()) {
	s, settings := &g.subscription, g.config.Settings
	s.urgent = s.urgent || target.Endpoint != ""
	told, hasNone := &settings.Fleet.Told, target.Endpoint == "" && settings.Fleet.Subscription == nil
	if g.setSubscription(target); hasNone && !told.Heard && settings.FirstMark != nil && len(settings.EarlierScopes) == 0 { // it may have forgotten an older version's
		told.Successor = fleet.AnyEndpoint
	}
	if g.member.Client() == nil {
		g.member.AfterCommit(func(err error) { done(cmp.Or(err, ErrNoFleet)) })
	} else {
		s.callers = append(s.callers, &done)
	}
	return func() {
		s.callers = slices.DeleteFunc(s.callers, func(other *func(error)) bool { return other == &done })
		g.member.Touch()
	}
}

// UnsubscribeAll is Subscribe with no target, and also ends the subscriptions that the key's other devices have made until now.
// Only the app can know that one of those is lost: to the keepers it looks like one that sleeps.
func (g *Client) UnsubscribeAll(done func(error)) (stop func()) {
	s, stopWaiting := &g.subscription, g.Subscribe(push.Target{}, done)
	g.config.Settings.Fleet.Told.SweptAt, s.sweeping = push.SerialAt(g.member.Wall()), g.member.Client() != nil
	g.endAtFormerFleets(g.config.Settings.Fleet.Told.SweptAt)
	return func() {
		if stopWaiting(); s.sweeping {
			s.sweeping = false
			g.stopOffering()
		}
	}
}

// Restore brings back the subscription, which may be nil, of a member whose departure has failed.
func (g *Client) Restore(s *folder.Subscription) {
	if s != nil {
		g.setSubscription(push.Target(*s))
	}
}

// SetPaused stores a pause or its end. The keepers are owed it even if nothing changes, since the folder may be an old copy.
func (g *Client) SetPaused(paused bool) {
	g.subscription.urgent = !paused
	g.changeWish(func(s *folder.Settings) {
		told := &s.Fleet.Told
		if told.Unsure = told.Unsure || s.Fleet.Subscription != nil; paused {
			told.ResumedAt = 0
		} else if s.Paused && told.Unsure {
			told.ResumedAt = push.SerialAt(g.member.Wall())
		}
		s.Paused = paused
	})
}

// changeWish amends the settings. The calls that wait for the keepers fail if the disk keeps the new wish from them.
func (g *Client) changeWish(change func(*folder.Settings)) {
	g.stopOffering()
	before := g.config.Settings.Wish()
	if g.list != nil && g.member.Client() == nil {
		g.retireFleet()
	}
	g.config.Writer.Amend(change)
	wish := g.config.Settings.Wish()
	if wish.Target == nil || wish.Muted != before.Muted || !wish.Target.Equal(before.Target) {
		g.endAtFormerFleets(0)
	}
	g.member.AfterCommit(func(err error) {
		if err != nil && wish == g.config.Settings.Wish() && !g.mayOffer() {
			g.endCalls(err)
		}
	})
}

// Subscribed reports whether the keepers may have a subscription of this member.
func (g *Client) Subscribed() bool {
	return g.member.Client() != nil && g.config.Settings.Fleet.Subscription != nil
}

func (g *Client) channel() wire.ChannelID { return g.config.Channel }

func (g *Client) wantsPushes() bool { return g.config.Settings.Wish().Target != nil }

func (g *Client) setSubscription(target push.Target) {
	s, owed := &g.subscription, g.config.Farewells.hold(g.channel())
	g.changeWish(func(s *folder.Settings) {
		s.Fleet.Subscribe((*folder.Subscription)(&target))
		s.Fleet.Told.Successor, s.Fleet.Told.SweptAt = cmp.Or(s.Fleet.Told.Successor, owed.Successor), cmp.Or(s.Fleet.Told.SweptAt, owed.SweptAt)
	})
	*s = subscription{offered: s.offered, callers: s.callers, urgent: s.urgent, doubted: true}
}

func (g *Client) stopOffering() {
	s := &g.subscription
	if s.withdraw != nil {
		s.withdraw()
	}
	s.quorumCall, s.withdraw, s.unsubscribeBy = nil, nil, 0
}

// owesWord reports whether the keepers may push otherwise than the settings say.
func (g *Client) owesWord() bool {
	s := g.config.Settings
	return g.Subscribed() && (s.Fleet.Pending || s.Fleet.Told.Unsure || s.Departing || g.resumes() || g.mutes() != s.Fleet.Told.Muted)
}

// awaitsKeepers reports whether a newcomer has a subscription for keepers that it has yet to meet.
func (g *Client) awaitsKeepers() bool {
	s := g.config.Settings
	return g.list == nil && g.wantsPushes() && (len(s.Keepers) > 0 && !g.config.Guard.RulesOutFleet() || s.Invited && s.Joining)
}

func (g *Client) mutes() bool { return g.config.Settings.Wish().Muted }

func (g *Client) resumes() bool {
	return g.wantsPushes() && g.config.Settings.Fleet.Told.ResumedAt != 0
}

// lacksPushes reports whether the keepers push less than the member wants.
func (g *Client) lacksPushes() bool {
	return g.resumes() || g.wantsPushes() && !g.mutes() && g.config.Settings.Fleet.Pending
}

// mayOffer reports whether the wish is on disk, or is an end.
func (g *Client) mayOffer() bool {
	wish, stored := g.config.Settings.Wish(), g.config.Writer.StoredWish()
	return wish.Target == nil || wish.Muted == stored.Muted && wish.Target.Equal(stored.Target)
}

func (g *Client) mustOffer() bool {
	s, node := &g.subscription, g.config.Farewells
	return g.hasCall() && g.mayOffer() && (g.member.Awake() || node.awake || len(s.callers) > 0 || node.awaited(g.channel()) || s.urgent && g.lacksPushes())
}

// mustEnd reports whether a leaver's subscription has yet to be replaced by an end, which a join must not undo.
func (g *Client) mustEnd() bool {
	return g.config.Settings.Departing && g.config.Settings.Fleet.Subscription.Live()
}

func (g *Client) tickLeaver() {
	if g.mustEnd() {
		g.setSubscription(push.Target{})
	}
}

// mustPart reports whether a leaver has no subscription to end by itself, and the keepers may have one.
func (g *Client) mustPart() bool {
	return g.config.Settings.Departing && !g.Subscribed() && !g.subscription.parted
}

func (g *Client) subscriptionDeadline() mono.Time {
	if s := &g.subscription; g.mustOffer() != (s.quorumCall != nil) || s.quorumCall != nil && s.muted != g.mutes() || g.mustPart() {
		return g.member.Now()
	}
	return mono.Never
}

// Part has the node end the subscription of a member that quits. It returns what the folder must keep for that, or nil.
func (g *Client) Part() *folder.Farewell {
	farewell := g.config.Settings.Farewell()
	if g.subscription.parted = true; farewell == nil || g.subscription.ended && len(farewell.Others) == 0 {
		return nil
	}
	owed := g.config.Farewells.hold(g.channel())
	farewell.Successor, farewell.Known = cmp.Or(farewell.Successor, owed.Successor), farewell.Known || owed.Known
	farewell.SweptAt = cmp.Or(farewell.SweptAt, owed.SweptAt)
	g.config.Farewells.add(*farewell)
	for _, other := range farewell.Others {
		g.config.Farewells.add(other)
	}
	return farewell
}

// TickSubscription tells the keepers what they are owed.
func (g *Client) TickSubscription() {
	s, stored, leaving := &g.subscription, &g.config.Settings.Fleet, g.config.Settings.Departing
	g.tickLeaver()
	if !s.doubted && (g.config.Settings.Recovery.Running() && g.wantsPushes() || g.mayHaveForgotten()) {
		s.doubted = true
		g.config.Writer.Amend(func(s *folder.Settings) { s.Fleet.Told.Unsure = true })
	}
	if s.muted != g.mutes() {
		g.stopOffering()
	}
	s.urgent = s.urgent && (s.quorumCall == nil || !s.quorumCall.Unticketed()) // only a member that is awake can mend that
	switch self := g.config.Self; {
	case g.mustPart():
		g.Part()
	case !g.mustOffer():
		g.stopOffering()
	case stored.Pending && !s.barred && !g.config.Guard.MayServe(self) && !g.config.Guard.AwaitsPass(self):
		g.conclude(fleet.Barred)
	case s.quorumCall == nil:
		g.offerSubscription()
	case s.unsubscribeBy != 0 && s.unsubscribeBy <= g.member.Now():
		g.conclude(g.config.ErrLeft)
	case leaving && (len(g.member.Peers()) > 0 || s.barred || s.unsubscribeBy != 0):
		s.unsubscribeBy = cmp.Or(s.unsubscribeBy, g.member.Now().Add(unsubscribeWait))
		g.member.ReviewIn(s.unsubscribeBy.Sub(g.member.Now()))
	}
}

func (g *Client) offerSubscription() {
	s, stored := &g.subscription, &g.config.Settings.Fleet
	told := stored.Marked()
	serial := cmp.Or(told.ResumedAt, push.SerialAt(g.member.Wall()))
	s.muted = g.mutes()
	mark := push.Mark{Unit: g.member.Calls().Unit, Successor: told.Successor, Muted: s.muted}
	if s.unmarked {
		mark = push.Mark{}
	}
	offer := &push.Subscription{Device: g.config.Self, Serial: serial, Target: mark.On(push.Target(*cmp.Or(stored.Subscription, &forgotten)))}
	if s.offered != nil {
		offer.Serial = max(offer.Serial, s.offered.Serial+1)
	}
	end := func(err error) {
		if s.offered == offer && s.quorumCall != nil {
			g.conclude(err)
		}
	}
	rider := push.Rider{Sweep: told.SweptAt, Waited: g.member.Wall().Sub(time.UnixMilli(int64(serial)))}
	if rider.Waited < 0 { // the clock was set back since the Resume, which may be of any age
		rider.Waited = time.Hour
	}
	if s.sweeping {
		rider.Sweep = math.MaxUint64
	}
	if stored.Pending && (!told.Earlier.Live() || s.newFleet) { // otherwise its app may be owed a push of those
		rider.Known = g.member.Client().Known(g.member.InOutbox)
	}
	e := rpc.Subscribe(g.member.Now(), g.member.Calls(), g.list, offer, g.manner(), rider)
	s.offered, s.quorumCall, s.withdraw = offer, e, g.start(e, func(err error) {
		if err != nil {
			end(err)
			return
		}
		g.learn(e.List())
		g.member.AfterCommit(end)
	})
}

// manner leaves a pause to keepers that know devices. Others would let it replace another device's subscription.
func (g *Client) manner() rpc.Manner {
	switch stored := &g.config.Settings.Fleet; {
	case stored.Subscription == nil:
		return rpc.Guessing
	case !stored.Pending || g.subscription.barred:
		return rpc.Amending
	case len(g.subscription.callers) > 0 && stored.Told.Earlier.Live() && stored.Told.Earlier.Endpoint != stored.Subscription.Endpoint:
		return rpc.Replacing
	}
	return rpc.Fresh
}

// conclude takes the end of an offer.
func (g *Client) conclude(err error) {
	s, settings := &g.subscription, g.config.Settings
	refusal, _ := errors.AsType[fleet.Refusal](err)
	held, recalled := g.recalled()
	switch g.stopOffering(); {
	case g.closed:
	case recalled:
		g.recall(held)
		return
	case settings.Fleet.Subscription == nil:
		g.config.Writer.Amend(func(s *folder.Settings) { s.Fleet.Told.Unsure, s.Fleet.Told.ResumedAt = false, 0 })
	case refusal == fleet.Barred && !s.barred && !settings.Fleet.Subscription.Live():
		s.barred = true
		g.member.Touch()
		return
	case refusal == fleet.Barred && !s.insists && !settings.Fleet.Pending && g.resumes(): // they would heed a stored pause once they are upgraded
		g.setSubscription(push.Target(*settings.Fleet.Subscription))
		s.insists = true
		return
	case refusal == fleet.NotUnderstood && s.offered.Overlong():
		s.unmarked = true
		g.config.Writer.Amend(func(s *folder.Settings) {
			s.Fleet.Told.Marked, s.Fleet.Told.Successor = true, fleet.SumOf(s.Fleet.Subscription.Endpoint)
		})
		return
	default:
		taken := refusal == 0 && !errors.Is(err, g.config.ErrLeft)
		s.ended, s.unmarked, s.sweeping = taken && !settings.Fleet.Subscription.Live(), false, false
		g.config.Writer.Amend(func(*folder.Settings) { g.note(taken) })
		g.member.StatusChanged()
	}
	g.endCalls(err)
}

// note stores whether the keepers have taken an offer.
func (g *Client) note(taken bool) {
	stored, told := &g.config.Settings.Fleet, &g.config.Settings.Fleet.Told
	switch *told = stored.Marked(); {
	case taken || !stored.Pending: // keepers that refuse a pause know of none
		if told.Muted, told.Unended = g.subscription.muted, false; !stored.Subscription.Live() {
			stored.Subscription = nil
		}
		if told.Heard = true; told.Successor == fleet.AnyEndpoint {
			told.Successor = 0
		}
	case g.config.Settings.Departing:
		stored.Subscription, told.Unended = nil, true
	default:
		if stored.FallBack(); !stored.Pending {
			told.SweptAt = 0
		}
		return
	}
	stored.Pending, told.Earlier, told.Overtaken, told.Older = false, nil, nil, nil
	told.Unsure, told.SweptAt, told.ResumedAt = false, 0, 0
}

func (g *Client) endCalls(err error) {
	for _, done := range g.subscription.callers {
		(*done)(err)
	}
	g.subscription.callers = nil
}
