package rpc

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

func TestALookWithNoNewsTakesOneRoundTripAndTwoPacketsAKeeper(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	give(bob.chain(5, 100), w.nodes...)
	w.within(1, "the look", bob.look())
	bob.client.Sleep(w.now)
	bob.endpoint.HangUp(w.now)
	if w.run(time.Minute, nil); bob.sent != 6 || w.keepers[0].sent != 2 {
		t.Errorf("Bob sent %d packets, and a keeper %d", bob.sent, w.keepers[0].sent)
	}
}

func TestShortNewsTakesTwoRoundTrips(t *testing.T) {
	for lacking := range fleet.Seats {
		w := newWorld(t, 1)
		bob := w.phone()
		give(bob.chain(20, 100), slices.Delete(slices.Clone(w.keepers), lacking, lacking+1)...)
		if w.within(2, "the look", bob.look()); len(bob.log) != 20 {
			t.Errorf("Bob has %d messages", len(bob.log))
		}
	}
}

func TestOnlyTwoAnswersUnderOneViewCount(t *testing.T) {
	w := newWorld(t, 1)
	ann := w.phone()
	w.keepers[0].view, w.keepers[1].view = fleet.View{}, fleet.View{}
	ann.write(1, 10)
	ended := ann.look()
	either := func() bool { return ended() || ann.allKept() }
	if w.run(time.Second, either) || ann.client.Stuck() {
		t.Fatal("two keepers that do not count have counted, or Ann has no patience")
	}
	if w.keepers[1].view = (fleet.View{2}); w.run(5*time.Second, either) || !ann.client.LooksInVain() {
		t.Fatal("two views have counted together, or Ann waits for ever")
	}
	w.keepers[2].view = fleet.View{2}
	w.within(50, "both", func() bool { return ended() && ann.allKept() })
}

func TestOneDeadKeeperCostsNoTimeAndTwoSendThePhoneToTheMesh(t *testing.T) {
	for dead := range fleet.Seats {
		w := newWorld(t, 1)
		ann := w.phone()
		w.keepers[dead].dead = true
		w.within(1, "the look", ann.look())
		ann.write(1, 100)
		w.within(1, "the deposit", ann.allKept)
		ann.write(1, 60_000)
		w.within(20, "the long deposit", ann.allKept)
		w.keepers[(dead+1)%fleet.Seats].dead = true
		ann.write(1, 100)
		w.within(15, "giving up", ann.client.Stuck)
	}
}

func TestAKeeperThatDiesAfterItsAnswerIsLeftOut(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	give(bob.chain(3, 100), w.keepers...)
	give(w.keepers[0].chain(1, 100), w.keepers[0])
	ended := bob.look()
	w.run(trip*3/4, nil)
	w.keepers[0].dead = true
	if w.within(18, "the look", ended); len(bob.log) != 3 {
		t.Errorf("Bob has %d messages", len(bob.log))
	}
}

func TestALongBranchUnderTheTopTakesFewRoundTrips(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	give(bob.chain(400, 20), w.keepers...)
	give(bob.chain(500, 20), bob)
	ended := bob.look()
	if w.within(7, "the look", bob.client.Current); len(bob.log) != 900 {
		t.Errorf("Bob has %d messages", len(bob.log))
	}
	w.within(30, "the giving of his own branch", ended)
	if lacking := slices.DeleteFunc(slices.Clone(w.keepers), func(k *node) bool { return len(k.log) == 900 }); len(lacking) > 1 {
		t.Errorf("%d keepers lack some", len(lacking))
	}
}

func TestABacklogComesOnce(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	backlog := bob.chain(10_000, 400)
	give(backlog, w.keepers...)
	w.within(22, "5 MB", bob.look())
	if sent := w.keepers[0].bytes + w.keepers[1].bytes + w.keepers[2].bytes; float64(sent) > 1.1*float64(bob.logged) {
		t.Errorf("the keepers sent %d bytes for %d", sent, bob.logged)
	}
}

