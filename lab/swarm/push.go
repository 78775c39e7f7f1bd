package swarm

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/swarm/record"
)

// The lab is the push service. A keeper's app records each push with its time of arrival, and the supervisor nudges the phone then.

// pushCheck is how often the supervisor reads the keepers' records.
const pushCheck = 10 * time.Millisecond

func (a *app) pushed(channel, phone int, seq plan.Seq) {
	delay := a.Sleep.PushDelay.Low + rand.N(a.Sleep.PushDelay.High-a.Sleep.PushDelay.Low+1) //nolint:gosec // real runs do not repeat
	lost := rand.Float64() < a.Sleep.PushLoss                                               //nolint:gosec // likewise
	a.record(record.Event{Kind: record.Pushed, Channel: int32(channel), Seq: seq, Phone: int32(phone), Then: a.now().Add(delay), Lost: lost})
}

// carryPushes runs until ctx ends.
func (s *swarm) carryPushes(ctx context.Context) (err error) {
	read := make([]int64, s.Scenario.Keepers)
	for err == nil && s.sleep(ctx, s.now().Add(pushCheck)) {
		for i := 0; i < len(read) && err == nil; i++ {
			read[i], err = record.Read(recordPath(s.Records, s.plan.Phones+i), read[i], func(e record.Event) {
				if e.Kind == record.Pushed && !e.Lost {
					go s.deliver(ctx, e)
				}
			})
		}
	}
	return err
}

func (s *swarm) deliver(ctx context.Context, e record.Event) {
	if s.sleep(ctx, e.Then) {
		select {
		case s.wardens[int(e.Phone)].pushes <- nudge{At: e.Then, Sends: true, Pushed: true, Channel: int(e.Channel)}:
		case <-ctx.Done():
		}
	}
}

func (w *warden) dealPush(n nudge, history *plan.History) error {
	if !history.Running(w.node, n.At) || w.turns.risen {
		return nil
	}
	w.turns.Rouse(n.At)
	return w.dealTurn(n, history)
}

// takePush syncs the pushed channel, unless that was awake. It follows the waking of that channel.
func (a *app) takePush(ctx context.Context, node SleepyNode, n nudge) {
	if n.Pushed && !slices.Contains(a.woken, n.Channel) {
		a.record(record.Event{Kind: record.PushWoke})
		go a.lookAt(ctx, node, n.Channel, n.At)
	}
	a.woken = append(a.woken, n.Channel)
}
