package rpc

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
)

// timeToCatchUp returns how long a new phone's look takes on a line of so many bytes a second.
func (w *world) timeToCatchUp(downlink int) time.Duration {
	bob, began := w.phone(), w.now
	bob.downlink = downlink
	w.within(3000, "the look", bob.look())
	return w.now.Sub(began)
}

// slowdown returns the median, over some seeds, of a catch-up's time beside the helpers over that with none.
func slowdown(t *testing.T, downlink int, setUp func(*world) (helpers []*node)) float64 {
	var ratios []float64
	for seed := range uint64(3) {
		var took [2]time.Duration
		for i, absent := range []bool{false, true} {
			w := newWorld(t, seed)
			for _, h := range setUp(w) {
				h.dead = absent
			}
			w.run(3*time.Second, nil)
			w.loss = 0.1
			took[i] = w.timeToCatchUp(downlink)
		}
		t.Logf("%v beside helpers, and %v with none", took[0], took[1])
		ratios = append(ratios, took[0].Seconds()/took[1].Seconds())
	}
	slices.Sort(ratios)
	return ratios[len(ratios)/2]
}

// thinHelpers returns six helpers with that uplink. They and the keepers have a backlog of so many messages of 2 KB.
func (w *world) thinHelpers(uplink, count int) (helpers []*node) {
	backlog := w.keepers[0].chain(count, 1860)
	for range 6 {
		h := w.phone()
		h.spare, h.uplink, helpers = Spare{Rate: 500e3}, uplink, append(helpers, h)
	}
	give(backlog, slices.Concat(w.keepers, helpers)...)
	return helpers
}

func TestAReaderWhoseLineIsFullTakesNoHelpers(t *testing.T) {
	for seed := range uint64(3) {
		w := newWorld(t, seed)
		helpers := w.thinHelpers(60_000, 1500)
		w.run(3*time.Second, nil)
		w.loss = 0.1
		before := sentBy(helpers)
		if w.timeToCatchUp(150_000); sentBy(helpers)-before > 50_000 {
			t.Errorf("seed %d: the helpers sent %d bytes", seed, sentBy(helpers)-before)
		}
	}
}

func TestAReaderReturnsToKeepersThatAreNoLongerBusy(t *testing.T) {
	ratio := slowdown(t, 1_000_000, func(w *world) []*node {
		w.swamp(5 * time.Second)
		return w.thinHelpers(15_000, 2000)
	})
	if ratio > 2 {
		t.Errorf("helpers made the catch-up %.2f times as long", ratio)
	}
}

func TestSlicesThatDoNotFitGiveWayToASlowKeeper(t *testing.T) {
	ratio := slowdown(t, 1_000_000, func(w *world) []*node {
		helpers, _ := w.disorder(1500)
		for _, h := range helpers {
			h.uplink = 60_000
		}
		for _, k := range w.keepers {
			k.endpoint.SetBudget(500_000)
		}
		return helpers
	})
	if ratio > 2 {
		t.Errorf("helpers made the catch-up %.2f times as long", ratio)
	}
}

func TestHelpersKeepAReaderWhoseKeepersAreThin(t *testing.T) {
	for _, busyFor := range []time.Duration{0, 5 * time.Second} {
		w := newWorld(t, 1)
		w.swamp(busyFor)
		w.thinHelpers(0, 2500)
		for _, k := range w.keepers {
			k.endpoint.SetBudget(40_000)
		}
		w.run(3*time.Second, nil)
		if took := w.timeToCatchUp(250_000); took > 30*time.Second {
			t.Errorf("the catch-up took %v, and the line needs 20 s", took)
		}
	}
}

func TestHelpersThinUplinksDoNotPassForTheReadersLine(t *testing.T) {
	const uplink, count = 30_000, 1500
	w := newWorld(t, 1)
	w.thinHelpers(uplink, count)
	w.run(3*time.Second, nil)
	w.swamp(time.Hour)
	took, least := w.timeToCatchUp(1_000_000), count*2000*time.Second/(6*uplink)
	if took > 3*least {
		t.Errorf("the catch-up took %v, and the helpers' uplinks need %v", took, least)
	}
}

// stream has the holders log so many bytes a second for some time. It returns the most messages that the phone has lacked in the second half.
func (w *world) stream(holders []*node, rate int, length time.Duration, phone *node) (lacked int) {
	const every = 50 * time.Millisecond
	for began := w.now; w.now.Sub(began) < length; w.run(every, nil) {
		give(w.keepers[0].chain(1, rate/int(time.Second/every)), holders...)
		for _, h := range holders[fleet.Seats:] {
			h.client.Changed(w.now)
		}
		if w.now.Sub(began) > length/2 {
			lacked = max(lacked, len(w.keepers[0].log)-len(phone.log))
		}
	}
	return lacked
}

func TestAFollowerThatKeepsUpWithAQuickStreamTakesNoHelpers(t *testing.T) {
	w := newWorld(t, 1)
	helpers, bob := w.thinHelpers(300_000, 100), w.phone()
	w.within(20, "the look", bob.look())
	w.loss = 0.1
	w.stream(slices.Concat(w.keepers, helpers), 750_000, 6*time.Second, bob)
	if bob.client.referral != nil {
		t.Error("Bob has asked for helpers")
	}
}

func TestAReaderLeavesAHelperThatCannotKeepUpWithTheStream(t *testing.T) {
	w := newWorld(t, 1)
	helpers := w.thinHelpers(150_000, 100)
	w.run(3*time.Second, nil)
	w.swamp(time.Second)
	bob := w.phone()
	bob.look()
	w.within(30, "the last slice", bob.client.reader.Secondhand)
	if lacked := w.stream(slices.Concat(w.keepers, helpers), 400_000, 10*time.Second, bob); lacked > 20 {
		t.Errorf("Bob has lacked %d messages, which is over a second's", lacked)
	}
}
