package plan

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
)

// Send is a message that an app wants sent now.
type Send struct {
	Channel int
	Seq     Seq
	// Due is when it should have been sent. Its wait counts from then, however late the driver is.
	Due     mono.Time
	Payload []byte
}

// App decides what one phone sends and when, and recognises what it gets.
type App struct {
	seed int64
	end  mono.Time
	// slots are in order of time. Those before next are sent, waiting or forgotten.
	slots   []Slot
	next    int
	waiting []Slot // replies for which nothing has arrived yet
	ready   []Send
}

// NewApp returns an app with nothing to send. From end on, it sends no replies.
func NewApp(seed int64, end mono.Time) *App { return &App{seed: seed, end: end} }

// Add gives the app slots that are no earlier than those it has.
func (a *App) Add(slots ...Slot) { a.slots = append(a.slots, slots...) }

// Next returns when Due should be called.
func (a *App) Next() mono.Time {
	switch {
	case len(a.ready) > 0:
		return a.ready[0].Due
	case a.next < len(a.slots):
		return a.slots[a.next].At
	default:
		return mono.Never
	}
}

// Due returns the next message to send, if one is due.
func (a *App) Due(now mono.Time) (Send, bool) {
	a.advance(now)
	if len(a.ready) == 0 {
		return Send{}, false
	}
	send := a.ready[0]
	a.ready = slices.Delete(a.ready, 0, 1)
	return send, true
}

// Got takes a payload that the app has read, and returns its Seq or Corrupt. A reply may be due after it.
func (a *App) Got(now mono.Time, channel int, data []byte) Seq {
	seq := Identify(a.seed, channel, data)
	a.advance(now)
	if len(a.waiting) == 0 || seq == Corrupt || now >= a.end {
		return seq
	}
	i := slices.IndexFunc(a.waiting, func(s Slot) bool { return int(s.Channel) == channel && seq+1 >= s.Seq })
	if i >= 0 && !a.wrote(channel, seq) {
		a.prepare(a.waiting[i], now, seq)
		a.waiting = slices.Delete(a.waiting, i, i+1)
	}
	return seq
}

// Restart forgets what the app had meant to send before its process started again. It returns the slots that it never began.
func (a *App) Restart(at mono.Time) (missed []Slot) {
	first := a.next
	for a.next < len(a.slots) && a.slots[a.next].At < at {
		a.next++
	}
	a.waiting, a.ready = nil, nil
	return a.slots[first:a.next]
}

func (a *App) advance(now mono.Time) {
	for ; a.next < len(a.slots) && a.slots[a.next].At <= now; a.next++ {
		if slot := a.slots[a.next]; slot.Reply {
			a.waiting = append(a.waiting, slot)
		} else {
			a.prepare(slot, slot.At, noParent)
		}
	}
}

func (a *App) prepare(slot Slot, due mono.Time, parent Seq) {
	channel := int(slot.Channel)
	a.ready = append(a.ready, Send{channel, slot.Seq, due, payload(a.seed, channel, slot.Seq, parent, int(slot.Size))})
}

func (a *App) wrote(channel int, seq Seq) bool {
	for _, slot := range slices.Backward(a.slots[:a.next]) {
		if int(slot.Channel) == channel && slot.Seq <= seq {
			return slot.Seq == seq
		}
	}
	return false
}
