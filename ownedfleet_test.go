package skein_test

import (
	"crypto/ed25519"
	"net"
	"net/netip"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
)

// runKeepers runs a fleet until the test ends, and returns a pass and the keepers' folders.
func runKeepers(t *testing.T) (pass string, folders []*Member) {
	operator := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	var listed []fleet.Keeper
	var conns []*net.UDPConn
	for range fleet.Seats {
		dir, conn := t.TempDir(), Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(Loopback))))
		listed = append(listed, fleet.Keeper{Key: wire.KeyOf(Must(skein.InitKeeper(dir))), Addr: conn.LocalAddr().(*net.UDPAddr).AddrPort()})
		folders, conns = append(folders, &Member{Dir: dir}), append(conns, conn)
	}
	list := fleet.Found(listed)
	Check(list.Sign(operator))
	pass = fleet.Pass{List: list, Token: Must(fleet.Admission{Account: "app"}.Sign(operator))}.String()
	for i, folder := range folders {
		keeper := Must(skein.OpenKeeper(folder.Dir, skein.Options{Conn: conns[i]}, skein.KeeperOptions{List: pass}))
		t.Cleanup(func() { Check(keeper.Close()) })
	}
	return pass, folders
}

func TestKeepersAloneAdmitBanAndRedact(t *testing.T) {
	t.Parallel()
	const illegal = "a payload that must leave the keepers' disks"
	ctx, mod := Context(t), FoundOwned(t)
	pass, keepers := runKeepers(t)
	Check(mod.AttachFleet(ctx, pass))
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
	for _, k := range keepers {
		Eventually(t, "a keeper to store the payload", func() bool { return k.Stores(inv, illegal) })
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
	for _, k := range keepers {
		Eventually(t, "a keeper to erase the payload", func() bool { return !k.Stores(inv, illegal) })
	}
}
