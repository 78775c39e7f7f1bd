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

func TestRetriesOfAnOfflineModeratorLeaveNoRecordsBehind(t *testing.T) {
	t.Parallel()
	mod := FoundOwned(t)
	Join(t, mod.Invite()).Say("hello")
	post := mod.Hear(1)[0].Post
	mod.Node.Sleep()
	for range 2 {
		_, err := mod.Admin().Invite(Context(t), skein.Writer)
		wantRefusal(t, "an invite with nobody in reach", err, skein.ErrPartial)
		wantRefusal(t, "a redaction with nobody in reach", mod.Admin().Redact(Context(t), post), skein.ErrPartial)
	}
	if invites, owed := len(Must(mod.Invites())), mod.Status().Owed; invites != 1 || owed != 1 {
		t.Errorf("it has %d invites and owes %d records, want the first invite and one redaction", invites, owed)
	}
	Must(mod.AsOwner(OwnerKey).Invite(Context(t), skein.Writer))
	Check(mod.AsOwner(OwnerKey).Redact(Context(t), skein.PostID{1}))
}

func TestAnEarlierAnswerOfTheKeepersDoesNotConfirmARole(t *testing.T) {
	t.Parallel()
	ctx, fleet, mod := Context(t), StartFleet(t, ""), FoundOwned(t)
	Check(mod.AttachFleet(ctx, fleet.Pass))
	post := Must(mod.Submit(ctx, "", []byte("hello"))).Post
	Must(mod.Admin().Invite(ctx, skein.Writer))
	Check(mod.Admin().Redact(ctx, post))
	Must(mod.SyncBy(ctx, skein.ByKeepers))
	for _, keeper := range fleet.Keepers {
		Check(keeper.Close())
	}
	wantRefusal(t, "a repeated redaction", mod.Admin().Redact(ctx, post), skein.ErrPartial)
	_, err := mod.Admin().Invite(ctx, skein.Writer)
	wantRefusal(t, "an invite", err, skein.ErrPartial)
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
