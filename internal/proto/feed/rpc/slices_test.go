package rpc

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

func sentBy(nodes []*node) (bytes int) {
	for _, n := range nodes {
		bytes += n.bytes
	}
	return bytes
}

// disorder returns six helpers that have a backlog, and its bundles. Sleepers have written low messages, which each helper and
// keeper has logged at another place. So the holders disagree on what a slice holds.
func (w *world) disorder(count int) (helpers []*node, all []*wire.Bundle) {
	chain := w.keepers[0].chain(count, 1860)
	for range 6 {
		h := w.phone()
		h.spare, helpers = Spare{Rate: 500e3}, append(helpers, h)
	}
	author := w.sleeper(nil)
	for part := range slices.Chunk(chain, 30) {
		low := w.sleeper(nil).chain(2, 100)
		give(slices.Concat(low, part[:1]), author)
		cites := author.chain(1, 100)
		for _, h := range slices.Concat(w.keepers, helpers) {
			at := w.rand.IntN(len(part))
			give(slices.Concat(part[:at], low, cites, part[at:]), h)
		}
		give(slices.Concat(cites, part), author)
		all = slices.Concat(all, low, cites, part)
	}
	return helpers, all
}

func TestSlicesAddUpThoughHoldersLogInOtherOrders(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(t, seed)
		w.loss = 0.1
		helpers, all := w.disorder(600)
		w.run(3*time.Second, nil)
		w.swamp(time.Hour)
		bob := w.phone()
		w.within(80, "the look", bob.look())
		if sent := sentBy(helpers); len(bob.log) != len(all) || float64(sent) > 2*float64(bob.logged) {
			t.Errorf("Bob has %d of %d messages, of %d bytes, and was sent %d", len(bob.log), len(all), bob.logged, sent)
		}
	}
}

func TestOneSlowHelperDoesNotHoldUpTheOthers(t *testing.T) {
	for slow := range 4 {
		w := newWorld(t, 1)
		w.rush(4, time.Minute)[slow].uplink = 4000
		w.within(40, "the look", w.phone().look())
	}
}

// A sleep loses the slices after the first, so a thin line must spend its wake on that one.
func TestShortWakesAddUpFromHelpers(t *testing.T) {
	w := newWorld(t, 1)
	helpers, bob := w.rush(12, time.Hour), w.phone()
	bob.downlink = 32_000
	for range 10 {
		bob.wakeCold(5 * time.Second)
		for _, h := range helpers {
			h.client.needed = true
			h.client.Changed(w.now)
		}
		w.run(2*time.Second, nil)
	}
	if line := 10 * 5 * bob.downlink; float64(bob.logged) < 0.6*float64(line) {
		t.Errorf("Bob has logged %d bytes, and his line carried up to %d", bob.logged, line)
	}
}
