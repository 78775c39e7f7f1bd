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
	if own, other := Must(bob.Message(void.ID)), Must(mod.Message(void.ID)); !own.Void || string(own.Payload) != "draft" || other.Payload != nil || bob.Hear(1)[0].Payload != nil {
		t.Fatalf("the author gets %+v, and the moderator %+v", own, other)
	}
	Check(mod.Admin().Redact(Context(t), void.Post))
	Eventually(t, "the erasure", func() bool { m := Must(bob.Message(void.ID)); return m.Erased && m.Payload == nil })
}

func TestRetryOfAVoidMessageIsSentOnceItsAuthorMayWrite(t *testing.T) {
	t.Parallel()
	mod, bob, void := withVoidDraft(t)
	ctx := Context(t)
	retry := func() skein.Sent { return Must(bob.Submit(ctx, "key", []byte("draft"))) }
	for tries := uint64(2); tries <= 3; tries++ {
		if muted := retry(); muted.ID != void.ID || !muted.AlreadySent {
			t.Fatalf("during the mute a retry gives %+v", muted)
		}
		Check(mod.Admin().SetRole(ctx, bob.Node.Key(), skein.Writer))
		Eventually(t, "the mute's end", func() bool { return bob.Status().Role == skein.Writer })
		_, err := bob.Submit(ctx, "key", []byte("other"))
		wantError(t, err, skein.ErrKeyReused)
		sent := retry()
		if sent.AlreadySent || sent.Post != void.Post {
			t.Fatalf("after the mute a retry of %+v gives %+v", void, sent)
		}
		Check(bob.WaitConfirmed(ctx, sent.ID))
		bob.Restart()
		if again, m := retry(), Must(mod.Message(sent.ID)); again.ID != sent.ID || again.Post != sent.Post || m.Repeat || string(m.Payload) != "draft" || bob.End().Index != tries {
			t.Fatalf("a further retry gives %+v, and the moderator has %+v", again, m)
		}
		Check(mod.Admin().SetRole(ctx, bob.Node.Key(), skein.Reader, skein.Drop(void.Post), skein.Keep()))
		Eventually(t, "the next mute", func() bool { return bob.State(sent.ID) == skein.Void })
		void = sent
	}
}
