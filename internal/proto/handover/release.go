package handover

import (
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/throttle"
)

const (
	// handWeight is how many times its size a message that is handed over counts against throttle.Limit,
	// for its copies. That leaves an author about 450 short messages a second; the rest wait here.
	handWeight = 4
	// The window is how many messages may be with the crew at once. It halves when one is overdue, and each
	// that comes back widens it by windowGain, or a quarter of that while the channel lags.
	// So a channel that is late is offered less.
	minWindow, firstWindow, maxWindow = 4, 32, 256
	windowGain                        = 1
	// recheck is how often an outbox that is held back tries again.
	recheck = 100 * time.Millisecond
	// logWait is how long a message that is published, or back in a parked bundle, gets to reach the log.
	logWait = 3 * time.Second
	// parkedWaits is how many more such waits the latter gets while this member lags. The gap is then its
	// own, and the others have the message.
	parkedWaits = 100
)

// release sends saved messages for the first time, as far as the pace and the window allow.
func (o *Queue) release() {
	now, handed := o.links.Now, o.handed()
	for ; o.released < len(o.entries); o.released++ {
		e := &o.entries[o.released]
		switch {
		case o.host.Durable(e.bundle.ID):
		case o.host.HoldsBack() || o.host.Adrift():
			o.due = min(o.due, now.Add(recheck))
			return
		case o.pace.Left(now, throttle.Limit) <= 0:
			o.due = min(o.due, o.pace.Refilled(now, throttle.Limit))
			return
		case float64(handed) >= o.window || !o.send(o.released):
			o.due = min(o.due, now.Add(recheck/2))
			return
		case !e.out:
			handed++
		}
	}
}

// widen follows a message that has come back. A window that is not used has proved nothing.
func (o *Queue) widen() {
	if o.window >= max(firstWindow, float64(2*o.released)) {
		return
	}
	gain := float64(windowGain)
	if o.host.Lags() {
		gain /= 4
	}
	o.window = min(maxWindow, o.window+gain)
}

// handed counts the messages that are with the crew.
func (o *Queue) handed() (count int) {
	for _, e := range o.entries[:o.released] {
		if !e.out && !o.host.Durable(e.bundle.ID) {
			count++
		}
	}
	return count
}

// republish sends again the released messages that are overdue. If the crew had one, the window narrows,
// and all that it has room for follow at once: they have waited for that one, and the crew may have let them go.
func (o *Queue) republish() {
	now := o.links.Now
	overdue, fellBack, room := false, false, 0
	for i := range o.released {
		e := &o.entries[i]
		switch {
		case e.due > now && (e.out || !fellBack && !overdue) || o.host.Durable(e.bundle.ID):
		case !e.out && o.host.Adrift():
			e.due, e.handedAt = now.Add(recheck), now
		case e.waits > 0 && o.host.Lags():
			e.due, e.waits = now.Add(logWait), e.waits-1
		default:
			handed := !e.out
			if handed && !overdue {
				o.window = max(minWindow, min(o.window, float64(o.handed())/2))
				overdue, room = true, 2*int(o.window)+1
			}
			if handed && !fellBack && len(o.handing) >= room {
				e.due = now.Add(5 * recheck)
			} else if !o.send(i) {
				e.due = now.Add(2 * recheck)
			}
			fellBack = handed && e.out // the next has waited for this one
		}
		if e.due > now {
			o.due = min(o.due, e.due)
		}
	}
}

// send marks an entry to be handed over, or else publishes it. It reports whether it could do either.
func (o *Queue) send(at int) bool {
	e, now := &o.entries[at], o.links.Now
	hand := !e.out && o.host.Carriable(e.bundle, e.handedAt)
	if !hand {
		behind := at > 0 && !o.entries[at-1].out && !o.host.Durable(o.entries[at-1].bundle.ID)
		waits, crewed := o.host.Rations(e.bundle, behind)
		if hand = waits && crewed && !e.out; waits && !hand {
			return false
		}
	}
	if hand {
		o.pace.Spend(now, throttle.Limit, handWeight*len(e.bundle.Raw))
		o.handing = append(o.handing, at)
		return true
	}
	if e.handedAt != mono.Never {
		o.links.Counters.Fallbacks++
	}
	o.pace.Spend(now, throttle.Limit, len(e.bundle.Raw))
	e.due, e.handedAt, e.out = now.Add(logWait), mono.Never, true
	o.due = min(o.due, e.due)
	o.host.Publish(e.bundle)
	return true
}

func (o *Queue) handOver() {
	if len(o.handing) == 0 {
		return
	}
	messages := make([]*wire.Bundle, len(o.handing))
	for i, at := range o.handing {
		messages[i] = o.entries[at].bundle
	}
	since := o.links.Now
	for _, e := range o.entries[:o.released] {
		since = min(since, e.handedAt)
	}
	due := o.links.Now.Add(o.host.Hand(messages, o.links.Now.Sub(since)))
	for _, at := range o.handing {
		e := &o.entries[at]
		e.due, e.handedAt = due, min(e.handedAt, o.links.Now)
	}
	o.links.Counters.Handed += uint64(len(messages))
	o.due, o.handing = min(o.due, due), o.handing[:0]
}

// Returned notes which of this member's messages a carried bundle holds. They need no more handing over,
// even if the bundle is parked.
func (o *Queue) Returned(b *wire.Bundle) {
	for i := 0; i < len(b.Messages) && o.released > 0; i++ {
		if m := &b.Messages[i]; m.Author == o.self {
			if at, found := o.search(m.ID); found {
				e := &o.entries[at]
				o.widen()
				e.due, e.handedAt, e.out, e.waits = o.links.Now.Add(logWait), mono.Never, true, parkedWaits
			}
		}
	}
}
