package rpc

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// passedOver has four helpers and the keepers log a history of 20 MB, in which a branch comes before the last 50 messages, and then
// some news. It returns a phone that has only the history. So its position lies after the branch, and the news has a gap.
func (w *world) passedOver(branch func(history []*wire.Bundle) []*wire.Bundle) (phone *node, helpers []*node) {
	history := w.keepers[0].chain(400, 50_000)
	for range 4 {
		h := w.phone()
		h.spare, helpers = Spare{Rate: 900e3}, append(helpers, h)
	}
	holders := slices.Concat(w.keepers, helpers)
	give(slices.Concat(history[:350], branch(history), history[350:]), holders...)
	give(w.keepers[0].chain(100, 2000), holders...)
	w.run(time.Second, nil)
	phone = w.phone()
	give(history, phone)
	return phone, helpers
}

// withOldCite returns one message. To find that a reader has the first of its cites, a holder must walk through all of the history.
func withOldCite(history []*wire.Bundle) []*wire.Bundle {
	return []*wire.Bundle{wire.NewSolo(channel, privateKey(99), wire.Nonce{}, []wire.ID{history[0].ID, history[349].ID}, nil)}
}

// Each holder in turn lost the slice for its silence, and the next began the walk anew.
func TestAGapIsFilledThoughItsWalkWouldOutlastTheReadersPatience(t *testing.T) {
	w := newWorld(t, 1)
	bob, _ := w.passedOver(withOldCite)
	w.swamp(5 * time.Second)
	w.within(30, "the look", bob.look())
}

// Its walk takes 3 s, and cannot be cut short.
func TestALongBranchIsWaitedForAndComesAboutOnce(t *testing.T) {
	w := newWorld(t, 1)
	const count, size = 300, 50_000
	bob, helpers := w.passedOver(func([]*wire.Bundle) []*wire.Bundle { return w.sleeper(nil).chain(count, size) })
	w.swamp(5 * time.Second)
	w.within(400, "the look", bob.look())
	if sent := sentBy(slices.Concat(w.keepers, helpers)); sent > 1.25*count*size {
		t.Errorf("Bob was sent %d bytes", sent)
	}
}
