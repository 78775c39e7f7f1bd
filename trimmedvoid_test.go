package skein_test

import (
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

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
