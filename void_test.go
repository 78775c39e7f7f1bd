package skein_test

import (
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// withVoidDraft returns a muted member whose only message, "draft" under the key "key", is void.
func withVoidDraft(t *testing.T) (mod, bob *Member, void skein.Sent) {
	ctx, mod := Context(t), FoundOwned(t)
	bob = Join(t, mod.Invite())
	void = Must(bob.Submit(ctx, "key", []byte("draft")))
	mod.Hear(1)
	Check(mod.Admin().SetRole(ctx, bob.Node.Key(), skein.Reader, skein.Drop(void.Post), skein.Keep()))
	Eventually(t, "the mute", func() bool { return bob.State(void.ID) == skein.Void })
	return mod, bob, void
}

func TestOnlyItsAuthorGetsTheTextOfAVoidMessage(t *testing.T) {
	t.Parallel()
	mod, bob, void := withVoidDraft(t)
	if own, other := Must(bob.Message(void.ID)), Must(mod.Message(void.ID)); !own.Void || string(own.VoidText) != "draft" || own.Payload != nil || other.VoidText != nil || other.Payload != nil || bob.Hear(1)[0].Payload != nil {
		t.Fatalf("the author gets %+v, and the moderator %+v", own, other)
	}
	Check(mod.Admin().Redact(Context(t), void.Post))
	Eventually(t, "the erasure", func() bool { m := Must(bob.Message(void.ID)); return m.Erased && m.VoidText == nil })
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
