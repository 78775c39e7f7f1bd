package keeper_test

import (
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// far gives a phone a round trip of 200 ms.
func (w *world) far(phone *node) {
	w.hold = func(p packet) bool {
		return (p.from == phone.addr || p.to == phone.addr) && time.Duration(w.now)%(100*time.Millisecond) != 0
	}
}

// wakeFor is a wake of a fixed length, and the pause after it.
func (m *member) wakeFor(d time.Duration, cold bool) {
	w := m.phone.w
	m.wakeUp(cold)
	m.Sync(w.now)
	w.run(d)
	w.sleep(*m)
}

func (n *node) notesParked() bool {
	return slices.ContainsFunc(must(n.disk.List("channels")), func(name string) bool { return path.Ext(name) == ".parked" })
}

// lowBranch returns a sleeper that lacks a long branch under its start, which only Ann can bring it.
func (w *world) lowBranch() (ann, bob member, head wire.ID) {
	ann = w.attached(1)
	cay := fleetClientOf(ann, engine.Settings{})
	w.sleep(ann)
	for i := range 300 {
		cay.keep(strconv.Itoa(i))
	}
	w.run(time.Minute)
	bob = fleetClientOf(cay, engine.Settings{FromNow: true})
	w.sleep(bob)
	for _, k := range w.keepers {
		k.Node = nil
	}
	for i := range 120 {
		head = ann.send(strconv.Itoa(i))
		w.run(step)
	}
	ann.wakeUp(false)
	w.run(time.Minute)
	w.far(bob.phone)
	return ann, bob, head
}

func TestWhatIsParkedOutlastsTheProcess(t *testing.T) {
	t.Parallel()
	warmAndCold(t, func(t *testing.T, w *world, cold bool) {
		_, bob, head := w.lowBranch()
		for wakes := 0; !bob.Had(head); wakes++ {
			if bob.wakeFor(briefWake, cold); wakes == 15 {
				t.Fatal("the wakes do not add up")
			}
		}
		if bob.phone.notesParked() {
			t.Error("the note stays")
		}
	})
}

func TestTheNoteOfWhatIsParkedGoesWithItsChannel(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	_, bob, _ := w.lowBranch()
	for wakes := 0; !bob.phone.notesParked(); wakes++ {
		if bob.wakeFor(briefWake, true); wakes == 5 {
			t.Fatal("nothing is noted")
		}
	}
	if bob.throwAway(); bob.phone.notesParked() {
		t.Error("the note stays")
	}
}

func TestAClientSearchesUnderAHeadThatHoldsNoMessage(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	bob := fleetClientOf(ann, engine.Settings{})
	w.sleep(bob)
	old := ann.keep("old news")
	w.expire()
	w.sleep(ann)
	fold := wire.NewPacked(ann.ID(), ann.phone.key, []wire.ID{old}, nil)
	for _, k := range w.keepers {
		k.Channel(ann.ID()).TakeFromSibling(wire.Key{}, [][]byte{fold.Raw})
	}
	w.run(5 * time.Second)
	for wakes := 0; !slices.Contains(bob.Status().Missing, old); wakes++ {
		if bob.wakeFor(briefWake, false); wakes == 40 {
			t.Fatal("nothing is reported")
		}
	}
}

func TestWhatWaitsAtAGapIsNotFetchedInEveryWake(t *testing.T) {
	t.Parallel()
	warmAndCold(t, func(t *testing.T, w *world, cold bool) {
		ann, bob, _, _ := w.pastRetention(engine.Settings{})
		ann.wakeUp(false)
		for range 40 {
			ann.keep(strings.Repeat("x", 5000))
		}
		w.sleep(ann)
		bob.TakeFromSibling(wire.Key{}, [][]byte{wire.NewSolo(ann.ID(), w.newNode().key, wire.Nonce{1}, []wire.ID{{Height: 42}}, nil).Raw}) // a second gap
		bob.wakeFor(briefWake, false)
		bytes := 0
		w.hold = func(p packet) bool {
			if p.to == bob.phone.addr {
				bytes += len(p.data)
			}
			return false
		}
		if bob.wakeFor(briefWake, cold); bytes > 100_000 {
			t.Errorf("the second wake gets %d bytes", bytes)
		}
	})
}

func TestALongWakeRemovesTheNoteOfWhatIsParked(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	_, bob, _, _ := w.pastRetention(engine.Settings{})
	bob.wakeUp(true)
	if w.run(briefWake); !bob.phone.notesParked() {
		t.Fatal("a kill would lose what is parked")
	}
	if w.run(20 * time.Second); bob.phone.notesParked() {
		t.Error("the note stays")
	}
}

func TestBusyKeepersDenyWhatIsAwaited(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	bob, cay := fleetClientOf(ann, engine.Settings{}), fleetClientOf(ann, engine.Settings{})
	w.sleep(cay)
	for range 30 {
		ann.keep(strings.Repeat("x", 60_000))
	}
	w.run(time.Minute)
	w.sleep(ann, bob)
	for _, k := range w.keepers {
		k.SetKeeperUplink(0.001)
	}
	cay.wakeFor(briefWake, false)
	lost := wire.ID{Height: 5}
	bob.TakeFromSibling(wire.Key{}, [][]byte{wire.NewSolo(ann.ID(), w.newNode().key, wire.Nonce{1}, []wire.ID{lost}, nil).Raw})
	if bob.wakeFor(briefWake, false); !slices.Contains(bob.Settings().Waits.Denied, lost) {
		t.Error("no search follows")
	}
}

func TestARedactionLeavesTheNoteOfWhatIsParkedAtOnce(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob := w.sleeper()
	post := w.mod.parkable()
	w.sleep(w.mod)
	bob.wakeUp(false)
	bob.TakeFromSibling(wire.Key{}, [][]byte{post.Raw})
	w.run(time.Second)
	if w.sleep(bob); !bob.phone.notesParked() {
		t.Fatal("nothing is noted")
	}
	w.mod.wakeUp(false)
	w.redact(post)
	w.run(time.Second)
	w.sleep(w.mod)
	bob.wakeUp(true)
	if w.run(300 * time.Millisecond); bob.phone.notesParked() {
		t.Error("the note stays")
	}
}

// parkable returns a message that has expired at the keepers, with the one that it follows.
func (m member) parkable() (post *wire.Bundle) {
	m.keep("first")
	m.phone.onEvent = func(e engine.Event) {
		if e.Kind == engine.Published {
			post = e.Bundle
		}
	}
	m.keep("second")
	m.phone.w.expire()
	return post
}
