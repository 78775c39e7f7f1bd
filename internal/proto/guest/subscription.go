package guest

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/push"
	"kestrel.example/skein/internal/proto/visit"
)

// unsubscribeWait is how long a leaver that reaches other members waits for keepers that do not answer.
const unsubscribeWait = time.Minute

// subscription brings the one in the settings to the keepers, whenever the channel is awake or the app waits for that.
type subscription struct {
	// offered is the last that an errand has had. Withdraw ends that errand, and is nil once it is over.
	offered  *push.Subscription
	withdraw func()
	callers  []*func(error)
	// unsubscribeBy is when a leaver gives up, or 0.
	unsubscribeBy mono.Time
}

// Subscribe has the keepers push the channel's new messages to a target. It ends like Attach, or with ErrNoFleet.
// Unless the keepers have refused, the member goes on trying whenever it is awake. A call that another overtakes ends like that one.
func (g *Guest) Subscribe(target push.Target, done func(error)) (stop func()) {
	s := &g.subscription
	if g.setSubscription(target); g.member.Visitor() == nil {
		g.member.AfterCommit(func(err error) { done(cmp.Or(err, ErrNoFleet)) })
	} else {
		s.callers = append(s.callers, &done)
	}
	return func() {
		s.callers = slices.DeleteFunc(s.callers, func(other *func(error)) bool { return other == &done })
		g.member.Touch()
	}
}

// Subscribed reports whether the keepers may have a subscription of this member.
func (g *Guest) Subscribed() bool {
	return g.member.Visitor() != nil && g.config.Settings.Fleet.Subscription != nil
}

func (g *Guest) setSubscription(target push.Target) {
	g.stopOffering()
	g.config.Writer.Amend(func(s *folder.Settings) {
		s.Fleet.Subscription, s.Fleet.Pending = (*folder.Subscription)(&target), true
	})
}

func (g *Guest) stopOffering() {
	if g.subscription.withdraw != nil {
		g.subscription.withdraw()
	}
	g.subscription.withdraw, g.subscription.unsubscribeBy = nil, 0
}

func (g *Guest) mustOffer() bool {
	return g.config.Settings.Fleet.Pending && g.Subscribed() && (g.member.Awake() || len(g.subscription.callers) > 0)
}

func (g *Guest) subscriptionDeadline() mono.Time {
	if g.mustOffer() != (g.subscription.withdraw != nil) {
		return g.member.Now()
	}
	return mono.Never
}

// TickSubscription offers one that is pending, and ends that of a member that is leaving.
func (g *Guest) TickSubscription() {
	stored, leaving := &g.config.Settings.Fleet, g.config.Settings.Departing && g.Subscribed() && g.member.Awake()
	if leaving && (!stored.Pending || stored.Subscription.Endpoint != "") {
		g.setSubscription(push.Target{})
	}
	switch self := g.config.Self; {
	case !g.mustOffer():
		g.stopOffering()
	case !g.config.Guard.MayServe(self) && !g.config.Guard.AwaitsPass(self):
		g.endSubscribing(fleet.Barred)
	case g.subscription.withdraw == nil:
		g.offerSubscription()
	case g.subscription.unsubscribeBy != 0 && g.subscription.unsubscribeBy <= g.member.Now():
		g.endSubscribing(g.config.ErrLeft)
	case leaving && (len(g.member.Peers()) > 0 || g.subscription.unsubscribeBy != 0):
		g.subscription.unsubscribeBy = cmp.Or(g.subscription.unsubscribeBy, g.member.Now().Add(unsubscribeWait))
		g.member.ReviewIn(g.subscription.unsubscribeBy.Sub(g.member.Now()))
	}
}

func (g *Guest) offerSubscription() {
	s := &push.Subscription{Device: g.config.Self, Serial: push.SerialAt(g.member.Wall()), Target: push.Target(*g.config.Settings.Fleet.Subscription)}
	if g.subscription.offered != nil {
		s.Serial = max(s.Serial, g.subscription.offered.Serial+1)
	}
	end := func(err error) {
		if g.subscription.offered == s && g.subscription.withdraw != nil {
			g.endSubscribing(err)
		}
	}
	e := visit.Subscribe(g.member.Now(), g.member.Calls(), g.list, s)
	g.subscription.offered, g.subscription.withdraw = s, g.start(e, func(err error) {
		if err != nil {
			end(err)
			return
		}
		g.learn(e.List())
		g.member.AfterCommit(end)
	})
}

func (g *Guest) endSubscribing(err error) {
	if g.stopOffering(); !g.closed {
		g.config.Writer.Amend(func(s *folder.Settings) {
			if s.Fleet.Pending = false; s.Fleet.Subscription.Endpoint == "" && (err == nil || s.Departing) {
				s.Fleet.Subscription = nil
			}
		})
	}
	g.endCalls(err)
}

func (g *Guest) endCalls(err error) {
	for _, done := range g.subscription.callers {
		(*done)(err)
	}
	g.subscription.callers = nil
}