func TestAPageLeavesOutTheKeysAndHashesThatItImplies(t *testing.T) {
	var p page
	for _, b := range newWorld(t, 1).keepers[0].chain(100, 100) {
		p.add(b)
	}
	compact := p.appendCompact(nil)
	r := wire.NewReader(compact)
	same := slices.EqualFunc(readCompact(&r, channel), p.bundles, func(raw []byte, b *wire.Bundle) bool { return slices.Equal(raw, b.Raw) })
	if !same || len(compact) > p.bytes-99*44 {
		t.Errorf("%d bytes take %d, and come back whole: %v", p.bytes, len(compact), same)
	}
}

func TestNewsReachesAWatcherInHalfARoundTrip(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	w.within(1, "the look", bob.look())
	for _, pause := range []time.Duration{time.Second, 3*watchLife + 5*time.Second} {
		w.run(pause, nil)
		news := w.keepers[0].chain(2, 100)
		give(news, w.keepers...)
		if !w.run(trip*6/10, func() bool { return bob.Has(news[1].ID) }) {
			t.Errorf("no news after %v", pause)
		}
	}
	w.nodes[bob.client.keepers[bob.client.watched].Addr.Port()].dead = true
	give(w.keepers[0].chain(1, 100), w.keepers...)
	w.within(50, "news from another keeper", func() bool { return len(bob.log) == 5 && bob.client.Current() })
}

func TestADepositBringsTheHistoryThatKeepersLack(t *testing.T) {
	for _, theirs := range []int{0, 2000} { // above the keepers' top, or beside a longer branch
		w := newWorld(t, 1)
		ann := w.phone()
		give(ann.chain(theirs, 10), w.keepers...)
		give(ann.chain(1500, 10), ann)
		ann.write(2, 10)
		w.within(70, "the deposit", ann.allKept)
	}
}

func TestAFullQuotaLosesNothing(t *testing.T) {
	w := newWorld(t, 1)
	ann := w.phone()
	w.keepers[0].full, w.keepers[1].full = fleet.Full, fleet.Full
	ann.write(1, 10)
	w.within(2, "the refusal", func() bool { return ann.client.Refusal() == fleet.Full && ann.client.Stuck() })
	w.run(time.Minute, nil)
	w.keepers[1].full = 0
	if w.within(110, "the deposit", ann.allKept); ann.client.Refusal() != 0 {
		t.Error("the refusal stays")
	}
}

// newFullWorld has keepers that take no deposit, so that a message stays with its holder.
func newFullWorld(t *testing.T) *world {
	w := newWorld(t, 1)
	for _, k := range w.keepers {
		k.full = fleet.Full
	}
	return w
}

func TestOnlyTheClientsThatAreNeededAreSummoned(t *testing.T) {
	w := newFullWorld(t)
	ann, bob := w.phone(), w.phone()
	give(ann.chain(1, 10), ann)
	for i, summons := range []Summons{{}, {Holders: ann.heads}, {All: true}} {
		w.keepers[0].summons, w.keepers[1].summons = summons, summons
		w.within(3, "Ann's look", ann.look())
		if w.within(3, "Bob's", bob.look()); ann.client.Summoned() != (i > 0) || bob.client.Summoned() != (i > 1) {
			t.Errorf("%+v summons Ann: %v, and Bob: %v", summons, ann.client.Summoned(), bob.client.Summoned())
		}
	}
}

func TestASummonsReachesAClientThatIsWatching(t *testing.T) {
	w := newFullWorld(t)
	holder, other := w.phone(), w.phone()
	sought := holder.chain(50, 10)
	give(sought[:1], holder)
	holder.look()
	other.look()
	w.run(time.Second, nil)
	for _, k := range w.keepers {
		for _, b := range sought {
			k.summons.Holders = append(k.summons.Holders, b.ID)
		}
		k.handler.TellWatchers(w.now)
	}
	w.within(1, "the summons", holder.client.Summoned)
	w.run(time.Second, nil)
	sent := other.sent
	if w.run(time.Second, nil); other.client.Summoned() || other.sent > sent+2 {
		t.Errorf("the other is summoned: %v, and goes on with %d packets a second", other.client.Summoned(), other.sent-sent)
	}
}

