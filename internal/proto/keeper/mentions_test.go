package keeper_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/push"
)

func (m member) subscribeToMentions(endpoint string) error {
	return m.changePushes(func(now mono.Time, done func(error)) func() {
		return m.Subscribe(now, push.Target{Endpoint: endpoint}.OnlyMentions(), done)
	})
}

var bobsMentions = push.Target{Endpoint: "bob"}.OnlyMentions().Endpoint

// newMentionWorld is a pushWorld in which Bob wants only his mentions.
func newMentionWorld(t *testing.T) pushWorld {
	w := newPushWorld(t)
	must(0, w.bob.subscribeToMentions("bob"))
	w.run(5 * time.Second)
	return w
}

// mentionBob has a mention kept, and a later message that is none.
func (w pushWorld) mentionBob() wire.ID {
	sent := must(w.ann.Submit(w.now, "", []byte("@bob"), []wire.Key{wire.KeyOf(w.bob.phone.key)}))
	w.ann.keep("later")
	return sent.ID
}

// expectMentions waits until all reminders are over, and checks that just these messages were pushed to Bob.
func (w pushWorld) expectMentions(ids ...wire.ID) {
	w.t.Helper()
	w.run(3 * time.Minute)
	got := slices.Compact(slices.SortedFunc(slices.Values(w.taken[bobsMentions]), wire.ID.Compare))
	if !slices.Equal(got, ids) || len(w.taken["bob"]) > 0 {
		w.t.Fatalf("pushed %v, and Bob is owed %v", w.taken, ids)
	}
}

func TestEachMentionIsPushedOnceAndNothingElse(t *testing.T) {
	t.Parallel()
	w := newMentionWorld(t)
	var ids []wire.ID
	for range 20 {
		ids = append(ids, w.mentionBob())
	}
	if w.run(200 * time.Millisecond); !slices.Equal(w.taken[bobsMentions], ids) {
		t.Fatalf("pushed %v at first, and Bob is owed %v", w.taken, ids)
	}
	w.bob.glance()
	if w.expectMentions(ids...); w.posts != len(ids) {
		t.Errorf("%d posts for %d mentions", w.posts, len(ids))
	}
}

func TestAMentionThatBringsNoVisitIsRepeatedFiveTimes(t *testing.T) {
	t.Parallel()
	w := newMentionWorld(t)
	if w.expectMentions(w.mentionBob()); w.posts != 6 {
		t.Errorf("%d posts", w.posts)
	}
}

func TestMentionsOutlastTheKeepersThatWereToPushThem(t *testing.T) {
	t.Parallel()
	inTurn := func(fault func(*node)) func(pushWorld) {
		return func(w pushWorld) {
			for _, k := range w.seats {
				fault(k)
				w.run(time.Second)
				w.within(30*time.Second, "the keeper's return", k.ready)
			}
		}
	}
	for name, fault := range map[string]func(pushWorld){
		"the first dies":       func(w pushWorld) { w.seats[0].Node = nil },
		"each restarts":        inTurn((*node).start),
		"each loses its disk":  inTurn((*node).wipe),
		"all restart together": func(w pushWorld) { w.seats[0].start(); w.seats[1].start(); w.seats[2].start() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newMentionWorld(t)
			w.outcomes[bobsMentions] = push.Later
			first, second := w.mentionBob(), w.mentionBob()
			w.run(2 * time.Minute)
			must(0, w.bob.subscribeToMentions("bob")) // a renewal must not excuse them
			fault(w)
			clear(w.outcomes)
			w.expectMentions(first, second)
		})
	}
}

func TestAKeeperThatReturnsRepeatsNoMentionAndPushesNoEarlierOne(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*node){"restart": (*node).start, "wipe": (*node).wipe} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newPushWorld(t)
			must(0, w.bob.subscribe(""))
			w.mentionBob()
			w.run(5 * time.Second)
			must(0, w.bob.subscribeToMentions("bob"))
			id := w.mentionBob()
			w.expectMentions(id)
			posts := w.posts
			for seat := range 2 * fleet.Seats {
				fault(w.seats[seat%fleet.Seats])
				w.run(30 * time.Second)
			}
			if w.expectMentions(id); w.posts != posts {
				t.Errorf("%d more posts", w.posts-posts)
			}
		})
	}
}

func TestAWipedKeeperPushesNoMentionThatIsOverAnHourOld(t *testing.T) {
	t.Parallel()
	w := newMentionWorld(t)
	id := w.mentionBob()
	w.run(61 * time.Minute)
	posts := w.posts
	w.seats[0].wipe()
	if w.expectMentions(id); w.posts != posts {
		t.Errorf("%d more posts", w.posts-posts)
	}
}

func TestASiblingPushesAMentionIfTheFirstKeeperCannotReachTheGateway(t *testing.T) {
	t.Parallel()
	w := newMentionWorld(t)
	w.world.gateway = unreachable{w.gateway}
	w.restart(0)
	w.run(30 * time.Second)
	id := w.mentionBob()
	w.within(20*time.Second, "the push", func() bool { return slices.Contains(w.taken[bobsMentions], id) })
}

type unreachable struct{ *gateway }

func (unreachable) Post(push.Push) push.Result { return push.Result{Outcome: push.Unanswered} }

func TestAReinstalledAppGetsTheMentionsThatItsEndpointWasOwed(t *testing.T) {
	t.Parallel()
	w := newMentionWorld(t)
	w.outcomes[bobsMentions] = push.Later
	id := w.mentionBob()
	w.run(2 * time.Minute)
	w.bob.phone.wipe()
	bob := w.bob.phone.join(1)
	must(0, bob.attach(w.pass(fleet.Admission{Account: "app"})))
	must(0, bob.subscribeToMentions("bob"))
	clear(w.outcomes)
	w.expectMentions(id)
}

func TestNoMentionIsPushedAfterTheSubscriptionsEnd(t *testing.T) {
	t.Parallel()
	w := newMentionWorld(t)
	w.outcomes[bobsMentions] = push.Later
	w.mentionBob()
	must(0, w.bob.subscribe(""))
	w.mentionBob()
	clear(w.outcomes)
	w.expectMentions()
}

func TestMentionsInALongBurstAreAllPushed(t *testing.T) {
	t.Parallel()
	w := newMentionWorld(t)
	var ids []wire.ID
	for i := range 700 {
		ids = append(ids, must(w.ann.Submit(w.now, "", fmt.Append(nil, i), []wire.Key{wire.KeyOf(w.bob.phone.key)})).ID)
	}
	w.run(100 * time.Millisecond)
	w.seats[0].start()
	w.expectMentions(ids...)
}
