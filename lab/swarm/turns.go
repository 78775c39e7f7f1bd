package swarm

import (
	"errors"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm/record"
)

// This file is a supervisor's part in a sleeper. Its process may be ended while it sleeps, so the supervisor keeps its
// time, and nudges its app. sleeper.go has the app's part.

// nudge tells a sleeper's app what is due.
type nudge struct {
	At   mono.Time
	Turn plan.Turn
	// Sends is true if it is no turn, but a send in Channel, or if Pushed a push for it.
	Sends, Pushed bool
	Channel       int
}

// turns is what a supervisor knows of a sleeper. Its Sleeper is nil for any other node.
type turns struct {
	*plan.Sleeper
	// sent counts the slots that have woken it.
	sent int
	// endAt is when its process is to be ended, or zero. cold is true from then until it wakes.
	endAt       mono.Time
	cold, risen bool
}

// dealTurns does all that is due, and returns when more is. A frozen phone does it when it thaws.
func (w *warden) dealTurns(now mono.Time, history *plan.History) (next mono.Time, err error) {
	z := &w.turns
	if z.Sleeper == nil || history.Under(w.node, scenario.Pause, now) {
		return mono.Never, nil
	}
	for slots := w.slotsOf(w.node); err == nil; {
		n := nudge{At: z.Next()}
		if z.sent < len(slots) && slots[z.sent].At <= n.At {
			n = nudge{At: slots[z.sent].At, Sends: true, Channel: int(slots[z.sent].Channel)}
		} else if n.At == mono.Never && !z.risen { // a send may have woken only one channel
			n = nudge{At: w.Scenario.End(), Turn: plan.Rise}
		}
		switch {
		case z.endAt != 0 && z.endAt <= min(now, n.At):
			ended := record.Event{Kind: record.EndedAsleep, Then: z.endAt.Add(-plan.SleepLag)}
			z.endAt, z.cold = 0, w.life != nil
			err = errors.Join(w.stop(), w.write(ended))
			continue
		case n.At > now && z.endAt != 0:
			return min(n.At, z.endAt), nil
		case n.At > now:
			return n.At, nil
		case n.Sends:
			z.sent++
			z.Rouse(n.At)
		case z.Next() != mono.Never:
			n.Turn = z.Turn(n.At)
		}
		err = w.dealTurn(n, history)
	}
	return mono.Never, err
}

func (w *warden) dealTurn(n nudge, history *plan.History) (err error) {
	z := &w.turns
	z.endAt, z.risen = 0, z.risen || !n.Sends && n.Turn == plan.Rise
	switch {
	case history.Down(w.node, n.At) && !z.risen:
		z.Stop()
	case z.cold:
		w.startAt = n.At
		err, z.cold = w.start(), false
	case !n.Sends && n.Turn == plan.SleepCold:
		z.endAt = n.At.Add(plan.SleepLag)
	}
	if w.life != nil {
		w.life.nudge(n)
	}
	return err
}

// stopSleeper follows a fault that has ended the process. The phone comes back asleep.
func (w *warden) stopSleeper() error {
	z := &w.turns
	if z.Sleeper == nil {
		return nil
	}
	z.Stop()
	z.endAt, z.cold = 0, false
	return w.write(record.Event{Kind: record.Slept})
}
