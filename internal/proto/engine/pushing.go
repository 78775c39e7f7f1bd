package engine

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/commits"
	"kestrel.example/skein/internal/proto/policy"
	"kestrel.example/skein/internal/proto/push"
	"kestrel.example/skein/internal/proto/visit"
	"kestrel.example/skein/internal/store"
)

// ErrNoFleet means that a call needs keepers, and the member knows of none.
var ErrNoFleet = errors.New("the channel has no fleet")

// unsubscribeWait is how long a leaver that reaches other members waits for keepers that do not answer.
const unsubscribeWait = time.Minute

// subscribing brings the subscription in the settings to the keepers, whenever the channel is awake or the app waits for that.
type subscribing struct {
	// offered is the last that an errand has had. Withdraw ends that errand, and is nil once it is over.
	offered  *push.Subscription
	withdraw func()
	callers  []*func(error)
	// unsubscribeBy is when a leaver gives up, or 0.
	unsubscribeBy mono.Time
}

// Subscribe has the keepers push the channel's new messages to a target. It ends like AttachFleet, or with ErrNoFleet.
// Unless the keepers have refused, the member goes on trying whenever it is awake. A call that another overtakes ends like that one.
func (c *Channel) Subscribe(now mono.Time, target push.Target, done func(error)) (stop func()) {
	c.node.now = now
	defer c.node.settle()
	if c.setSubscription(target); c.visitor == nil {
		c.writer.After(forApp(func(err error) { done(cmp.Or(err, ErrNoFleet)) }))
	} else {
		c.callers = append(c.callers, &done)
	}
	return func() {
		c.callers = slices.DeleteFunc(c.callers, func(other *func(error)) bool { return other == &done })
		c.touch()
	}
}

// subscribed reports whether the keepers may have a subscription of this member.
func (c *Channel) subscribed() bool { return c.visitor != nil && c.settings.Fleet.Subscription != nil }

func (v *visited) Subscribed() bool { return (*Channel)(v).subscribed() }

func (c *Channel) setSubscription(target push.Target) {
	c.stopOffering()
	c.amend(func(s *Settings) { s.Fleet.Subscription, s.Fleet.Pending = (*folder.Subscription)(&target), true })
}

func (c *Channel) stopOffering() {
	if c.withdraw != nil {
		c.withdraw()
	}
	c.withdraw, c.unsubscribeBy = nil, 0
}

func (c *Channel) mustOffer() bool {
	return c.settings.Fleet.Pending && c.subscribed() && (c.Awake() || len(c.callers) > 0)
}

func (c *Channel) subscribingDeadline() mono.Time {
	if c.mustOffer() != (c.withdraw != nil) {
		return c.now()
	}
	return mono.Never
}

func (c *Channel) tickSubscribing() {
	stored, leaving := &c.settings.Fleet, c.settings.Departing && c.subscribed() && c.Awake()
	if leaving && (!stored.Pending || stored.Subscription.Endpoint != "") {
		c.setSubscription(push.Target{})
	}
	switch self := c.node.Key(); {
	case !c.mustOffer():
		c.stopOffering()
	case !c.MayServe(self) && (*pushed)(c).Knows(self):
		c.endSubscribing(fleet.Barred)
	case c.withdraw == nil:
		c.offerSubscription()
	case c.unsubscribeBy != 0 && c.unsubscribeBy <= c.now():
		c.endSubscribing(ErrLeft)
	case leaving && (len(c.peers()) > 0 || c.unsubscribeBy != 0):
		c.unsubscribeBy = cmp.Or(c.unsubscribeBy, c.now().Add(unsubscribeWait))
		c.planUpkeep(c.unsubscribeBy.Sub(c.now()))
	}
}

func (c *Channel) offerSubscription() {
	s := &push.Subscription{Device: c.node.Key(), Serial: push.SerialAt(c.node.config.Wall()), Target: push.Target(*c.settings.Fleet.Subscription)}
	if c.offered != nil {
		s.Serial = max(s.Serial, c.offered.Serial+1)
	}
	c.offered, c.withdraw = s, c.startErrand(visit.Subscribe(c.now(), c.visitConfig(), c.Fleet(), s), func(err error) {
		if c.offered == s && c.withdraw != nil {
			c.endSubscribing(err)
		}
	})
}

func (c *Channel) endSubscribing(err error) {
	if c.stopOffering(); !c.left {
		c.amend(func(s *Settings) {
			if s.Fleet.Pending = false; s.Fleet.Subscription.Endpoint == "" && (err == nil || s.Departing) {
				s.Fleet.Subscription = nil
			}
		})
	}
	for _, done := range c.callers {
		(*done)(err)
	}
	c.callers = nil
}

