package engine

import (
	"errors"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/policy"
	"kestrel.example/skein/internal/proto/push"
	"kestrel.example/skein/internal/proto/visit"
	"kestrel.example/skein/internal/store"
)

// ErrNoFleet means that a call needs keepers, and the member knows of none.
var ErrNoFleet = errors.New("the channel has no fleet")

// newestLooked is how many of the last entries are looked at for one to push.
const newestLooked = 32

// pushing is a keeper's part in a channel's pushes.
type pushing struct {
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
	if wants := target.Endpoint != ""; wants != c.settings.Fleet.Subscribed {
		c.amend(func(s *Settings) { s.Fleet.Subscribed = wants })
	}
	s := push.Subscription{Device: c.node.Key(), Serial: uint64(max(0, c.node.config.Wall().UnixMilli())), Target: target}
	return c.runErrand(now, visit.Subscribe(now, c.visitConfig(), c.Fleet(), s.Append(nil)), done)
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
		if index := e.Position.Index; index > after && index <= upTo && !e.Repeat && !e.Message.Erased() && (*Channel)(p).Judge(policy.HeaderOf(e.Message)) == (Verdict{}) {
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
	n.enqueue(n.now, func() *task {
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
		return &task{run: run, finish: func(err error) {
			p.filed = file.Size
			done(n.now, err)
		}}
	})
}
