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

func (m member) configure(change func(*engine.Settings)) {
	settings := m.Settings()
	change(&settings)
	m.phone.Join(m.phone.w.now, settings, func(c *engine.Channel, err error) { must(c, err) })
	m.phone.w.run(time.Second)
}

// blink is a wake of two seconds, which is too short for links, and a sleep of ten.
func (m member) blink() {
	w := m.phone.w
	m.phone.Wake(w.now)
	m.Sync(w.now)
	w.run(2 * time.Second)
	m.phone.Sleep(w.now)
	w.run(10 * time.Second)
}

func (m member) blinkUntilKept(id wire.ID) {
	m.phone.w.t.Helper()
	for range 8 {
		if m.blink(); m.Kept(id) {
			return
		}
	}
	m.phone.w.t.Fatal("the message is not kept")
}

// halfSend has an author vanish, with a question that nobody has and a follow-up that all have parked.
func (m member) halfSend() (question, followUp wire.ID) {
	w := m.phone.w
	w.hold = func(p packet) bool { return p.from == m.phone.addr && len(p.data) > 600 }
	question = m.send(strings.Repeat("?", 3000))
	w.run(500 * time.Millisecond)
	followUp = m.send("well?")
	w.run(5 * time.Second)
	m.phone.Node, w.hold, w.held, w.flying = nil, nil, nil, nil
	return question, followUp
}

func (m member) giveUp(id wire.ID) {
	w := m.phone.w
	w.t.Helper()
	w.within(2*time.Minute, "the report", func() bool { return slices.Contains(m.Status().Missing, id) })
	must(0, m.GiveUp(w.now))
	w.run(10 * step)
}

func TestKeepersPassAMissingMessageOnlyOnAMembersWord(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	cat := w.attached(1)
	w.run(time.Minute)
	cat.phone.Sleep(w.now)
	write := func(author *node, deps ...wire.ID) *wire.Bundle {
		return wire.NewSolo(cat.ID(), author.key, wire.Nonce{1}, deps, []byte("text"))
	}
	ann, bob := w.newNode(), w.newNode()
	photo := write(ann)
	caption := write(ann, photo.ID)
	reply := write(bob, caption.ID)
	for _, k := range w.keepers {
		k.Channel(cat.ID()).TakeFromSibling(wire.Key{}, [][]byte{caption.Raw})
	}
	w.keepers[0].Channel(cat.ID()).TakeFromSibling(wire.Key{}, [][]byte{reply.Raw})
	if w.run(3 * time.Minute); w.holders(1, caption.ID) > 0 {
		t.Fatal("the photo was passed, though nobody has given it up")
	}
	cat.phone.Wake(w.now)
	cat.giveUp(photo.ID)
	cat.Sync(w.now)
	w.within(10*time.Second, "the passing", func() bool { return w.holders(1, reply.ID) == 3 })
	cat.phone.Node = nil
	w.keepers[1].wipe()
	if w.within(time.Minute, "the refill", w.keepers[1].ready); w.holders(1, caption.ID) != 3 {
		t.Error("it is ready without the caption")
	}
}

func TestASoleAuthorThatHasTrimmedIsKeptInShortWakes(t *testing.T) {
	t.Parallel()
	for _, count := range []int{40, 1500} { // the second leaves more than a keeper can park
		w := newWorld(t)
		ann, bob := w.attached(1), w.attached(1)
		ann.keep("welcome")
		ann.configure(func(s *engine.Settings) { s.RetainBytes = int64(count) * 5000 })
		w.run(time.Minute)
		for _, k := range w.keepers {
			k.Node = nil
		}
		first := ann.send("the first")
		for range count {
			id := ann.send(strings.Repeat("a", 10_000))
			w.within(time.Minute, "the message", func() bool { return bob.Had(id) })
		}
		w.within(time.Minute, "the trimming", func() bool { return ann.Status().Outbox == 0 && ann.Bundle(first) == nil })
		bob.phone.Node = nil
		ann.phone.Sleep(w.now)
		for _, k := range w.keepers {
			k.start()
		}
		id := ann.send("the meeting is off")
		ann.blinkUntilKept(id)
		cat := w.newNode()
		cat.start()
		newcomer := member{phone: cat}
		cat.Join(w.now, engine.Settings{Secret: secret(1), Invited: true}, func(c *engine.Channel, err error) { newcomer.Channel = must(c, err) })
		w.run(time.Second)
		must(0, newcomer.attach(w.pass(fleet.Admission{Account: "app"})))
		w.within(2*time.Minute, "a newcomer's catch-up", func() bool { return newcomer.Had(id) })
	}
}

