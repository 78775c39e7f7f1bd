package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

func TestExpiredHistoryStaysGoneFromRefilledKeepersOnceAMessageFollows(t *testing.T) {
	t.Parallel()
	for wiped := range 4 {
		w := newWorld(t)
		ann := w.attached(1)
		for range 40 {
			ann.send("older news")
		}
		old := ann.keep("old news")
		w.run(15 * time.Second)
		ann.phone.Sleep(w.now)
		w.change(func(l *fleet.List) { l.Policy.RetainAge = 30 * time.Second })
		w.run(time.Minute)
		for _, k := range w.keepers[:wiped] {
			k.wipe()
			w.run(time.Second)
			w.within(5*time.Second, "the refill", k.ready)
		}
		ann = ann.reopened()
		ann.phone.Wake(w.now)
		for range 3 {
			ann.keep("news")
			w.run(5 * time.Second)
		}
		if slices.ContainsFunc(w.keepers, func(k *node) bool { return k.Channel(ann.ID()).Bundle(old) != nil }) {
			t.Errorf("with %d refilled, it is back", wiped)
		}
	}
}

func TestAMemberThatIsBehindBringsRefilledKeepersNoExpiredHistory(t *testing.T) {
	t.Parallel()
	for _, wiped := range []int{1, 3} {
		for _, writes := range []bool{false, true} {
			w := newWorld(t)
			ann, bob := w.attached(1), w.attached(1)
			for range 100 {
				ann.send("older news")
			}
			ann.keep("old news")
			w.run(15 * time.Second)
			bob.phone.Node = nil
			ann.keep("the line that Bob misses")
			ann.phone.Node = nil
			w.change(func(l *fleet.List) { l.Policy.RetainAge = 30 * time.Second })
			w.run(time.Minute)
			for _, k := range w.keepers[:wiped] {
				k.wipe()
				w.run(time.Second)
				w.within(5*time.Second, "the refill", k.ready)
			}
			bob = bob.restart()
			for range 3 {
				if writes {
					bob.keep("news")
				}
				w.run(5 * time.Second)
			}
			c := w.keepers[0].Channel(bob.ID())
			count := c.End().Index - c.First().Index
			if count > 10 {
				t.Errorf("with %d refilled and writes %v, a refilled keeper has %d messages", wiped, writes, count)
			}
		}
	}
}

// His messages are lower than the expired head, and follow expired history that no keeper has.
func TestRefilledKeepersKeepWhatWasWrittenOfflineUnderExpiredHistory(t *testing.T) {
	t.Parallel()
	for _, wiped := range []int{1, 3} {
		w := newWorld(t)
		ann, bob := w.attached(1), w.attached(1)
		for range 100 {
			ann.send("older news")
		}
		ann.keep("old news")
		w.run(15 * time.Second)
		bob.phone.cutOff = true
		var offline []wire.ID
		for range 5 {
			offline = append(offline, bob.send("written offline"))
		}
		w.run(time.Second)
		bob.phone.Node, bob.phone.cutOff = nil, false
		for range 20 {
			ann.keep("a line that Bob misses")
		}
		ann.phone.Node = nil
		w.change(func(l *fleet.List) { l.Policy.RetainAge = 2 * time.Minute })
		w.run(3 * time.Minute)
		for _, k := range w.keepers[:wiped] {
			k.wipe()
			w.run(time.Second)
			w.within(5*time.Second, "the refill", k.ready)
		}
		bob = bob.restart()
		w.within(10*time.Second, "the keeping", func() bool { return bob.Kept(offline[len(offline)-1]) })
		w.run(10 * time.Second)
		c := w.keepers[0].Channel(bob.ID())
		if count := c.End().Index - c.First().Index; count > 15 || slices.ContainsFunc(offline, func(id wire.ID) bool { return w.holders(1, id) < fleet.Seats }) {
			t.Errorf("with %d refilled, a refilled keeper has %d messages, or some keeper lacks one of his", wiped, count)
		}
	}
}

func TestAMemberThatIsBehindBringsNoExpiredHistoryUnderNewerMessages(t *testing.T) {
	t.Parallel()
	for _, wiped := range []int{1, 3} {
		w := newWorld(t)
		ann, bob := w.attached(1), w.attached(1)
		for range 100 {
			ann.send("older news")
		}
		ann.keep("old news")
		w.run(15 * time.Second)
		bob.phone.Node = nil
		ann.keep("the line that Bob misses")
		w.change(func(l *fleet.List) { l.Policy.RetainAge = 10 * time.Minute })
		w.run(13 * time.Minute)
		ann.keep("a line that has not expired")
		ann.phone.Node = nil
		for _, k := range w.keepers[:wiped] {
			k.wipe()
			w.run(time.Second)
			w.within(time.Minute, "the refill", k.ready)
		}
		bob = bob.restart()
		for range 3 {
			bob.keep("news")
			w.run(5 * time.Second)
		}
		c := w.keepers[0].Channel(bob.ID())
		if count := c.End().Index - c.First().Index; count > 10 {
			t.Errorf("with %d refilled, a refilled keeper has %d messages", wiped, count)
		}
	}
}
