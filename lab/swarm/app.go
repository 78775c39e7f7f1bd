package swarm

import (
	"context"
	"fmt"
	"sync"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm/record"
)

// stallCheck is how often a stalled app looks whether it may read again.
const stallCheck = 10 * time.Millisecond

// app stands in for a phone's user: it sends what the plan says, reads everything, and records both.
type app struct {
	*world
	ledger *record.Ledger // as it was at the start
	log    *record.Log
	alarm  *time.Timer // rings when a message may be due
	// called holds the sends that an earlier process has made, though they were due after this one's start. A supervisor
	// that is late starts a process after its time.
	called map[message]bool
	// joining holds the channels for which the record had no Joined at the start.
	joining map[int]bool
	sleeper

	mu     sync.Mutex
	script *plan.App
	next   mono.Time // what the alarm is set for
	// positions holds, by channel, how far it has read.
	positions map[int]record.Position
	failed    chan error
	// node is nil until it runs. GotAt is when it last got a message.
	node  Node
	gotAt mono.Time
}

func newApp(w *world) (*app, error) {
	called, joining := map[message]bool{}, map[int]bool{}
	for _, c := range w.Channels {
		joining[c.Index] = true
	}
	ledger, err := record.Load(w.Record, func(e record.Event) {
		if e.Kind == record.Sending && e.Then >= w.Started {
			called[message{e.Channel, e.Seq}] = true
		} else if e.Kind == record.Joined {
			delete(joining, int(e.Channel))
		}
	})
	if err != nil {
		return nil, err
	}
	log, err := record.Append(w.Record, ledger.Events)
	a := &app{
		sleeper: sleeper{nudges: make(chan nudge, maxNudges)}, positions: map[int]record.Position{},
		world: w, ledger: ledger, log: log, called: called, joining: joining, alarm: time.NewTimer(0),
		script: plan.NewApp(w.Seed, w.End), failed: make(chan error, 1),
	}
	for _, c := range w.Channels {
		position, known := ledger.Positions[int32(c.Index)]
		if !known && !ledger.Wiped {
			position = c.Start
		}
		a.positions[c.Index] = position
	}
	if w.Asleep {
		a.mutedFrom.Store(int64(w.now()))
	}
	return a, err
}

func (a *app) add(slots []plan.Slot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, slot := range slots {
		if slot.At >= a.Started {
			a.script.Add(slot)
		}
	}
	a.arm()
}

func (a *app) arm() {
	if next := a.script.Next(); next != a.next {
		a.next = next
		a.alarm.Reset(next.Sub(max(0, a.now())))
	}
}

func (a *app) fail(err error) {
	select {
	case a.failed <- err:
	default:
	}
}

// write stamps and records an event, and reports whether it could. The caller holds the lock, so that times ascend.
func (a *app) write(e record.Event) bool {
	e.At = a.now()
	err := a.log.Add(e)
	if err != nil {
		a.fail(fmt.Errorf("writing the app's record: %w", err))
	}
	return err == nil
}

func (a *app) record(e record.Event) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.write(e)
}

func (a *app) note(kind record.Kind, channel int, id wire.ID) {
	// A node that starts says again what the app has on record, and a later time would excuse more.
	if _, began := a.ledger.Began[int32(channel)]; kind == record.Began && began || kind == record.Gap && a.ledger.Gaps[id] {
		return
	}
	a.record(record.Event{Kind: kind, Channel: int32(channel), ID: id})
}

func (a *app) stored(channel int, payload []byte) plan.Seq {
	seq := plan.Identify(a.Seed, channel, payload)
	a.record(record.Event{Kind: record.Stored, Channel: int32(channel), Seq: seq})
	return seq
}

func (a *app) keeps(channel int, start record.Position) {
	a.record(record.Event{Kind: record.Keeps, Channel: int32(channel), Position: start})
}

// run drives node until the app fails or ctx ends.
func (a *app) run(ctx context.Context, node Node) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a.mu.Lock()
	a.node = node
	a.mu.Unlock()
	if a.Sleeps {
		if err := a.followNudges(ctx, node); err != nil {
			return err
		}
	}
	for id, channel := range a.ledger.Unconfirmed {
		if node.Confirmed(int(channel), id) {
			a.note(record.Confirmed, int(channel), id)
		}
	}
	for _, c := range a.Channels {
		go a.read(ctx, node, c)
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-a.failed:
			return err
		case <-a.alarm.C:
			a.gate.pass()
			a.sendDue(ctx, node)
		}
	}
}

func (a *app) sendDue(ctx context.Context, node Node) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for {
		send, due := a.script.Due(a.now())
		if !due {
			a.next = mono.LongAgo
			a.arm()
			return
		}
		if !a.called[message{int32(send.Channel), send.Seq}] {
			go a.send(ctx, node, send)
		}
	}
}

func (a *app) send(ctx context.Context, node Node, send plan.Send) {
	e := record.Event{Kind: record.Sending, Channel: int32(send.Channel), Seq: send.Seq, Then: send.Due}
	if !a.record(e) { // a kill closes the record before it unplugs the disk
		return
	}
	id, err := node.Send(ctx, send)
	if e.Kind, e.ID = record.Saved, id; err != nil {
		e.Kind = record.Refused
	}
	a.record(e)
}

// read follows one channel from where the app had got to.
func (a *app) read(ctx context.Context, node Node, c Channel) {
	a.mu.Lock()
	position := a.positions[c.Index]
	a.mu.Unlock()
	err := node.Follow(ctx, c.Index, position, func(d Delivery) {
		a.gate.pass()
		if a.under(scenario.SlowApp) {
			a.stall(ctx, node, c.Index, position)
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		if (c.RetainBytes > 0 || c.RetainAge > 0) && d.Position.Index > position.Index+1 {
			a.write(record.Event{Kind: record.Trimmed, Channel: int32(c.Index), Seq: plan.Seq(d.Position.Index - position.Index - 1)})
		}
		position, a.positions[c.Index], a.gotAt = d.Position, d.Position, a.now()
		a.overhead.Add(-int64(d.Size))
		seq := a.script.Got(a.now(), c.Index, d.Payload)
		a.write(record.Event{Kind: record.Got, Channel: int32(c.Index), Seq: seq, Size: int32(d.Size), ID: d.ID, Position: d.Position, Late: d.Late, Repeat: d.Repeat})
		a.arm()
	})
	if ctx.Err() == nil {
		a.fail(fmt.Errorf("reading channel %d after entry %d: %w", c.Index, position.Index, err))
	}
}

// stall waits out a slow-app fault. Meanwhile a second reader notes what reaches the phone's log,
// because the judge needs to know who held a message when it was confirmed.
func (a *app) stall(ctx context.Context, node Node, channel int, position record.Position) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = node.Follow(ctx, channel, position, func(d Delivery) { // the app's own reader meets the same errors
			a.stored(channel, d.Payload)
		})
	}()
	for a.under(scenario.SlowApp) && ctx.Err() == nil {
		time.Sleep(stallCheck)
	}
}
