package engine

import (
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

// newestLooked is how many of the last entries are looked at for one to push.
const newestLooked = 32

// unsubscribeWait is how long a leaver that reaches other members waits for keepers that do not answer.
const unsubscribeWait = time.Minute

// pushing is a member's or a keeper's part in a channel's pushes.
type pushing struct {
	// unsubscribing, unless nil, ends a leaver's subscription. It is given up at unsubscribeBy.
	unsubscribing *Errand
	unsubscribeBy mono.Time
	// subscriptions counts the errands of both kinds, so that an overtaken one changes nothing.
	subscriptions int

	pusher *push.Pusher // nil without a gateway
	// filed is the size of the files of its subscriptions.
	filed int64
}

// Subscribe has the keepers push the channel's new messages to a target. It ends like AttachFleet.
func (c *Channel) Subscribe(now mono.Time, target push.Target, done func(error)) *Errand {
	if c.visitor == nil {
		done(ErrNoFleet)
		return nil
	}
	c.node.now = now
	defer c.node.settle()
	return c.subscribe(target, done)
}

// subscribed reports whether the keepers may have a subscription of this member.
func (c *Channel) subscribed() bool { return c.visitor != nil && c.settings.Fleet.Subscribed }

func (c *Channel) setSubscribed(subscribed bool) {
	if subscribed != c.subscribed() && !c.left {
		c.amend(func(s *Settings) { s.Fleet.Subscribed = subscribed })
	}
}

func (c *Channel) subscribe(target push.Target, done func(error)) *Errand {
	c.setSubscribed(c.subscribed() || target.Endpoint != "")
	c.subscriptions++
	number := c.subscriptions
	s := push.Subscription{Device: c.node.Key(), Serial: uint64(max(0, c.node.config.Wall().UnixMilli())), Target: target}
	return c.startErrand(visit.Subscribe(c.now(), c.visitConfig(), c.Fleet(), s.Append(nil)), func(err error) {
		if err == nil && number == c.subscriptions {
			c.setSubscribed(target.Endpoint != "")
		}
		done(err)
	})
}

// tickUnsubscribing ends the subscription of a member that is leaving.
func (c *Channel) tickUnsubscribing() {
	switch {
	case !c.settings.Departing || !c.subscribed() || !c.Awake():
		c.StopErrand(c.unsubscribing)
		c.unsubscribing = nil
	case c.unsubscribing == nil:
		// Keepers that refuse this member make it no pushes either.
		c.unsubscribing, c.unsubscribeBy = c.subscribe(push.Target{}, func(error) { c.setSubscribed(false) }), mono.Never
	case c.unsubscribeBy <= c.now():
		c.setSubscribed(false)
	case len(c.peers()) > 0 || c.unsubscribeBy != mono.Never:
		c.unsubscribeBy = min(c.unsubscribeBy, c.now().Add(unsubscribeWait))
		c.planUpkeep(c.unsubscribeBy.Sub(c.now()))
	}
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

func (v *visited) Subscribed() bool { return v.settings.Fleet.Subscribed }

func (v *visited) Subscribe(device wire.Key, subscription []byte, done func(fleet.Refusal)) {
	if v.pusher == nil {
		done(fleet.BadEndpoint)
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
