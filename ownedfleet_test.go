package skein_test

import (
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestKeepersAloneAdmitBanAndRedact(t *testing.T) {
	t.Parallel()
	const illegal = "a payload that must leave the keepers' disks"
	ctx, mod := Context(t), FoundOwned(t)
	fleet := StartFleet(t, "")
	Check(mod.AttachFleet(ctx, fleet.Pass))
	Check(mod.WaitKept(ctx, mod.Say("welcome")))
	inv := mod.Invite()
	for _, k := range mod.Status().Fleet.Keepers {
		inv.Members = append(inv.Members, k.Addr)
	}
	Check(mod.Pause())

	spammer := Join(t, inv)
	awaitShown(t, []string{"welcome"}, spammer)
	Eventually(t, "the fleet's list", func() bool { return spammer.Status().Fleet.List > 0 })
	Check(spammer.WaitKept(ctx, spammer.Say(illegal)))
	Check(spammer.Pause())
	for _, dir := range fleet.Dirs {
		Eventually(t, "a keeper to store the payload", func() bool { return (&Member{Dir: dir}).Stores(inv, illegal) })
	}

	Check(mod.Resume())
	Must(mod.SyncBy(ctx, skein.ByKeepers))
	Check(mod.Admin().SetRole(ctx, spammer.Node.Key(), skein.None, skein.RedactAll()))
	Check(mod.WaitKept(ctx, mod.Say("secret")))
	Check(mod.Pause())
	Check(spammer.Resume())
	awaitRole(t, spammer, skein.None)
	awaitShown(t, []string{"(erased)", "secret", "welcome"}, Join(t, inv))
	awaitShown(t, []string{"(void)", "welcome"}, spammer)
	for _, dir := range fleet.Dirs {
		Eventually(t, "a keeper to erase the payload", func() bool { return !(&Member{Dir: dir}).Stores(inv, illegal) })
	}
}

func TestLoweringInAKeptChannelNeedsTheKeepersWord(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	fleet := StartFleet(t, "")
	Check(mod.AttachFleet(ctx, fleet.Pass))
	member := Join(t, mod.Invite())
	member.Say("hello")
	awaitShown(t, []string{"hello"}, mod)
	for _, keeper := range fleet.Keepers[1:] {
		Check(keeper.Close())
	}
	wantRefusal(t, "a revocation", mod.Admin().Revoke(ctx, mod.Invite().Key()), skein.ErrPartial)
	wantRefusal(t, "a ban", mod.Admin().SetRole(ctx, member.Node.Key(), skein.None), skein.ErrPartial)
}
