package rpc

import "kestrel.example/skein/internal/base/mono"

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
