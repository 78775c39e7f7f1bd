// A send that is retried with its key is one message.

package e2e_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestEveryWayOfReadingLeavesARepeatsPayloadOut(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	first, repeat := Join(t, ann.Invite()).SayTwice(ann, "once")
	ann.Say("after")
	heard := ann.Hear(4)
	if heard[1].ID != first || heard[1].Repeat || heard[2].ID != repeat || !heard[2].Repeat || heard[1].Post != heard[2].Post || heard[0].Post == heard[1].Post {
		t.Fatalf("heard %+v", heard)
	}
	wantTexts(t, heard, Interlude, "once", "", "after")
	wantTexts(t, Must(ann.After(heard[1].Position, 1)), "")
	wantTexts(t, Must(ann.Before(heard[3].Position, 2)), "once", "")
	wantTexts(t, Must(ann.Latest(2)), "", "after")
	for batch, err := range ann.Node.Batches(Context(t), map[skein.ChannelID]skein.Position{ann.ID(): heard[1].Position}) {
		wantTexts(t, Must(batch, err), "", "after")
		break
	}
	if m := Must(ann.Message(repeat)); string(m.Payload) != "once" || !m.Repeat {
		t.Fatalf("by its ID it is %+v", m)
	}
}

func TestSubmitSaysWhetherTheKeyWasKnown(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	sent := Must(ann.Submit(Context(t), "key", []byte("text")))
	ann.Restart()
	again := Must(ann.Submit(Context(t), "key", []byte("text")))
	keyless := Must(ann.Submit(Context(t), "", []byte("text")))
	heard := ann.Hear(2)
	if sent != (skein.Sent{ID: heard[0].ID, Post: heard[0].Post}) || again != (skein.Sent{ID: sent.ID, Post: sent.Post, AlreadySent: true}) ||
		keyless != (skein.Sent{ID: heard[1].ID, Post: heard[1].Post}) {
		t.Fatalf("sent %+v, then %+v, and with no key %+v", sent, again, keyless)
	}
}

func TestRetryOfATrimmedMessageSaysWhetherItIsVoid(t *testing.T) {
	t.Parallel()
	mod, bob, void := withVoidDraft(t)
	ctx := Context(t)
	Check(mod.Admin().SetRole(ctx, bob.Node.Key(), skein.Writer))
	Eventually(t, "the mute's end", func() bool { return bob.Status().Role == skein.Writer })
	good := Must(bob.Send(ctx, "good", []byte("draft")))
	Must(bob.Node.Join(bob.Invite(), skein.Retain(20_000, 0)))
	for range 10 {
		Check(bob.WaitConfirmed(ctx, Must(bob.Send(ctx, "", make([]byte, 10_000)))))
	}
	Eventually(t, "the trim", func() bool { return bob.State(good) == skein.Unknown })
	bob.Restart()
	if retry := Must(bob.Submit(ctx, "key", []byte("draft"))); retry.ID != void.ID || !retry.Void || bob.State(void.ID) != skein.Void {
		t.Errorf("the void message's retry gives %+v", retry)
	}
	if retry := Must(bob.Submit(ctx, "good", []byte("draft"))); retry.ID != good || retry.Void {
		t.Errorf("the other's gives %+v", retry)
	}
}

func TestRetryAfterJoiningAgainFromNowSaysThatItsMessageIsVoid(t *testing.T) {
	t.Parallel()
	mod, bob, void := withVoidDraft(t)
	ctx := Context(t)
	Check(mod.Admin().SetRole(ctx, bob.Node.Key(), skein.Writer))
	for range 3 {
		Check(mod.WaitConfirmed(ctx, Must(mod.Send(ctx, "", []byte("later")))))
	}
	Check(bob.Leave())
	Eventually(t, "the departure", func() bool { return len(bob.Node.Status().Leaving) == 0 })
	time.Sleep(3 * time.Second) // a join from now takes in the last moments before it
	again := Must(bob.Node.Join(mod.Invite(), skein.FromNow()))
	Check(again.Sync(ctx))
	if retry := Must(again.Submit(ctx, "key", []byte("draft"))); retry.ID != void.ID || !retry.Void {
		t.Errorf("the retry gives %+v", retry)
	}
}

