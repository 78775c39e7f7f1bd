package election_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

func TestMemberThatTheStreamHasOutrunLeavesTheCrew(t *testing.T) {
	m := newMember(50)
	m.hear(roster(5, 5, me, 1, 2))
	m.outrun = m.peers[0]
	m.run(5 * time.Second)
	if crew := m.Roster().Crew; slices.Contains(crew[:], addr(1)) || !crew[2].IsValid() {
		t.Errorf("the crew is %v", crew)
	}
}

// A standby on a thin downlink takes every beat in a packet of its own.
func TestBeatsStayApartOnAFastNetwork(t *testing.T) {
	m := newMember(50)
	m.out.Link = pace.Uplink{Rate: 1e8, Share: 1e8, Proven: 1e8}
	for _, p := range m.peers {
		fast := mesh.NewPeer(p.Slot, time.Millisecond)
		fast.Key, fast.Addr, fast.Public = p.Key, p.Addr, true
		*p = *fast
	}
	m.hear(roster(5, 5, me, 1))
	beats := 0
	for range 1000 {
		m.Handed(m.now, 200)
		m.run(time.Millisecond)
		for _, f := range m.out.Take() {
			if frame.Kind(f.Data[0]) == frame.KindBeat {
				beats++
			}
		}
	}
	if beats == 0 || beats > 70 {
		t.Errorf("%d beats in a second", beats)
	}
}
