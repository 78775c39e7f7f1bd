package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/proto/engine"
)

func TestOneBriefWakeConfirmsAWaitingAuthorsRefusedMessage(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	bob := fleetClientOf(ann, engine.Settings{})
	ann.keep("welcome")
	w.sleep(bob)
	w.change(func(l *fleet.List) { l.Policy.ChannelBytes = 1 })
	ann.send("refused")
	w.run(time.Minute)
	if bob.wakeFor(briefWake, true); ann.Status().Outbox > 0 {
		t.Error("it waits on for the keepers' receipts")
	}
}

func TestAMemberLinkedOnlyToFullKeepersGetsWhatTheyRefuse(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	bob := fleetClientOf(ann, engine.Settings{})
	ann.keep("welcome")
	w.sleep(ann)
	w.change(func(l *fleet.List) { l.Policy.ChannelBytes = 1 })
	w.run(time.Minute)
	deaf := true
	w.drop(func(p packet) bool {
		relayed := link.Kind(p.data[0]) == link.KindRelayed
		return relayed || p.to == bob.phone.addr && (deaf || p.from == ann.phone.addr)
	})
	id := ann.send("refused")
	ann.wakeFor(time.Second/2, true)
	deaf = false
	for wakes := 0; !bob.Had(id); wakes++ {
		w.run(time.Minute)
		if ann.wakeFor(briefWake, true); wakes == 10 {
			t.Fatal("it never comes")
		}
	}
}
