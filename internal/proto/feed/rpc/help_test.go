package rpc

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

const backlogBytes = 2_000_000

// rush returns helpers that have just got a backlog, from keepers that then have nothing left to send for so long.
func (w *world) rush(count int, busyFor time.Duration) (helpers []*node) {
	backlog := w.keepers[0].chain(backlogBytes/2000, 1860)
	give(backlog, w.keepers...)
	for range count {
		h := w.phone()
		h.spare = Spare{Rate: 500e3}
		give(backlog, h)
		helpers = append(helpers, h)
	}
	w.run(time.Second, nil)
	w.swamp(busyFor)
	return helpers
}

func (w *world) swamp(busyFor time.Duration) {
	for _, k := range w.keepers {
		k.allowance.swampedUntil = w.now.Add(busyFor)
	}
}

func TestABacklogComesFromHelpersOnceAndWithinTheirRate(t *testing.T) {
	w := newWorld(t, 1)
	helpers, began := w.rush(12, time.Minute), w.now
	w.within(25, "the look", w.phone().look())
	total := 0
	for _, h := range helpers {
		if total += h.bytes; float64(h.bytes) > h.spare.Rate*w.now.Sub(began).Seconds() {
			t.Errorf("a helper sent %d bytes in %v", h.bytes, w.now.Sub(began))
		}
	}
	if total < backlogBytes*0.95 || total > backlogBytes*1.2 {
		t.Errorf("the helpers sent %d bytes", total)
	}
}

func TestHelpersServeAClientWhoseKeepersNameEverNewerHeads(t *testing.T) {
	w := newWorld(t, 1)
	holders, phone := append(w.rush(12, time.Minute), w.keepers...), w.phone()
	ended := phone.look()
	for range 60 {
		give(w.keepers[0].chain(10, 1860), holders...)
		ended = phone.look()
		w.run(trip/2, nil)
	}
	w.within(20, "the last look", ended)
}

func TestHelpersThatFailCostOnlyTime(t *testing.T) {
	for name, fault := range map[string]func(*node){
		"dies":           func(h *node) { h.dead = true },
		"sleeps":         func(h *node) { h.client.Sleep(h.w.now); h.endpoint.Dismiss() },
		"is metered":     func(h *node) { h.spare = Spare{} },
		"leaves all out": func(h *node) { h.ids, h.order, h.log = nil, nil, nil },
		"has holes":      func(h *node) { h.order = h.order[len(h.order)/2:] },
		"is behind":      func(h *node) { h.order, h.heads = h.order[:10], h.order[9:10] },
	} {
		for _, after := range []time.Duration{0, 6 * trip} {
			w := newWorld(t, 1)
			helpers := w.rush(6, 5*time.Second)
			ended := w.phone().look()
			w.run(after, nil)
			for _, h := range helpers {
				fault(h)
			}
			w.within(80, "the look, when each helper "+name, ended)
		}
	}
}

func TestAHelperAnswersOnlyThoseThatWereIntroduced(t *testing.T) {
	w := newWorld(t, 1)
	helper := w.rush(1, time.Minute)[0]
	w.within(100, "the look", w.phone().look())
	helper.spare = Spare{}
	w.run(2*time.Minute, nil)
	stranger, sent := w.phone(), helper.sent
	to := fleet.Keeper{Key: wire.KeyOf(helper.private), Addr: helper.addr}
	stranger.client.callOn(w.now, to, kindFetch, fetch{}.append(nil), func(mono.Time, standing, *wire.Reader) {})
	if w.run(10*time.Second, nil); helper.sent > sent {
		t.Errorf("it sent %d packets", helper.sent-sent)
	}
}

func TestAClientThatWaitsInSyncAsksBusyKeepersAgainSooner(t *testing.T) {
	w := newWorld(t, 1)
	w.rush(0, 4*trip)
	waits, idles := w.phone(), w.phone()
	idles.client.LostTouch(w.now)
	w.within(15, "the look", waits.look())
	if idles.logged > 0 || idles.client.Stuck() {
		t.Errorf("the other has got %d bytes, and is stuck: %v", idles.logged, idles.client.Stuck())
	}
	w.within(40, "the other's look", idles.client.Current)
}

func TestAMessageIsKeptThoughTheCarrierDropsIt(t *testing.T) {
	w := newWorld(t, 1)
	for _, k := range w.keepers {
		k.hands = true
	}
	ann := w.phone()
	ann.write(1, 100)
	w.within(9, "the deposit", ann.allKept)
}
