package chat

import (
	"fmt"
	"slices"
	"sync"

	"kestrel.example/skein"
)

// maxOwn is how many of the user's latest lines are watched: twice what an outbox holds.
const maxOwn = 20_000

// ownLine is a message of the user's in an owned channel.
type ownLine struct {
	id skein.ID
	// owed is true if this chat was to deliver it, and void if the user has been told that it is.
	owed, void bool
}

// ownLines are watched, so that the user hears of each that turns void.
type ownLines struct {
	sync.Mutex
	byID  map[skein.ID]*ownLine
	order []*ownLine
	// lost counts the owed ones that are void.
	lost int
}

// watch looks at a line now, and again at each review.
func (r *Room) watch(id skein.ID, owed bool) {
	own := &r.own
	own.Lock()
	defer own.Unlock()
	if own.byID == nil {
		return // in an open channel nothing turns void
	}
	line := own.byID[id]
	if line == nil {
		if len(own.order) == maxOwn {
			delete(own.byID, own.order[0].id)
			own.order = own.order[1:]
		}
		line = &ownLine{id: id}
		own.byID[id], own.order = line, append(own.order, line)
	}
	if owed && !line.owed && line.void {
		own.lost++
	}
	line.owed = line.owed || owed
	r.judge(line)
}

// watchOutbox starts the watch, with what earlier chats have left unconfirmed.
func (r *Room) watchOutbox() {
	if r.Channel.Status().Owner == (skein.Key{}) {
		return
	}
	r.own.byID = map[skein.ID]*ownLine{}
	for m := range outbox(r.Channel) {
		r.watch(m.ID, true)
	}
}

func (r *Room) judge(line *ownLine) {
	m, err := r.Channel.Message(line.id)
	if err != nil || m.Void == line.void {
		return
	}
	change := -1
	if line.void = m.Void; m.Void {
		change = 1
		m.Void, m.Payload = false, m.VoidText
		r.Note("a mute or ban has made your line void, so nobody sees it; send it again once you may write: %s", Printable(*postOf(m).Text))
	}
	if line.owed {
		r.own.lost += change
	}
}

// review follows a change.
func (r *Room) review(change *skein.Change) {
	r.own.Lock()
	defer r.own.Unlock()
	if slices.Contains(change.Keys, r.Self) {
		for _, line := range r.own.order {
			r.judge(line)
		}
	}
}

// checkOwed fails if a line that this chat was to deliver is void. Its change may be still unread. Nothing else may run.
func (r *Room) checkOwed() error {
	for _, line := range r.own.order {
		if line.owed {
			r.judge(line)
		}
	}
	if r.own.lost > 0 {
		return fmt.Errorf("%d of the lines are void", r.own.lost)
	}
	return nil
}
