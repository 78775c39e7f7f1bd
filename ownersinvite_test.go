package skein_test

import (
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestAnInviteThatTheOwnerMakesOnAReadersNodeDoesNotPromoteIt(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	invite := Must(mod.Admin().Invite(ctx, skein.Reader))
	dan := Join(t, invite)
	Check(dan.Sync(ctx))
	Check(mod.Admin().Revoke(ctx, invite.Key()))
	Check(dan.Sync(ctx))
	Must(dan.AsOwner(OwnerKey).Invite(ctx, skein.Writer))
	dan.Restart()
	Check(dan.Sync(ctx))
	if role := dan.Status().Role; role != skein.Reader {
		t.Errorf("it is a %v", role)
	}
}
