package branch_test

import (
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/branch"
	"kestrel.example/skein/internal/proto/member/election"
)

func at(seconds float64) mono.Time { return mono.Time(time.Hour).Add(mono.Seconds(seconds)) }

func author(i int) election.Route {
	return election.Route{Addr: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1+i))}
}

func late(height uint64) *wire.Bundle {
	return &wire.Bundle{ID: wire.ID{Height: height}, Messages: make([]wire.Message, 20)}
}

func TestBundleIsLeftToTheCarrierOnlyWhileConvoysComeAndNotForEver(t *testing.T) {
	var m branch.Merge
	if !m.Leaves(at(1), at(0)) || m.Leaves(at(3), at(0)) {
		t.Error("with no convoy it is not left for a short grace")
	}
	for s := 3.0; s < 90; s++ {
		if m.Rode(at(s)); m.Leaves(at(s+0.5), at(0)) != (s < 60) {
			t.Fatalf("wrong after %v s of convoys", s)
		}
	}
	if due := m.Overdue(at(0), false); due > at(70) {
		t.Errorf("a parked bundle waits until %v", due)
	}
}

func TestBranchIsReleasedOnceNearlyAllRecentAuthorsHoldIt(t *testing.T) {
	var m branch.Merge
	for i := range 30 {
		m.Poll(at(0), author(i), false)
	}
	for range 100 {
		if m.Poll(at(0.1), author(0), true) {
			t.Fatal("one busy author has released it")
		}
	}
	for i := range 30 {
		if m.Poll(at(0.2), author(i), true) != (i >= 24) {
			t.Fatalf("wrong with %d of 30 holding it", i+1)
		}
	}
	for i := range 30 {
		m.Poll(at(0.3), author(i), false)
	}
	if !m.Poll(at(5), author(0), true) {
		t.Error("authors that have fallen silent hold it up")
	}
}

func TestOnlyAShortBranchOfASmallerSideRides(t *testing.T) {
	var small, even branch.Merge
	for i := range 12 {
		small.Rival(at(float64(i)/12), 0.15)
		even.Rival(at(float64(i)/12), 1)
	}
	if !small.Rides(at(1), 2000) || small.Rides(at(1), 20_000) || even.Rides(at(1), 2000) || !even.Rides(at(10), 2000) {
		t.Error("wrong choice")
	}
}

func TestRidersKeepToTheirRate(t *testing.T) {
	var m branch.Merge
	sent := 0
	for s := 0.0; s < 10; s += 0.075 {
		if m.Room(at(s), 300) > 0 {
			m.Loaded(at(s), 20_000)
			sent += 20_000
		}
	}
	if sent < 300_000 || sent > 420_000 {
		t.Errorf("%d bytes in 10 s", sent)
	}
}

func TestFetchingIsSpreadOverABoundedTime(t *testing.T) {
	for _, length := range []uint64{150, 800, 40_000} {
		var m branch.Merge
		s := 0.0
		for m.Parked(at(0), late(100), true); m.Defers(at(s), 100+length, 100+length, 1); s += 0.25 {
			if m.Parked(at(s), late(101), false); m.Defers(at(s), 102, 100+length, 1) || !m.Deferring(at(s)) {
				t.Fatal("the lowest bundles wait, or the highest do not")
			}
		}
		if s < 2 || s > 7 {
			t.Errorf("%d bundles take %v s", length, s)
		}
	}
}

func TestConvoysAreKeptBrieflyAndAreBounded(t *testing.T) {
	var m branch.Merge
	for height := range uint64(100) {
		m.Keep(at(0), &wire.Bundle{ID: wire.ID{Height: height}})
	}
	if m.Convoy(wire.ID{}) != nil || m.Convoy(wire.ID{Height: 99}) == nil {
		t.Error("not only the latest are kept")
	}
	if m.Tick(m.Deadline()); m.Convoy(wire.ID{Height: 99}) != nil || m.Deadline() != mono.Never {
		t.Error("they outlast their deadline")
	}
}

func TestOnlyAFarSmallerSideGivesUpItsStream(t *testing.T) {
	for theirs, want := range map[int]bool{1: false, 4: false, 8: false, 30: true} {
		var m branch.Merge
		for s := 0.0; s < 1; s += 0.075 {
			m.Live(at(s), 4, true)
			m.Live(at(s), theirs, false)
			m.Rival(at(s), float64(theirs)/4)
		}
		if m.Outnumbered(at(1)) != want {
			t.Errorf("with 4 messages a bundle against %d, that is %v", theirs, !want)
		}
	}
}

func TestBranchOfAnEvenSideDoesNotRideOnceItsStreamHasEnded(t *testing.T) {
	var m branch.Merge
	for s := 0.0; s < 1; s += 0.075 {
		m.Rival(at(s), 1)
		m.Remains(at(s), 5000)
	}
	if m.Remains(at(9), 5000); m.Rides(at(9), 5000) {
		t.Error("it rides, though members have fetched it")
	}
	if m.Remains(at(10), 0); !m.Rides(at(20), 5000) {
		t.Error("the next branch does not ride")
	}
}

func TestLongBranchRidesNoSlowerAsItShrinks(t *testing.T) {
	var m branch.Merge
	s := 0.0
	for left := 3000; left > 0; s += 0.075 {
		if m.Room(at(s), left) > 0 {
			m.Loaded(at(s), 50*300)
			m.Rode(at(s))
			left -= 50
		}
	}
	if s > 9 {
		t.Errorf("it takes %.1f s", s)
	}
}

func TestCarrierSeeksAGuideOnlyIfManyAuthorsCiteWhatItLacks(t *testing.T) {
	for perSecond, want := range map[int][2]int{2: {0, 0}, 30: {20, 25}} {
		var g branch.Guide
		guides := 0
		for i := range 10 * perSecond {
			if g.Choose(at(float64(i)/float64(perSecond)), author(i).Addr, wire.ID{}) {
				guides++
			}
		}
		if guides < want[0] || guides > want[1] {
			t.Errorf("with %d a second it has dialled %d in 10 s", perSecond, guides)
		}
	}
}