// skippedHole leaves the keepers with a hole that a member from now has disclaimed. Only the holder, who sleeps, has the IDs.
func skippedHole(w *world) (holder member, ids []wire.ID) {
	ann, bob := w.attached(1), w.attached(1)
	ann.keep("welcome")
	w.run(time.Minute)
	for _, k := range w.keepers {
		k.Node = nil
	}
	for range 30 {
		ids = append(ids, ann.send("in the outage"))
		w.within(5*time.Second, "the message", func() bool { return bob.Had(ids[len(ids)-1]) })
	}
	dan := member{phone: w.newNode()}
	dan.phone.start()
	settings := engine.Settings{Secret: secret(1), Invited: true, FromNow: true}
	settings.Members = append(settings.Members, bob.phone.addr)
	dan.phone.Join(w.now, settings, func(c *engine.Channel, err error) { dan.Channel = must(c, err) })
	w.within(time.Minute, "the start", func() bool { return dan.Channel != nil && dan.Status().Floor > 0 })
	greeting := ann.send("welcome, Dan")
	w.within(5*time.Second, "the greeting", func() bool { return bob.Had(greeting) && dan.Had(greeting) })
	ann.phone.Node = nil
	bob.phone.Sleep(w.now)
	dan.phone.Sleep(w.now)
	for _, k := range w.keepers {
		k.start()
	}
	dan.blinkUntilKept(dan.send("hello"))
	dan.phone.Node = nil
	w.run(3 * time.Minute)
	if w.holders(1, ids[0]) > 0 || w.keepers[0].Channel(bob.ID()).Status().Skipped == 0 {
		w.t.Fatal("the keepers have no hole")
	}
	return bob, ids
}

func TestAClientFillsTheKeepersHoles(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{0, time.Hour} {
		w := newWorld(t)
		w.change(func(l *fleet.List) { l.Policy.RetainAge = age })
		bob, ids := skippedHole(w)
		w.keepers[2].Node = nil
		w.run(10 * time.Second)
		bob.glance()
		lacked := func(by int) bool {
			return slices.ContainsFunc(ids, func(id wire.ID) bool { return w.holders(1, id) < by })
		}
		if lacked(2) {
			t.Fatalf("with retention of %v, the Sync has left a hole", age)
		}
		w.keepers[2].start()
		if w.within(time.Minute, "the third keeper", w.keepers[2].ready); lacked(3) {
			t.Errorf("with retention of %v, the third keeper is ready with the hole", age)
		}
	}
}

func TestAMessageIsKeptOnlyWithThePastThatItsAuthorHolds(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	bob, ids := skippedHole(w)
	bob.phone.Wake(w.now)
	if bob.keep("anyone there?"); w.holders(1, ids[0]) < 2 {
		t.Error("it is kept without its ancestors")
	}
}

func TestAReaderGivesNothingUpOnTheKeepersWord(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, cy := w.attached(1), w.attached(1), w.attached(1)
	cy.configure(func(s *engine.Settings) { s.RetainAge = time.Hour })
	ann.keep("welcome")
	w.run(time.Minute)
	cy.phone.Sleep(w.now)
	question, _ := ann.halfSend()
	bob.giveUp(question)
	bob.blinkUntilKept(bob.send("what?"))
	cy.phone.Wake(w.now)
	if w.run(3 * time.Minute); cy.Status().Skipped > 0 || !slices.Contains(cy.Status().Missing, question) {
		t.Errorf("Cy has skipped %d, and misses %v", cy.Status().Skipped, cy.Status().Missing)
	}
}

func TestARefillPassesNothingThatASiblingHasLostToDamage(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.change(func(l *fleet.List) { l.Policy.RetainBytes = 400_000 }) // so that segments close early
	ann := w.attached(1)
	var ids []wire.ID
	for range 30 {
		ids = append(ids, ann.keep(strings.Repeat("a", 5000)))
	}
	w.run(2 * time.Second)
	damaged, wiped, absent := w.keepers[0], w.keepers[1], w.keepers[2]
	ann.phone.Node = nil
	for _, name := range damaged.disk.Files() {
		if strings.HasSuffix(name, "00000002.log") {
			file := must(damaged.disk.Open(name))
			must(file.WriteAt(make([]byte, file.Size()), 0)) // a start would notice a shorter file
		}
	}
	damaged.start()
	w.within(20*time.Second, "the restart", damaged.ready)
	absent.Node = nil
	w.run(8 * time.Second)
	wiped.wipe()
	if w.run(3 * time.Minute); wiped.ready() {
		t.Fatal("it is ready without the segment")
	}
	absent.start()
	w.within(2*time.Minute, "the refill", func() bool {
		return wiped.ready() && !slices.ContainsFunc(ids, func(id wire.ID) bool { return w.holders(1, id) < 3 })
	})
}

