package chat

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"kestrel.example/skein"
)

// The log and the outbox say which of the user's lines are void, whatever part of them a chat shows. The folder only notes
// which of those the user has been told of.

// maxOwed is how many of its latest lines a chat answers for, beside those found void: twice what an outbox holds.
const maxOwed = 20_000

// telling is what one chat leaves for the next.
type telling struct {
	// Through is how far the log has been searched.
	Through skein.Position `json:"through"`
	// Told holds the void lines that a note has named.
	Told map[skein.ID]bool `json:"told"`
}

// ownLines follows the user's lines in an owned channel. In an open one Told is nil.
type ownLines struct {
	sync.Mutex
	telling
	// owed holds the lines that this chat is to deliver, and lost counts the void ones that have made room there.
	owed []skein.ID
	lost int
}

func (r *Room) tellingFile() string { return filepath.Join(r.Dir, fmt.Sprint("told-", r.Channel.ID())) }

// takeOver starts from what earlier chats have left: the lines that they did not deliver, and those that they found void.
func (r *Room) takeOver() {
	if r.Channel.Status().Owner == (skein.Key{}) {
		return
	}
	if text, err := os.ReadFile(r.tellingFile()); r.Dir == "" || err != nil || json.Unmarshal(text, &r.own.telling) != nil || r.own.Told == nil {
		r.own.telling = telling{Told: map[skein.ID]bool{}}
	}
	for m := range outbox(r.Channel) {
		if !m.Void || !r.own.Told[m.ID] {
			r.owe(m.ID)
		}
	}
	r.review()
}

func (r *Room) owe(id skein.ID) {
	own := &r.own
	own.Lock()
	defer own.Unlock()
	if own.Told == nil {
		return
	}
	if len(own.owed) == maxOwed {
		if r.isVoid(own.owed[0]) {
			own.lost++
		}
		own.owed = own.owed[1:]
	}
	own.owed = append(own.owed, id)
}

func (r *Room) isVoid(id skein.ID) bool {
	state := r.Channel.State(id)
	return state == skein.Void || state == skein.Unknown && r.own.Told[id]
}

// review tells the user of each void line that no note has named.
func (r *Room) review() {
	own := &r.own
	own.Lock()
	defer own.Unlock()
	if own.Told == nil {
		return
	}
	void, through, err := r.voidAfter(own.Through, false)
	if err != nil {
		if void, through, err = r.voidAfter(r.Channel.Start(), true); err == nil {
			maps.DeleteFunc(own.Told, func(id skein.ID, _ bool) bool {
				return r.Channel.State(id) != skein.Void && !slices.Contains(own.owed, id)
			})
		}
	}
	if err == nil { // or else the next review tries again
		own.Through = through
	}
	for m := range outbox(r.Channel) {
		if m.Void {
			void = append(void, m.ID)
		}
	}
	for _, id := range void {
		if own.Told[id] {
			continue
		}
		if m, err := r.Channel.Message(id); err == nil && m.Void {
			own.Told[id], m.Void, m.Payload = true, false, m.VoidText
			r.Note("a mute or ban has made your line void, so nobody sees it; send it again once you may write: %s", Printable(*postOf(m).Text))
		}
	}
}

var errRejudged = errors.New("a change concerns earlier lines")

// voidAfter returns the user's void lines that follow a position, and the last position that it read. Unless that is the
// whole log, a change that concerns the user ends it with errRejudged.
func (r *Room) voidAfter(after skein.Position, whole bool) (void []skein.ID, _ skein.Position, _ error) {
	for end := r.Channel.End(); after.Index <= end.Index; {
		page, err := r.Channel.After(after, restPage)
		if len(page) == 0 {
			return void, after, err
		}
		for _, m := range page {
			switch after = m.Position; {
			case !r.mayVoid(m):
			case m.Change == nil:
				void = append(void, m.ID)
			case !whole:
				return nil, after, errRejudged
			}
		}
	}
	_, err := r.Channel.After(after, 1) // a restored log may end before the position
	return void, after, err
}

// mayVoid reports whether an entry is a void line of the user's, or a change that may have made some so.
func (r *Room) mayVoid(m skein.Message) bool {
	return m.Void && !m.Repeat && m.Author == r.Self || m.Change != nil && slices.Contains(m.Change.Keys, r.Self)
}

// handOver is the last review, and fails if a line that this chat was to deliver is void. Nothing else may run.
func (r *Room) handOver() error {
	for _, id := range r.own.owed {
		if r.isVoid(id) {
			r.own.lost++
		}
	}
	if r.review(); r.own.Told != nil && r.Dir != "" {
		text, _ := json.Marshal(r.own.telling)         // IDs and positions always encode
		_ = os.WriteFile(r.tellingFile(), text, 0o600) // without it, the next chat repeats the notes
	}
	if r.own.lost > 0 {
		return fmt.Errorf("%d of the lines are void", r.own.lost)
	}
	return nil
}
