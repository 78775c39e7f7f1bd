package mesh

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

// trio returns the first of three members that have long been linked with no loss, and its links to the others.
func (w *world) trio() (a *member, toB, toC *Peer) {
	w.loss = 0
	members := w.crowd(3, 0, 0)
	w.run(5 * time.Minute)
	a = members[0]
	return a, a.linkTo(members[1].id), a.linkTo(members[2].id)
}

func TestADeadNeighbourCostsOnlyNudgesWhileOthersAnswer(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, w *world) {
		a, toB, _ := w.trio()
		w.phones[1].kill()
		w.tap = func(from *host, to netip.AddrPort, data []byte) {
			kind := link.Kind(data[0])
			if from == a.host && !toB.Gone() && (kind == link.KindRegister || to == toB.Addr && kind >= link.KindData) {
				t.Errorf("a packet of kind %x", kind)
			}
		}
		w.within(2*time.Minute, "noticed", toB.Gone)
	})
}

func TestALinkThatWasJustHeardIsTestedOnlyAfterSeveralPacketsOneWay(t *testing.T) {
	for packets, want := range map[int]bool{oneWayRun - 1: false, oneWayRun: true} {
		w := newWorld(t, 1, 1)
		a, toB, toC := w.trio()
		hear := func(p *Peer) {
			a.ping(w.now, p)
			w.run(time.Second)
		}
		hear(toB)
		nudged := false
		w.tap = func(from *host, to netip.AddrPort, data []byte) {
			nudged = nudged || from == a.host && to == toB.Addr && slices.Contains(kinds(data), link.KindNudge)
		}
		for range packets {
			a.Send(w.now, toB, []byte("flooded"))
		}
		hear(toC)
		w.run(2 * time.Second)
		if nudged != want {
			t.Errorf("after %d packets, nudged is %v", packets, nudged)
		}
	}
}

func TestMemberWhoseNeighboursAllVanishDialsOthersBeforeItDropsThem(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, w *world) {
		w.loss = 0
		members := w.crowd(40, 0, 0)
		w.run(5 * time.Minute)
		a := members[len(members)-1]
		old := slices.Clone(a.peers)
		for i, m := range members {
			if p := a.linkTo(m.id); p != nil {
				w.phones[i].kill()
				a.Send(w.now, p, []byte("unanswered"))
			}
		}
		w.within(10*time.Second, "linked anew", func() bool { return a.find(func(p *Peer) bool { return !slices.Contains(old, p) }) != nil })
		if slices.ContainsFunc(old, (*Peer).Gone) {
			t.Error("it waited for the verdict on a dead link")
		}
	})
}

func TestARollCallDoubtsOnlyTheDeadWithinARound(t *testing.T) {
	w := newWorld(t, 1, 1)
	a, toB, toC := w.trio()
	w.phones[1].kill()
	a.RollCall(w.now, 0)
	a.node.Flush()
	w.run(time.Second)
	if !toB.Doubted || toC.Doubted {
		t.Errorf("the dead neighbour is doubted: %v, and the live one: %v", toB.Doubted, toC.Doubted)
	}
}
