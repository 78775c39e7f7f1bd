package rpc

import (
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/mono"
)

const (
	// A client whose watches keep ending with no view waits for firstBlindPause before it looks again, and then for twice as long
	// each time, up to longestBlindPause. It adds up to half of that, so that a crowd spreads out.
	firstBlindPause, longestBlindPause = 2 * time.Second, 8 * time.Second
	// The pauses begin anew once a watch has lasted for about soundWatch.
	soundWatch = 5 * time.Second
)

// lookingAgain is a client's state of that.
type lookingAgain struct {
	// blindEnds counts the watches that have so ended in a row. One that ends before rowUntil adds to them.
	blindEnds int
	rowUntil  mono.Time
	// Until lookAgainAt, unless that is 0, the client follows and has no watch. So it is not Assured.
	lookAgainAt mono.Time
}

// lookAgain follows a watch that has ended with no view. After the first, the client looks at once, and watches another keeper. If that
// hears no sibling either, the fleet may be overloaded, and a look from each phone every second would add to that.
func (v *Client) lookAgain(now mono.Time) {
	if now >= v.rowUntil {
		v.blindEnds = 0
	}
	if v.blindEnds++; v.blindEnds == 1 {
		v.rowUntil = now.Add(soundWatch)
		v.LostTouch(now)
		return
	}
	pause := backoff.Doubled(firstBlindPause, v.blindEnds-2, longestBlindPause)
	v.lookAgainAt = now.Add(pause + pause*time.Duration(v.Self[3])/512)
	v.rowUntil = v.lookAgainAt.Add(soundWatch)
}

// endBlindWatches answers the watches with no view while the keeper is cut off from its siblings, or fails to copy from them.
// A client takes silence for no news, and that needs the word of two seats.
// Each is held for a while first, or a client that chose this keeper again would look without a pause.
// All end at once, however many there are: their phones say that they are synced until they are told.
func (d *Handler) endBlindWatches(now mono.Time) {
	for len(d.watches) > 0 && d.watches[0].until.Sub(now) <= watchLife-watchCheck && !d.backend.KeepsUp() {
		d.watches[0].Answer(standing{list: d.keeper.List().Number}.append(nil))
		d.watches[0], d.watches = waiter{}, d.watches[1:]
	}
	if len(d.watches) > 0 {
		d.due = min(d.due, now.Add(watchCheck))
	}
}
