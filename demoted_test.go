package skein_test

import (
	"errors"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestCallsOfAModeratorThatHasNotHeardOfItsDemotion(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(t *testing.T, admin skein.Admin, post skein.PostID) error{
		"Redact": func(t *testing.T, admin skein.Admin, post skein.PostID) error { return admin.Redact(Context(t), post) },
		"Invite": func(t *testing.T, admin skein.Admin, _ skein.PostID) error {
			_, err := admin.Invite(Context(t), skein.Writer)
			return err
		},
	} {
		for _, state := range []string{"asleep", "just woken"} {
			t.Run(name+" "+state, func(t *testing.T) {
				t.Parallel()
				mod := FoundOwned(t)
				bob := Join(t, mod.Invite())
				bob.Say("hello")
				post := mod.Hear(1)[0].Post
				Check(call(t, mod.Admin(), Must(mod.Submit(Context(t), "", []byte("as a moderator, it succeeds"))).Post))
				mod.Node.Sleep()
				Check(bob.AsOwner(OwnerKey).SetRole(Context(t), mod.Node.Key(), skein.Writer, skein.Keep()))
				if state == "just woken" {
					mod.Node.Wake()
				}
				if err := call(t, mod.Admin(), post); !errors.Is(err, skein.ErrPartial) && !errors.Is(err, skein.ErrForbidden) {
					t.Errorf("the call will be void, and gets %v", err)
				}
			})
		}
	}
}

func TestAnOptionThatACallWouldIgnoreIsRefused(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	invite, key := mod.Invite().Key(), skein.Key{1}
	for name, err := range map[string]error{
		"Revoke with Drop":      mod.Admin().Revoke(ctx, invite, skein.Keep(), skein.Drop(skein.PostID{1})),
		"Revoke with RedactAll": mod.Admin().Revoke(ctx, invite, skein.Keep(), skein.RedactAll()),
		"SetRole with Except":   mod.Admin().SetRole(ctx, key, skein.None, skein.Keep(), skein.Except(skein.Key{2})),
	} {
		if !errors.Is(err, skein.ErrForbidden) {
			t.Errorf("%s gets %v", name, err)
		}
	}
	if len(Must(mod.Invites())) != 1 {
		t.Error("a refused call has revoked the invite")
	}
}