func TestKeepersPassAGapThatHoldsUpOnlyAPackedCopy(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	bob := w.attached(1)
	hello := bob.Bundle(bob.keep("hello"))
	w.run(time.Minute)
	lost := wire.NewSolo(bob.ID(), w.newNode().key, wire.Nonce{1}, nil, []byte("text"))
	packed := wire.NewPacked(bob.ID(), w.newNode().key, []wire.ID{lost.ID}, []*wire.Message{&hello.Messages[0]})
	for _, k := range w.keepers {
		k.Channel(bob.ID()).TakeFromSibling(wire.Key{}, [][]byte{packed.Raw})
	}
	bob.phone.Sleep(w.now)
	bob.TakeExpired(lost.ID)
	bob.TakeFromSibling(wire.Key{}, [][]byte{packed.Raw})
	for range 8 {
		bob.blink()
	}
	for i, k := range w.keepers {
		if !k.Channel(bob.ID()).Had(packed.ID) {
			t.Errorf("keeper %d lacks Bob's head, so each of his Syncs waits for that deposit", i)
		}
	}
}

func TestAClientHearsOfAnExpiredSideBranchFromRefilledKeepers(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := w.attached(1), w.attached(1)
	w.run(time.Minute)
	bob.phone.Sleep(w.now)
	aside := ann.keep("old news")
	ann.phone.Node = nil
	w.change(func(l *fleet.List) { l.Policy.RetainAge = 10 * time.Second })
	w.run(time.Minute)
	for _, k := range w.keepers {
		k.wipe()
		w.run(time.Second)
		w.within(5*time.Second, "the refill", k.ready)
	}
	cat := w.newNode()
	first := wire.NewSolo(bob.ID(), cat.key, wire.Nonce{1}, nil, []byte("written offline"))
	second := wire.NewSolo(bob.ID(), cat.key, wire.Nonce{1}, []wire.ID{first.ID}, []byte("and so is this"))
	w.keepers[0].Channel(bob.ID()).TakeFromSibling(wire.Key{}, [][]byte{first.Raw, second.Raw})
	w.run(time.Second)
	bob.phone.Wake(w.now)
	if w.run(2 * time.Minute); !bob.Had(second.ID) {
		t.Fatal("Bob lacks the later messages")
	}
	bob.giveUp(aside)
	reply := wire.NewSolo(bob.ID(), cat.key, wire.Nonce{1}, []wire.ID{aside, second.ID}, []byte("a reply"))
	keeper := w.keepers[0].Channel(bob.ID())
	keeper.TakeFromSibling(wire.Key{}, [][]byte{reply.Raw})
	if w.run(time.Second); !slices.Equal(keeper.StoredHeads(), []wire.ID{reply.ID}) {
		t.Errorf("once it is cited, the heads are %v", keeper.StoredHeads())
	}
}

func TestAnAuthorIsToldIfAQuotaKeepsItFromFillingAHole(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	bob, _ := skippedHole(w)
	id := bob.send("anyone there?")
	w.run(time.Second)
	w.keepers[0].Channel(bob.ID()).TakeFromSibling(wire.Key{}, [][]byte{bob.Bundle(id).Raw})
	w.run(time.Second)
	w.change(func(l *fleet.List) { l.Policy.ChannelBytes = 1 })
	bob.phone.Wake(w.now)
	w.within(2*time.Second, "the refusal", func() bool { return bob.FleetRefusal() != nil })
	w.change(func(l *fleet.List) { l.Policy.ChannelBytes = 0 })
	w.within(time.Minute, "the keeping", func() bool { return bob.Kept(id) })
}

func TestALowHeadThatKeepersHaveOnlyParkedIsNotTakenForGiven(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	cat := w.attached(1)
	w.run(time.Minute)
	ann, hole := w.newNode(), wire.ID{Height: 50} // the keepers' logs will be whole only above it
	sequel := wire.NewSolo(cat.ID(), w.newNode().key, wire.Nonce{1}, []wire.ID{hole}, []byte("sequel"))
	for _, n := range append([]*node{cat.phone}, w.keepers...) {
		n.Channel(cat.ID()).TakeFromSibling(wire.Key{}, [][]byte{sequel.Raw})
	}
	w.run(time.Minute)
	cat.giveUp(hole)
	cat.Sync(w.now)
	w.within(time.Minute, "the passing", func() bool { return w.holders(1, sequel.ID) == 3 })
	cat.phone.Sleep(w.now)
	photo := wire.NewSolo(cat.ID(), ann.key, wire.Nonce{1}, nil, []byte("photo"))
	caption := wire.NewSolo(cat.ID(), ann.key, wire.Nonce{2}, []wire.ID{photo.ID}, []byte("caption"))
	w.run(time.Second)
	cat.TakeFromSibling(wire.Key{}, [][]byte{photo.Raw, caption.Raw})
	for _, k := range w.keepers {
		k.Channel(cat.ID()).TakeFromSibling(wire.Key{}, [][]byte{caption.Raw})
		k.Tick(w.now)
	}
	if w.run(time.Second); w.holders(1, photo.ID) > 0 {
		t.Fatal("the photo has come by a link")
	}
	if cat.blink(); w.holders(1, photo.ID) < 3 || w.holders(1, caption.ID) < 3 {
		t.Errorf("%d keepers have the photo, and %d the caption", w.holders(1, photo.ID), w.holders(1, caption.ID))
	}
}
