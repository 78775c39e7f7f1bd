package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/engine"
)

func TestOneBriefWakeConfirmsAWaitingAuthorsRefusedMessage(t *testing.T) {
	w := newWorld(t)
	ann := w.attached(1)
	bob := guestOf(ann, engine.Settings{})
	ann.keep("welcome")
	w.sleep(bob)
	w.change(func(l *fleet.List) { l.Policy.ChannelBytes = 1 })
	ann.send("refused")
	w.run(time.Minute)
	if bob.wakeFor(briefWake, true); ann.Status().Outbox > 0 {
		t.Error("it waits on for the keepers' receipts")
	}
}
