package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/mention"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/push"
)

// mentionCrowds sends more tags than a keeper remembers.
func (w pushWorld) mentionCrowds() {
	others := make([]wire.Key, mention.Max)
	for i := range others {
		others[i][0] = byte(i)
	}
	for i := range 4200 {
		if must(w.ann.Submit(w.now, "", nil, others)); i%100 == 0 {
			w.run(time.Second)
		}
	}
}

func TestAnEndpointThatFailsHoldsUpNoOtherMentionInABusyChannel(t *testing.T) {
	t.Parallel()
	w := newMentionWorld(t)
	cat, cats := w.attached(1), push.Target{Endpoint: "cat"}.OnlyMentions().Endpoint
	must(0, cat.subscribeToMentions("cat"))
	cat.phone.Sleep(w.now)
	w.outcomes[cats] = push.Later
	waiting := must(w.ann.Submit(w.now, "", nil, []wire.Key{wire.KeyOf(cat.phone.key)})).ID
	w.mentionCrowds()
	id := w.mentionBob()
	w.within(5*time.Second, "Bob's push", func() bool { return slices.Contains(w.taken[bobsMentions], id) })
	clear(w.outcomes)
	w.within(time.Minute, "Cat's push", func() bool { return slices.Contains(w.taken[cats], waiting) })
}

func TestAKeeperThatRestartsInABusyChannelPushesOnlyWhatIsOwed(t *testing.T) {
	t.Parallel()
	w := newMentionWorld(t)
	pushed := w.mentionBob()
	w.expectMentions(pushed)
	w.outcomes[bobsMentions] = push.Later
	owed := w.mentionBob()
	w.mentionCrowds()
	clear(w.taken)
	w.seats[0].start()
	clear(w.outcomes)
	w.expectMentions(owed)
}

func TestAWaitingMentionIsPushedAlthoughRetentionHasTrimmedIt(t *testing.T) {
	t.Parallel()
	w := newMentionWorld(t)
	w.change(func(l *fleet.List) { l.Policy.RetainBytes = 100_000 })
	w.outcomes[bobsMentions] = push.Later
	id := w.mentionBob()
	for range 100 {
		w.ann.keep(strings.Repeat("a", 10_000))
	}
	if w.run(time.Minute); w.seats[1].Channel(secret(1).Channel()).Start().Index == 0 {
		t.Fatal("nothing is trimmed")
	}
	w.seats[0].Node = nil
	clear(w.outcomes)
	w.expectMentions(id)
}

func TestARedactedMentionIsNotPushedAfterRetentionHasTrimmedIt(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	w.change(func(l *fleet.List) { l.Policy.RetainBytes = 100_000 })
	bob, eve := w.enter(w.newNode()), w.enter(w.newNode())
	must(0, bob.subscribeToMentions("bob"))
	bob.phone.Sleep(w.now)
	w.outcomes[bobsMentions] = push.Later
	mentionBob := func(author member) wire.ID {
		return must(author.Submit(w.now, "", []byte("@bob"), []wire.Key{bob.phone.Key()})).ID
	}
	fair := mentionBob(w.mod)
	w.run(time.Second)
	foul := mentionBob(eve)
	w.run(time.Second)
	w.redact(eve.Bundle(foul))
	for range 40 {
		w.mod.keep(strings.Repeat("a", 10_000))
	}
	if w.run(30 * time.Second); w.keepers[0].Channel(bob.ID()).Bundle(foul) != nil {
		t.Fatal("it is not trimmed")
	}
	clear(w.outcomes)
	if w.run(2 * time.Minute); !slices.Equal(slices.Compact(w.taken[bobsMentions]), []wire.ID{fair}) {
		t.Errorf("pushed %v, and Bob is owed just %v", w.taken[bobsMentions], fair)
	}
}
