package e2e_test

import (
	"testing"

	. "kestrel.example/skein/internal/nodetest"
)

func TestABlockedMessageThatWasShownIsMarkedIfAReplyComesFirst(t *testing.T) {
	t.Parallel()
	gap := NewGap(t)
	reader := Join(t, gap.Invite)
	for s := range reader.Watch(Context(t)) {
		if s.Parked > 0 {
			break
		}
	}
	wantTexts(t, reader.Blocked(10), BlockedText)
	reader.Restart()
	reader.Say("the reply")
	gap.Holder.Restart()
	log := reader.Hear(3)
	wantTexts(t, log, "the reply", LostText, BlockedText)
	if log[1].Late || !log[2].Late {
		t.Errorf("the missing message is marked: %v, and the one that was shown: %v; want only the second", log[1].Late, log[2].Late)
	}
}
