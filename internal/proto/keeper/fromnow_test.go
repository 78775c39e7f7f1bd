package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/engine"
)

// joinFromNow returns a phone that has joined from now, and is switched off before it has met anybody.
func (w *world) joinFromNow() member {
	m := member{phone: w.newNode()}
	m.phone.start()
	m.phone.Join(w.now, engine.Settings{Secret: secret(1), FromNow: true}, func(c *engine.Channel, err error) { m.Channel = must(c, err) })
	w.within(time.Second, "the join", func() bool { return m.Channel != nil })
	m.phone.Node = nil
	return m
}

// onLink reports whether a packet of the member's belongs to a link, and not to a call.
func (m member) onLink(p packet) bool { return p.from == m.phone.addr && !session.Owns(p.data) }

func TestKeepersGiveAStartFromNowWithNoLink(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"at once": 0, "after the request was held up for longer than its slack": 6 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			ann := w.attached(1)
			old := ann.keep("before the join")
			w.run(30 * time.Second)
			bob := w.joinFromNow()
			owed := []wire.ID{ann.keep("just after the join")}
			w.run(30 * time.Second)
			owed = append(owed, ann.keep("long after the join"))

			until := w.now.Add(delay)
			w.hold = func(p packet) bool { return bob.onLink(p) || p.from == bob.phone.addr && w.now < until }
			bob = bob.restartWith(w.list)
			ticket := bob.Sync(w.now)
			w.within(delay+5*time.Second, "the Sync", func() bool { return bob.SyncedByKeepers(ticket) })
			if slices.ContainsFunc(owed, func(id wire.ID) bool { return bob.Bundle(id) == nil }) {
				t.Error("he lacks a message that was written after his join")
			}
			if bob.Bundle(old) != nil {
				t.Error("he has fetched the history")
			}
		})
	}
}

func TestANewcomerRemembersWhichKeepersANeighbourNamed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.attached(1).keep("hello")
	bob := w.joinFromNow()
	settings := bob.Settings()
	settings.Members = append(settings.Members, w.keepers[0].addr)
	must(0, folder.SaveSettings(bob.phone.disk, settings))

	// His first run ends before any call is answered, and in his second he has no link.
	w.hold = func(p packet) bool { return p.from == bob.phone.addr && !bob.onLink(p) }
	bob = bob.restart()
	w.run(time.Second)
	if bob.Fleet() != nil {
		t.Fatal("he has the list already")
	}
	w.hold, w.held = bob.onLink, nil
	bob = bob.restart()
	w.within(time.Second, "his learning of the fleet", func() bool { return bob.Fleet() != nil })
}

func TestANewcomerThatWakesCatchesUpBeforeItLinks(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	id := w.attached(1).keep("hello")
	bob := w.join(1)
	w.hold = bob.onLink
	bob = bob.restartWith(w.list)
	bob.phone.Sleep(w.now)
	w.run(time.Second)
	later := w.attached(1).keep("while he sleeps")

	w.hold, w.held = nil, nil
	early := 0
	w.hold = func(p packet) bool {
		if bob.onLink(p) && !bob.Holds(later) {
			early++
		}
		return false
	}
	bob.phone.Wake(w.now)
	w.within(5*time.Second, "the end of his join", func() bool { return bob.Holds(id) && bob.Holds(later) && !bob.Settings().Joining })
	if early > 0 {
		t.Errorf("he sent %d packets for links before he had caught up", early)
	}
}
