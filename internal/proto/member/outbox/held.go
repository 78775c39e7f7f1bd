package outbox

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/net/mesh"
)

// Each time that the wait of messages is stored, they have waited longer by as much as the present stay has added, within these
// bounds. So a short run that is killed keeps half of its part or more, and a long one writes little.
const firstHeldStep, heldStep = 125 * time.Millisecond, time.Second

// Resume takes the wait that an earlier run stored. It comes before Restore.
func (o *Outbox) Resume(held folder.Held) { o.held = held }

// resumedWait returns how long e waited in earlier runs.
func (o *Outbox) resumedWait(e *entry) time.Duration {
	if e.id == o.held.First || !e.apart && e.id.Compare(o.held.First) > 0 && e.id.Compare(o.held.Last) <= 0 {
		return o.held.For
	}
	return 0
}

// noteHeld returns the wait of the oldest messages if it is due to be stored, or nil. Only those that have already outlived
// a run count, so a node that stays up writes nothing.
func (o *Outbox) noteHeld(now mono.Time) *folder.Held {
	var first, last *entry
	for e := range o.awaiting {
		waits := e.restored && e.heldSince != 0
		if first == nil && waits {
			first = e
		} else if first != nil && (!waits || e.apart || e.heldSince.Sub(first.heldSince) > heldStep) {
			break
		}
		if waits && (last == nil || e.heldSince >= last.heldSince) {
			last = e
		}
	}
	if first == nil {
		return nil
	}
	held, stored := folder.Held{First: first.id, Last: last.id, For: now.Sub(last.heldSince)}, o.resumedWait(first)
	if stored >= patience {
		return nil
	}
	step := min(max(stored-last.heldFor, firstHeldStep), heldStep)
	if early := stored + step - held.For; early > 0 {
		o.due = min(o.due, now.Add(early))
		return nil
	}
	o.held, o.due = held, min(o.due, now.Add(step))
	return &held
}

// Thawed says that the process has been frozen since the last Tick, or for some of that time. Nobody was asked or dialled in it.
func (o *Outbox) Thawed(now mono.Time) {
	if o.messages == 0 {
		return
	}
	pause := now.Sub(o.neededAt)
	for e := range o.awaiting {
		if e.heldSince != 0 {
			e.heldSince = min(e.heldSince.Add(pause), now)
		}
	}
	o.dialledSince, o.neededSince, o.neededAt = min(o.dialledSince.Add(pause), now), min(o.neededSince.Add(pause), now), now
}

// Time spent asking in vain is counted at most every countEvery. A pause of over longestCount may have been a freeze.
const countEvery, longestCount = 250 * time.Millisecond, 2 * time.Second

// KeepersRefuse is called at each tick of a member whose keepers refuse its messages. It may meet a holder only for a moment, so the
// time for which it asks and dials in vain counts towards their wait.
func (o *Outbox) KeepersRefuse(now mono.Time, peers []*mesh.Peer) {
	if now.Sub(o.countedAt) >= countEvery {
		o.countAsking(now, peers)
	}
}

func (o *Outbox) countAsking(now mono.Time, peers []*mesh.Peer) {
	since := max(o.countedAt, o.neededSince, now.Add(-longestCount))
	if o.countedAt = now; len(peers) == 0 {
		return
	}
	asked := now.Sub(max(since, *o.linkedAt.At(peers[0])))
	for _, e := range o.chain[:o.logged] {
		if e.heldFor = min(e.heldFor+asked, patience); e.heldSince != 0 {
			e.heldSince = cmp.Or(min(e.heldSince, now.Add(-e.heldFor)), 1)
		}
	}
}

// waited returns how much of patience e has served.
func (e *entry) waited(now mono.Time) time.Duration {
	if e.heldSince == 0 {
		return min(e.heldFor, patience)
	}
	return min(now.Sub(e.heldSince), patience)
}

// EndStay precedes a sleep, in which the process may be ended. A stay may have added less than a step to the wait, so amend stores it now.
// It takes the wait of the oldest message that can be confirmed, since the neighbours may refuse earlier ones for good.
func (o *Outbox) EndStay(now mono.Time, peers []*mesh.Peer, keepersRefuse bool, amend func(change func(*folder.Settings))) {
	if keepersRefuse {
		o.countAsking(now, peers)
	}
	if o.logged == 0 {
		return
	}
	oldest := o.chain[max(0, slices.IndexFunc(o.chain[:o.logged], func(e *entry) bool { return !e.refused() }))]
	held := folder.Held{First: o.chain[0].id, For: oldest.waited(now)}
	for _, e := range o.chain[:o.logged] {
		if e.waited(now) >= held.For {
			held.Last = e.id
		}
	}
	if held.For > 0 && held != o.held {
		o.held = held
		amend(func(s *folder.Settings) { s.Held = held })
	}
}
