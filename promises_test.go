package skein_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestAnswerToAQuestionLostInARestoreIsRefused(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	first := ann.Say("first")
	bob.Hear(1)
	bob.Stop()
	backup := bob.Twin()
	bob.Restart()
	question := ann.Say("question")
	bob.Hear(2)
	ann.Stop()
	bob.Dir = backup.Dir
	bob.Restart()

	_, err := bob.Send(t.Context(), "k", []byte("answer"), first, question)
	wantError(t, err, skein.ErrUnknownAnswer)
	ann.Restart()
	bob.Hear(2)
	Must(bob.Send(t.Context(), "k", []byte("answer"), first, question))
	wantTexts(t, ann.Hear(3), "first", "question", "answer")
}

func TestSyncOnWakingBringsWhatWaits(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	phone := Join(t, ann.Invite())
	for wake := range uint64(10) {
		phone.Stop()
		ann.Say("while away")
		phone.Restart()
		Check(phone.Sync(Context(t)))
		if got := phone.End().Index; got != wake+1 {
			t.Fatalf("wake %d ended with %d messages", wake, got)
		}
	}
	Eventually(t, "the status to say so", func() bool { return phone.Status().Synced })

	ann.Stop()
	phone.Restart()
	ctx, cancel := context.WithCancel(t.Context())
	failed := make(chan error)
	go func() { failed <- phone.Sync(ctx) }()
	go func() { failed <- phone.Node.Sync(ctx) }()
	cancel()
	for range 2 {
		err := <-failed
		wantError(t, err, skein.ErrNotSynced)
		wantError(t, err, context.Canceled)
	}
	if phone.Status().Synced {
		t.Fatal("synced with nobody")
	}
	go func() { failed <- phone.Sync(Context(t)) }()
	phone.Node.Sleep()
	wantError(t, <-failed, skein.ErrAsleep)
}

func TestGivingUpDeliversWhatWaitedAndShowsTheGap(t *testing.T) {
	t.Parallel()
	gap := NewGap(t)
	reader := Join(t, gap.Invite)
	Eventually(t, "a missing message", func() bool { return len(reader.Status().Missing) > 0 })
	wantTexts(t, Must(reader.Latest(10)))
	Check(reader.GiveUp())
	wantTexts(t, reader.Hear(1), BlockedText)
	reader.Log.Await(t, `WARN msg="a message is given up.*`+gap.Lost.String())
	reader.Restart()
	if s := reader.Status(); s.Skipped != 1 || !slices.Equal(s.Gaps, []skein.ID{gap.Lost}) || len(s.Missing) > 0 {
		t.Fatalf("after a restart: %+v", s)
	}
}

func TestTwoDevicesWithOneKeyConfirmEachOther(t *testing.T) {
	t.Parallel()
	phone := Found(t)
	phone.Stop()
	laptop := phone.Twin()
	phone.Restart()
	laptop.Restart()
	Must(laptop.Node.Join(phone.Invite()))
	ids := []skein.ID{phone.Say("ok"), laptop.Say("ok")}
	for i, device := range []*Member{phone, laptop} {
		Check(device.WaitConfirmed(Context(t), ids[i]))
		if got := device.Hear(2); got[0].ID == got[1].ID || got[0].Author != got[1].Author {
			t.Fatalf("got %v", got)
		}
	}
}

func TestKeyWithAnotherPayloadIsRefused(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	id := Must(ann.Send(t.Context(), "1", []byte("yes")))
	for _, stage := range []func(){func() {}, func() { Join(t, ann.Invite()); ann.Confirm() }, ann.Restart} {
		stage()
		_, err := ann.Send(t.Context(), "1", []byte("no"))
		if wantError(t, err, skein.ErrKeyReused); Must(ann.Send(t.Context(), "1", []byte("yes"))) != id {
			t.Fatal("the retry is a new message")
		}
	}
	ann.Say("end")
	wantTexts(t, ann.Hear(2), "yes", "end")
}

func TestGivingUpWhatEverybodyHasRemoved(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob, keeper := Join(t, ann.Invite()), Join(t, ann.Invite())
	Check(keeper.Sync(Context(t)))
	keeper.Stop()
	for _, m := range []*Member{ann, bob} {
		Must(m.Node.Join(m.Invite(), skein.Retain(100_000, 0)))
	}
	texts := numbered(1000, strings.Repeat(".", 300))
	ann.Say(texts...)
	ann.Confirm() // until then her outbox can still supply what her log has trimmed
	Eventually(t, "trims", func() bool { return ann.Start().Index > 0 && bob.Start().Index > 0 })
	keeper.Restart()
	newest := ann.Say("newest")
	Eventually(t, "a missing message", func() bool { return len(keeper.Status().Missing) > 0 })
	// It has no message that follows the gap.
	before := Must(keeper.After(skein.Position{}, len(texts)))
	wantTexts(t, before, texts[:len(before)]...)
	if keeper.State(newest) != skein.Unknown {
		t.Fatal("the newest message came unasked")
	}
	Check(keeper.GiveUp())
	Eventually(t, "the newest message", func() bool { return keeper.State(newest) == skein.Confirmed })
	if keeper.Restart(); keeper.Status().Skipped == 0 {
		t.Fatalf("the gap is not shown: %+v", keeper.Status())
	}
}