func TestAClientOfABusyChannelJoinsTheMeshOnceItHasCaughtUpIfTheKeepersAreShortOfRoom(t *testing.T) {
	for _, short := range []bool{false, true} {
		w := newWorld(t, 1)
		give(w.keepers[0].chain(500, 2000), w.keepers...)
		for _, k := range w.keepers {
			if k.summons.Streams = true; short {
				k.allowance.swampedUntil = w.now.Add(3 * trip)
			}
		}
		bob := w.phone()
		if w.within(20, "the look", bob.look()); bob.client.Abreast() {
			t.Error("a phone that sleeps at once would have joined")
		}
		if joins := w.run(trip*5/4, bob.client.Abreast); joins != short {
			t.Errorf("the keepers were short of room: %v, and it joins: %v", short, joins)
		}
	}
}

func TestAStrangerIsServedNothing(t *testing.T) {
	w := newWorld(t, 1)
	bob, eve := w.phone(), w.phone()
	give(bob.chain(1, 10), w.keepers...)
	eve.client.Self = wire.KeyOf(bob.private) // she has seen his proof, and lacks his key
	if w.run(time.Minute, eve.look()) || len(eve.log) > 0 || eve.client.Refusal() != fleet.Barred {
		t.Errorf("Eve has %d messages, and the refusal %v", len(eve.log), eve.client.Refusal())
	}
}

func TestAttachingTakesTwoKeepers(t *testing.T) {
	for refusing, want := range []error{nil, nil, fleet.BadToken} {
		w := newWorld(t, 1)
		for _, k := range w.keepers[:refusing] {
			k.full = fleet.BadToken
		}
		a := Attach(w.now, w.phone().client.Config, w.list, fleet.Ticket{Secret: secret}, nil)
		list, err := a.Tick(w.now)
		if w.run(3*trip, nil); list == nil {
			list, err = a.Tick(w.now)
		}
		if !errors.Is(err, want) || (list == nil) != (want != nil) {
			t.Errorf("%d refuse: %v", refusing, err)
		}
	}
}

func TestALookHasAllThatWasKeptBeforeIt(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed)
		w.loss = 0.25 * w.rand.Float64()
		phones := []*node{w.phone(), w.phone(), w.phone()}
		var written []*wire.Bundle
		for range 25 {
			for i, dead := 0, w.rand.IntN(6); i < fleet.Seats; i++ {
				w.keepers[i].dead = i == dead
			}
			author, reader := phones[w.rand.IntN(3)], phones[w.rand.IntN(3)]
			author.client.Wake(w.now)
			written = append(written, author.write(1+w.rand.IntN(12), 1<<w.rand.IntN(13))...)
			w.run(time.Duration(w.rand.IntN(3e9)), nil)
			kept := slices.DeleteFunc(slices.Clone(written), func(b *wire.Bundle) bool {
				return slices.ContainsFunc(phones, func(p *node) bool { return slices.Contains(p.unkept, b) })
			})
			reader.client.Wake(w.now)
			if w.within(200, "the look", reader.look()); slices.ContainsFunc(kept, func(b *wire.Bundle) bool { return !reader.Has(b.ID) }) {
				t.Fatalf("seed %d: a kept message is lacking", seed)
			}
			phones[w.rand.IntN(3)].client.Sleep(w.now)
		}
		for _, p := range phones {
			p.client.Wake(w.now)
			w.within(600, "the deposits", p.allKept)
		}
	}
}

// FuzzRequest has a member send a keeper anything.
func FuzzRequest(f *testing.F) {
	for k := range byte(kindTold) + 2 {
		f.Add(k, fetch{[]wire.ID{{Height: 1}}, 9, 1 << 63, 1, 9, wire.ID{Height: 1}, 0}.append(nil))
	}
	f.Fuzz(func(t *testing.T, k byte, fields []byte) {
		if kind(k) == kindRead { // its answer is a stream, and FuzzRead covers it
			return
		}
		w := newWorld(t, 1)
		bob, answered := w.phone(), false
		give(bob.chain(3, 10), w.keepers...)
		bob.client.call(w.now, 0, kind(k), fields, func(mono.Time, standing, *wire.Reader) { answered = true })
		w.within(700, "the answer", func() bool { return answered })
	})
}
