package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// trimmedHole has Ann attach a fleet to a channel of which she has trimmed a megabyte. Cay holds that, and sleeps.
func trimmedHole(w *world, policy fleet.Policy) (ann, cay member) {
	w.change(func(l *fleet.List) { l.Policy = policy })
	cay = w.join(1)
	ann = fleetClientOf(cay, engine.Settings{})
	ann.configure(func(s *engine.Settings) { s.RetainBytes = 50_000 })
	for range 100 {
		id := cay.send(strings.Repeat("a", 10_000))
		w.within(time.Minute, "the message", func() bool { return ann.Had(id) })
	}
	w.run(5 * time.Second)
	w.sleep(cay)
	must(0, ann.attach(w.pass(fleet.Admission{Account: "app"})))
	first := ann.send("we have keepers now")
	w.within(2*time.Minute, "the keeping", func() bool { return ann.Kept(first) })
	return ann, cay
}

func (m member) fillHoles() {
	w := m.phone.w
	m.phone.Wake(w.now)
	must(0, m.attach(w.pass(fleet.Admission{Account: "app"})))
	m.Sync(w.now)
	w.run(time.Minute)
}

func TestOldHistoryDoesNotPushOutNewerMessages(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, cay := trimmedHole(w, fleet.Policy{RetainBytes: 300_000})
	news, kept := ann.keep("news"), w.keepers[0].Channel(ann.ID())
	if cay.fillHoles(); kept.Bundle(news) == nil || kept.DiskBytes() < 1e6 {
		t.Fatalf("the keeper holds %d bytes, and of the news %v", kept.DiskBytes(), kept.Bundle(news))
	}
	for range 50 {
		ann.keep(strings.Repeat("b", 10_000))
	}
	for i := 0; i < 100 && kept.DiskBytes() > 500_000; i++ {
		ann.keep(strings.Repeat("b", 10_000))
		w.run(time.Second)
	}
	if kept.DiskBytes() > 500_000 {
		t.Errorf("the keeper still holds %d bytes", kept.DiskBytes())
	}
}

func TestOldHistoryDoesNotPassAQuota(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, cay := trimmedHole(w, fleet.Policy{ChannelBytes: 300_000})
	for _, k := range w.keepers {
		k.Channel(ann.ID()).Lacking([]wire.ID{{Height: 102}}) // as after a sibling's poll
	}
	cay.fillHoles()
	for i, k := range w.keepers {
		if held := k.Channel(ann.ID()).DiskBytes(); held > 500_000 {
			t.Errorf("keeper %d holds %d bytes", i, held)
		}
	}
}

func TestAClientHearsOfAHeadThatWasTrimmedBeforeAnyKeeperHadIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, cat := w.attached(1), w.attached(1), w.attached(1)
	ann.keep("welcome")
	w.run(time.Minute)
	w.sleep(bob)
	for _, k := range w.keepers {
		k.Node = nil
	}
	id := ann.send("in the outage")
	w.run(30 * time.Second)
	cat.phone.Node = nil
	ann.configure(func(s *engine.Settings) { s.RetainAge = time.Second })
	w.within(2*time.Minute, "the trimming", func() bool { return ann.Bundle(id) == nil })
	w.sleep(ann)
	for _, k := range w.keepers {
		k.start()
	}
	for range 80 {
		ann.blink()
		if bob.blink(); slices.Contains(bob.Status().Missing, id) {
			bob.visit() // it was never kept, so it holds up no Sync
			return
		}
	}
	t.Error("Bob is not told")
}

func TestAClientAnswersAMemberThatHasNotHeardOfTheFleet(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	id := ann.keep("welcome")
	w.run(time.Minute)
	w.sleep(ann)
	bob := fleetClientOf(ann, engine.Settings{})
	for range 10 {
		w.sleep(bob)
		bob.wakeUp(false)
		if ann.blink(); bob.Had(id) {
			return
		}
	}
	t.Error("Bob has not got in")
}

func TestOldHistoryLeavesRoomInAQuotaForWhatDisplacesIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, cay := trimmedHole(w, fleet.Policy{RetainBytes: 200_000, ChannelBytes: 500_000})
	cay.fillHoles()
	for range 120 {
		ann.keep(strings.Repeat("b", 10_000))
		w.run(time.Second)
	}
}

func TestAFullKeeperCopiesTheLowAncestorsOfASiblingsHead(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, _ := trimmedHole(w, fleet.Policy{})
	news, author := ann.keep("news"), w.newNode().key
	ann.phone.Node, w.keepers[2].Node = nil, nil
	low := wire.NewSolo(ann.ID(), author, wire.Nonce{1}, nil, []byte("written long ago"))
	line := wire.NewSolo(ann.ID(), author, wire.Nonce{2}, []wire.ID{low.ID, news}, []byte("I am back"))
	w.keepers[0].Channel(ann.ID()).TakeFromSibling(wire.Key{}, [][]byte{low.Raw, line.Raw})
	w.run(5 * time.Second)
	w.change(func(l *fleet.List) { l.Policy.ChannelBytes = 1 })
	w.keepers[2].start()
	w.within(30*time.Second, "the copying", func() bool { return w.holders(1, line.ID) == 3 })
}

func TestALaterQuotaRefusesNothingForTheSakeOfOldHistory(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, cay := trimmedHole(w, fleet.Policy{RetainBytes: 100_000})
	cay.fillHoles()
	w.change(func(l *fleet.List) { l.Policy.ChannelBytes = 300_000 })
	ann.keep("news")
}
