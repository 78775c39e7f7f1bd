package rpc

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

// offlineBranches returns what so many authors have written offline, each in a chain of its own, and a log that interleaves those.
func (w *world) offlineBranches(authors, each, size int) (branches [][]*wire.Bundle, log []*wire.Bundle) {
	for range authors {
		branches = append(branches, w.sleeper(nil).chain(each, size))
	}
	for i := range each {
		for _, branch := range branches {
			log = append(log, branch[i])
		}
	}
	return branches, log
}

// Each author's top is as high as the keepers', so its read begins at the end of their log.
func TestAuthorsOfOfflineBranchesGetTheOthersInOneRepair(t *testing.T) {
	w := newWorld(t, 1)
	const authors, each = 12, 100
	branches, log := w.offlineBranches(authors, each, 4000)
	give(log, w.keepers...)
	var looks []func() bool
	for _, branch := range branches {
		p := w.phone()
		give(branch, p)
		looks = append(looks, p.look())
	}
	w.within(25, "the looks", func() bool { return !slices.ContainsFunc(looks, func(ended func() bool) bool { return !ended() }) })
	for seat, k := range w.keepers {
		if k.parsed > len(log)+authors*authors { // it also sends each reader its heads by name
			t.Errorf("keeper %d has parsed %d bundles of a log of %d", seat, k.parsed, len(log))
		}
	}
	if sent, lacked := w.keepersSent(), authors*(authors-1)*each*4000; float64(sent) > 1.2*float64(lacked) {
		t.Errorf("the keepers have sent %d bytes, where %d were lacking", sent, lacked)
	}
}

// Bob's neighbours bring him a branch from the top down, which the keepers lack. Each bundle of that makes a new gap.
func TestAReadGoesOnBesideGapsThatItHasNotCaused(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	branch := w.sleeper(nil).chain(50, 10)
	give(w.keepers[0].chain(len(branch), 10), w.nodes...)
	backlog := w.keepers[0].chain(1000, 1000)
	give(backlog, w.keepers...)
	bob.downlink = 500_000
	bob.look()
	for _, b := range slices.Backward(branch[1:]) {
		give([]*wire.Bundle{b}, bob)
		bob.client.Changed(w.now)
		if w.run(trip, func() bool { return bob.Has(backlog[len(backlog)-1].ID) }) {
			break
		}
	}
	if sent := w.keepersSent(); !bob.Has(backlog[len(backlog)-1].ID) || float64(sent) > 1.15*float64(bob.logged) {
		t.Errorf("Bob has logged %d bytes of the backlog, and was sent %d", bob.logged, sent)
	}
}

// Bob has parked more of one branch than a request can list, behind a hole of the keepers. So the repair of another branch repeats
// parked messages. Meanwhile his neighbours bring him a third from the top down, which makes a new gap each time.
func TestARepairThatAddsToTheLogIsReadToItsEnd(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	branches, log := w.offlineBranches(3, 3000, 100)
	own, holed, lacking := branches[0], branches[1], branches[2]
	for _, k := range w.keepers {
		for _, b := range slices.DeleteFunc(slices.Clone(log), func(b *wire.Bundle) bool { return b == holed[0] }) {
			_ = k.Append(b)
		}
	}
	give(slices.Concat(own, holed[1:]), bob)
	give(w.keepers[0].chain(1, 10), w.keepers...)
	bob.downlink = 200_000
	bob.look()
	done := func() bool { return bob.Has(lacking[len(lacking)-1].ID) }
	for _, b := range slices.Backward(w.sleeper(nil).chain(101, 10)[1:]) {
		give([]*wire.Bundle{b}, bob)
		if bob.client.Changed(w.now); w.run(trip, done) {
			return
		}
	}
	t.Errorf("after 100 round trips Bob has %d of the %d messages", len(bob.log)-len(own), len(lacking))
}
