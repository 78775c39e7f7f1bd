package e2e_test

import (
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestAMuteAfterAnOutageWaitsForItsTargetToCallTheKeepers(t *testing.T) {
	t.Parallel()
	ctx, mod, fleet := Context(t), FoundOwned(t), StartFleet(t, "")
	Check(mod.AttachFleet(ctx, fleet.Pass))
	bob := Join(t, mod.Invite())
	bob.Keep("hello")
	mod.Hear(1)
	mod.Stop()
	for _, k := range fleet.Keepers {
		Check(k.Close())
	}
	id := bob.Say("an innocent post")
	bob.Stop()
	for i, k := range fleet.Keepers {
		again := Must(skein.OpenKeeper(fleet.Dirs[i], skein.Options{Listen: k.Addr()}, skein.KeeperOptions{}))
		t.Cleanup(func() { Check(again.Close()) })
	}
	mod.Restart()
	Must(mod.SyncBy(ctx, skein.ByKeepers))
	mute := func() error { return mod.Admin().SetRole(ctx, bob.Node.Key(), skein.Reader) }
	Eventually(t, "a refusal that names the outage", func() bool {
		err := mute()
		wantRefusal(t, "the mute", err, skein.ErrPartial)
		return err == nil || strings.Contains(err.Error(), "have been down")
	})

	bob.Restart()
	Check(bob.WaitKept(ctx, id))
	bob.Stop()
	Check(mute())
	if m, err := mod.Message(id); err != nil || m.Void {
		t.Errorf("the post is void: %v, or unknown: %v", m.Void, err)
	}
}
