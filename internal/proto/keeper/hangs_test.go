package keeper_test

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/proto/engine"
)

func (m *member) discardAndJoin(settings engine.Settings) {
	w := m.phone.w
	settings.Secret = m.Settings().Secret
	m.phone.Leave(w.now, m.ID(), func(err error) { must(0, err) })
	w.run(time.Second)
	w.hold, w.held = nil, nil
	m.phone.Join(w.now, settings, func(c *engine.Channel, err error) { m.Channel = must(c, err) })
	w.run(time.Second)
}

func TestALeaverFindsTheKeepersAgainByAnInviteThatNamesNone(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	id := ann.keep("hello")
	ann.discardAndJoin(engine.Settings{Invited: true})
	w.within(20*time.Second, "the recovery", func() bool { return ann.Had(id) && ann.Recovering() == "" })
}

func TestAHalfSentMessageThatWasDiscardedDoesNotBlockARejoin(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	bob := w.join(1)
	ann := fleetClientOf(bob, engine.Settings{})
	ann.send("hello")
	w.run(15 * time.Second)
	w.hold = func(p packet) bool { return p.from == ann.phone.addr && len(p.data) > 500 }
	for _, size := range []int{6000, 1} {
		ann.send(strings.Repeat("x", size))
		w.run(time.Second)
	}
	if ann.discardAndJoin(engine.Settings{Invited: true, Members: []netip.AddrPort{bob.phone.addr}}); bob.Status().Parked == 0 || ann.Recovering() == "" {
		t.Fatal("nothing is half sent")
	}
	w.within(time.Minute, "the recovery", func() bool { return ann.Recovering() == "" })
	id := ann.send("I am back")
	w.within(time.Second, "the message", func() bool { return bob.Had(id) })
}

func TestARecoveryDoesNotWaitForAMemberThatWasBannedWhileAway(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob, spammer := w.enter(w.newNode()), w.enter(w.newNode())
	bob.keep("one")
	spammer.keep("spam")
	key := spammer.phone.Key()
	w.sleep(spammer)
	w.setRole(key, record.None)
	w.run(15 * time.Second)
	older := bob.phone.disk.Clone()
	bob.keep("two")
	bob.phone.disk = older
	bob.wakeUp(true)
	w.within(5*time.Second, "its start", func() bool { return bob.Recovering() != "" })
	w.within(time.Minute, "the recovery", func() bool { return bob.Recovering() == "" })
}

func TestALinkedMemberIsToldOfARefusalAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	ann.keep("welcome")
	w.change(func(l *fleet.List) { l.Policy.Revoked = []string{"app"} })
	w.run(30 * time.Second)
	w.hold = func(p packet) bool { return p.from == ann.phone.addr }
	ann.send("hello")
	w.run(300 * time.Millisecond)
	told := false
	w.hold, ann.phone.onEvent = nil, func(e engine.Event) { told = told || e.Kind == engine.StatusChanged && ann.FleetRefusal() != nil }
	w.within(100*time.Millisecond, "the event", func() bool { return told })
}

func TestAMemberThatIsBannedWhileAwayStaysOnTheMemberList(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob, cat := w.enter(w.newNode()), w.enter(w.newNode())
	w.sleep(cat)
	before, _ := bob.Unserved()
	w.setRole(cat.phone.Key(), record.None)
	w.sleep(bob)
	bob.wakeUp(true)
	w.run(time.Minute)
	if after, _ := bob.Unserved(); after != before {
		t.Errorf("a leaver would wait for %d members, and not %d", after, before)
	}
}
