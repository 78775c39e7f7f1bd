// Every member gets every message once, and never before what it answers.

package e2e_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestOkTwiceFromTwoMembersIsFourDeliveries(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	ann.Say("ok", "ok")
	bob.Say("ok", "ok")
	ann.Hear(4)
	ann.Say("end")
	for _, member := range []*Member{ann, bob} {
		messages := member.Hear(5)
		wantTexts(t, messages, "ok", "ok", "ok", "ok", "end")
		ids, byBob := map[skein.ID]bool{}, 0
		for _, m := range messages {
			if ids[m.ID] = true; m.Author == bob.Node.Key() {
				byBob++
			}
		}
		if len(ids) != 5 || byBob != 2 {
			t.Errorf("%d distinct IDs, %d messages by Bob", len(ids), byBob)
		}
	}
}

func TestAuthorAndReaderAreNeverUpTogether(t *testing.T) {
	t.Parallel()
	third := Found(t)
	reader := Join(t, third.Invite())
	reader.Stop()
	author := Join(t, third.Invite())
	Check(author.WaitConfirmed(Context(t), author.Say("question", "answer")))
	author.Stop()
	reader.Restart()
	wantTexts(t, reader.Hear(2), "question", "answer")
}

func TestSmallestAndLargestPayloads(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	largest := strings.Repeat("\x00\xffab", skein.MaxPayload/4)
	ann.Say("", largest)
	heard := bob.Hear(2)
	clear(heard[1].Payload) // the reader's own copy
	wantTexts(t, bob.Hear(2), "", largest)

	_, err := ann.Send(t.Context(), "", []byte(largest+"!"))
	wantError(t, err, skein.ErrTooLarge)
	_, err = ann.Send(t.Context(), strings.Repeat("k", skein.MaxKey+1), nil)
	wantError(t, err, skein.ErrTooLarge)
}

func TestEphemeralArrivesAndIsNotStored(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	heard := make(chan skein.Ephemeral, 1)
	go func() {
		for e := range bob.Ephemerals(Context(t)) {
			heard <- e
			return
		}
	}()
	Eventually(t, "an ephemeral message", func() bool {
		if err := ann.SendEphemeral([]byte("typing")); !errors.Is(err, skein.ErrBusy) {
			Check(err)
		}
		return len(heard) > 0
	})
	if e := <-heard; e.From != ann.Node.Key() || !bytes.Equal(e.Payload, []byte("typing")) {
		t.Fatalf("got %+v", e)
	}
	wantError(t, ann.SendEphemeral(make([]byte, skein.MaxEphemeral+1)), skein.ErrTooLarge)
	ann.Say("stored")
	wantTexts(t, bob.Hear(1), "stored")
}