func TestConcurrentSendsWithOneKeyAreOneMessage(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ids := make(chan skein.ID)
	for range 8 {
		go func() { ids <- Must(ann.Send(t.Context(), "once", []byte("x"))) }()
	}
	first := <-ids
	for range 7 {
		if id := <-ids; id != first {
			t.Errorf("got %v and %v", first, id)
		}
	}
	ann.Say("end")
	wantTexts(t, ann.Hear(2), "x", "end")
}

func TestOnlyTheFirstTryThatStandsIsShown(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	bob := Join(t, mod.Invite())
	bob.Say("hello")
	mod.Hear(1)
	// try sends the draft while the moderator is away, hands it over, and then has Bob forget it.
	try := func(before string) skein.ID {
		bob.Stop()
		rollBack := Snapshot(t, bob.Dir)
		bob.Restart()
		bob.Say(before)
		id := Must(bob.Send(ctx, "key", []byte("draft")))
		Check(mod.Resume())
		Must(mod.Node.Join(bob.Invite()))
		Eventually(t, "a try", func() bool { _, err := mod.Message(id); return err == nil })
		bob.Stop()
		rollBack()
		return id
	}
	// Bob hears of the mute's end in a copy of his folder that has never had the first try.
	bob.Stop()
	muted := Snapshot(t, bob.Dir)
	key := mod.Hear(1)[0].Author
	Check(mod.Admin().SetRole(ctx, key, skein.Reader, skein.Keep(mod.Hear(1)[0].Post)))
	Check(mod.Admin().SetRole(ctx, key, skein.Writer))
	bob.Restart()
	Check(bob.Sync(ctx))
	Check(mod.Pause())
	bob.Stop()
	unmuted := Snapshot(t, bob.Dir)

	var tries []skein.ID
	for i, folder := range []func(){muted, unmuted, unmuted} {
		Check(mod.Pause())
		folder()
		bob.Restart()
		tries = append(tries, try(strings.Repeat("x", i+1)))
	}
	for i, want := range []struct{ void, repeat bool }{{true, false}, {false, false}, {false, true}} {
		if m := Must(mod.Message(tries[i])); m.Void != want.void || m.Repeat != want.repeat {
			t.Errorf("try %d has Void %v and Repeat %v, want %+v", i+1, m.Void, m.Repeat, want)
		}
	}

	// A further mute keeps the post, and so every try. The app has shown the second.
	for range 2 {
		Check(mod.Admin().SetRole(ctx, key, skein.Reader, skein.Keep()))
		for i, id := range tries {
			if m := Must(mod.Message(id)); m.Void || Must(mod.Judge(m)).Repeat != (i == 0) || m.Repeat != (i != 1) {
				t.Errorf("after a further mute, try %d has Void %v and Repeat %v", i+1, m.Void, m.Repeat)
			}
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

func TestRetryOfAVoidMessageSaysSoAndANewKeySendsIt(t *testing.T) {
	t.Parallel()
	mod, bob, void := withVoidDraft(t)
	ctx := Context(t)
	Check(mod.Admin().SetRole(ctx, bob.Node.Key(), skein.Writer))
	Eventually(t, "the mute's end", func() bool { return bob.Status().Role == skein.Writer })
	if retry := Must(bob.Submit(ctx, "key", []byte("draft"))); retry.ID != void.ID || !retry.Void {
		t.Fatalf("a retry gives %+v", retry)
	}
	text := Must(bob.Message(void.ID)).VoidText
	id := Must(bob.Send(ctx, "new key", text))
	Check(bob.WaitConfirmed(ctx, id))
	if retry, m := Must(bob.Submit(ctx, "new key", text)), Must(mod.Message(id)); retry.Void || m.Repeat || string(m.Payload) != "draft" {
		t.Fatalf("its retry gives %+v, and the moderator has %+v", retry, m)
	}
}
