package visit

import "kestrel.example/skein/internal/base/mono"

// endBlindWatches answers the watches with no view while the keeper is cut off, since a visitor takes silence for no news.
// Each is held for a while first, or a visitor that chose this keeper again would look without a pause.
func (d *Desk) endBlindWatches(now mono.Time) {
	for len(d.watches) > 0 && d.watches[0].until.Sub(now) <= watchLife-watchCheck && !d.shelf.HearsSibling() {
		d.watches[0].Answer(standing{list: d.keeper.List().Number}.append(nil))
		d.watches[0], d.watches = waiter{}, d.watches[1:]
	}
	if len(d.watches) > 0 {
		d.due = min(d.due, now.Add(watchCheck))
	}
}
