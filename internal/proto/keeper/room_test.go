package keeper_test

import (
	"errors"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
)

func worldOfFive(t *testing.T) *world {
	w := newWorld(t)
	for range 2 {
		k := w.newKeeper()
		k.start()
		w.change(func(l *fleet.List) { l.Add(k.listed()) })
		w.run(3 * time.Second)
	}
	return w
}

func TestARefusedAttachTakesNoQuota(t *testing.T) {
	t.Parallel()
	w := worldOfFive(t)
	pass, taken, copies := w.pass(fleet.Admission{Account: "app", Channels: 5}), 0, 0
	for room := range byte(20) {
		m := w.join(room + 1)
		if err := m.attach(pass); err == nil {
			taken++
		} else if !errors.Is(err, fleet.TooManyChannels) {
			t.Fatal(err)
		}
		w.run(time.Second)
		m.phone.Node = nil
	}
	for _, k := range w.keepers {
		if copies += len(k.Channels()); len(k.Channels()) > 5 {
			t.Errorf("a keeper has %d channels", len(k.Channels()))
		}
	}
	if taken < 5 || copies != fleet.Seats*taken {
		t.Errorf("%d attaches have left %d copies", taken, copies)
	}
}

func TestAnAttachUnderAQuotaNeedsOnlyTwoKeepers(t *testing.T) {
	t.Parallel()
	w := worldOfFive(t)
	w.keepers[0].Node = nil
	for room := range byte(5) {
		must(0, w.join(room+1).attach(w.pass(fleet.Admission{Account: "app", Channels: 5})))
	}
}

func TestAnAttachUnderAQuotaDoesNotWaitForAKeeperThatHasLongBeenDead(t *testing.T) {
	t.Parallel()
	w := worldOfFive(t)
	w.keepers[0].Node = nil
	w.run(8 * time.Second)
	for room := range byte(5) {
		m, began := w.join(room+1), w.now
		if must(0, m.attach(w.pass(fleet.Admission{Account: "app", Channels: 5}))); w.now.Sub(began) > time.Second {
			t.Errorf("attach %d took %v", room, w.now.Sub(began))
		}
	}
}
