package skein_test

import (
	"fmt"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestTextWithTwoInvitesOfAnOwnedChannelIsRefused(t *testing.T) {
	t.Parallel()
	mod := FoundOwned(t)
	old, fresh := mod.Invite(), Must(mod.Admin().Invite(Context(t), skein.Writer))
	_, err := skein.ParseInvite(fmt.Sprintf("Use %v\n> Join us: %v", fresh, old))
	wantError(t, err, skein.ErrBadInvite)
	if twice := Must(skein.ParseInvite(fmt.Sprintf("Use %v\n> Join us: %[1]v", fresh))); twice.Key() != fresh.Key() {
		t.Errorf("one invite, quoted, gives the key %v", twice.Key())
	}
}