// newestLooked is how many of the last entries are looked at for one to push.
const newestLooked = 32

// pushing is a keeper's part in a channel's pushes.
type pushing struct {
	pusher *push.Pusher // nil without a gateway
	// filed is the size of the files of its subscriptions.
	filed int64
}

// Pushes counts a keeper's pushes by their outcome.
func (n *Node) Pushes() (outcomes [push.Gone + 1]uint64) {
	if n.pushSender != nil {
		outcomes = n.pushSender.Outcomes
	}
	return outcomes
}

func (c *Channel) openPushing() {
	n := c.node
	if n.pushSender != nil {
		c.pusher = push.New(c.now(), (*pushed)(c), n.pushSender, folder.LoadSubscriptions(n.config.FS, c.id))
		c.touch()
	}
}

func (v *visited) Subscribe(device wire.Key, subscription []byte, done func(fleet.Refusal, uint64)) {
	if v.pusher == nil {
		done(fleet.BadEndpoint, 0)
		return
	}
	v.pusher.Subscribe(v.node.now, device, subscription, done)
}

func (v *visited) Looks(device wire.Key) {
	if v.pusher != nil {
		v.pusher.Looks(device)
	}
}

func (v *visited) Watches(device wire.Key, present func() bool) {
	if v.pusher != nil {
		v.pusher.Watches(device, present)
	}
}

func (v *visited) Confer(from wire.Key, question []byte) []byte {
	seat := (*pushed)(v).seatOf(from)
	if v.pusher == nil || seat < 0 {
		return nil
	}
	return v.pusher.Confer(v.node.now, seat, question)
}

// pushed is a channel as its pusher sees it.
type pushed Channel

func (p *pushed) ID() wire.ChannelID  { return p.id }
func (p *pushed) Wall() time.Time     { return p.node.config.Wall() }
func (p *pushed) End() uint64         { return p.store.End().Index }
func (p *pushed) Heads() []wire.ID    { return p.store.DurableHeads() }
func (p *pushed) Had(id wire.ID) bool { return p.store.Had(id) }
func (p *pushed) Touch()              { (*Channel)(p).touch() }

func (p *pushed) Serves(device wire.Key) bool { return (*Channel)(p).servesVisitor(device) }

func (p *pushed) Knows(device wire.Key) bool { return !p.owned.AwaitsPass(device) }

func (p *pushed) Shows(m *wire.Message) bool {
	return (*Channel)(p).Judge(policy.HeaderOf(m)) == Verdict{}
}

func (p *pushed) Newest(after, upTo uint64) (news []push.Entry) {
	end := p.store.End()
	// A damaged record is mended in time, and the next message's push stands for it.
	entries, _ := p.store.ReadBefore(end, make([]store.Entry, 0, min(end.Index-after, end.Index-upTo+newestLooked)))
	before := p.store.First()
	if len(entries) > 0 {
		before = entries[len(entries)-1].Position
	}
	last, _ := p.store.Read(before, make([]store.Entry, 0, 1))
	for _, e := range slices.Backward(append(entries, last...)) {
		if index := e.Position.Index; index > after && index <= upTo && !e.Repeat && !e.Message.Erased() && p.Shows(e.Message) {
			news = append(news, push.Entry{Index: index, Message: e.Message, Arrived: e.Arrived})
		}
	}
	return news
}

func (p *pushed) seatOf(key wire.Key) int {
	seats := p.node.host.List().Seats(p.id)
	return slices.IndexFunc(seats[:], func(k fleet.Keeper) bool { return k.Key == key })
}

func (p *pushed) Seat() (int, bool) { return p.seatOf(p.node.Key()), p.node.host.Acts(p.id) }

func (p *pushed) Ask(now mono.Time, seat int, question []byte, done func(mono.Time, []byte)) func() {
	n := p.node
	call := visit.ConferCall(p.settings.Secret.Link(), n.Key(), n.host.List().Seats(p.id)[seat], question, done)
	n.sessions().Call(now, call)
	return func() { n.sessions().Cancel(call) }
}

func (p *pushed) Save(rows [][]byte, anew bool, done func(mono.Time, error)) {
	n := p.node
	n.commits.Enqueue(func() *commits.Task {
		if p.left {
			return nil
		}
		file := folder.Records{Entries: rows, Size: p.filed}
		if anew {
			file.Size = 0
		}
		run := func() (err error) {
			file.Size, err = file.SaveSubscriptions(n.config.FS, p.id)
			return err
		}
		return &commits.Task{Run: run, Finish: func(err error) {
			p.filed = file.Size
			done(n.now, err)
		}}
	})
}
