package skein_test

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/net/session"
	. "kestrel.example/skein/internal/nodetest"
)

// club returns a moderator and two writers, who are linked and up to date.
func club(t *testing.T) (mod, bob, sam *Member) {
	t.Helper()
	mod = FoundOwned(t)
	bob, sam = Join(t, mod.Invite()), Join(t, mod.Invite())
	for _, m := range []*Member{bob, sam, mod} {
		Eventually(t, "both links", func() bool { return len(m.Status().Neighbours) == 2 })
		Check(m.Sync(Context(t)))
	}
	return mod, bob, sam
}

func aSecond(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(Context(t), time.Second)
	t.Cleanup(cancel)
	return ctx
}

func TestNeighboursThatHaveJustStartedAreNoGroundForALowering(t *testing.T) {
	t.Parallel()
	mod, bob, sam := club(t)
	for _, m := range []*Member{mod, bob, sam} {
		m.Stop()
	}
	mod.Restart()
	bob.Restart()
	Check(mod.Sync(Context(t))) // by the timer
	wantRefusal(t, "a mute", mod.Admin().SetRole(aSecond(t), sam.Node.Key(), skein.Reader), skein.ErrPartial)
	wantRefusal(t, "a revocation", mod.Admin().Revoke(aSecond(t), mod.Invite().Key()), skein.ErrPartial)
	sam.Restart()
	Eventually(t, "the mute", func() bool { return mod.Admin().SetRole(Context(t), sam.Node.Key(), skein.Reader) == nil })
}

func TestARecoveringModeratorLowersNobody(t *testing.T) {
	t.Parallel()
	mod, _, sam := club(t)
	var backup bytes.Buffer
	Check(mod.Node.Backup(Context(t), &backup))
	mod.Stop()
	sam.Stop()
	restored, _ := Open(t, unpackBackup(t, &backup), skein.Options{}).Channel(mod.ID())
	if Check(restored.Sync(Context(t))); restored.Status().Recovering == "" {
		t.Fatal("the recovery has ended with a member absent")
	}
	err := restored.Admin().Revoke(aSecond(t), restored.Invite().Key())
	if wantRefusal(t, "a revocation", err, skein.ErrPartial); err != nil && !strings.Contains(err.Error(), "recovering") {
		t.Errorf("the reason is %q", err)
	}
	wantRefusal(t, "a mute", restored.Admin().SetRole(aSecond(t), sam.Node.Key(), skein.Reader), skein.ErrPartial)
}

// interrupted runs a function when a call first asks whether it has ended, as a scan of the log does.
type interrupted struct {
	context.Context
	by func()
}

func (i interrupted) Err() error {
	i.by()
	return i.Context.Err()
}

func TestATrimDuringABanVoidsNothing(t *testing.T) {
	t.Parallel()
	mod, _, sam := club(t)
	sam.Say(numbered(40, strings.Repeat(".", 2000))...)
	first := mod.Hear(40)[0]
	ctx := interrupted{Context(t), sync.OnceFunc(func() {
		Must(mod.Node.Join(mod.Invite(), skein.Retain(40_000, 0)))
		Eventually(t, "a trim", func() bool { return mod.Start().Index > 0 })
	})}
	wantRefusal(t, "the ban", mod.Admin().SetRole(ctx, sam.Node.Key(), skein.None), skein.ErrPartial)
	if mod.Start().Index == 0 || Must(mod.Judge(first)).Void {
		t.Error("nothing was trimmed, or a trimmed post is void")
	}
}

func TestTheRepeatOfAMuteLiftsNoBan(t *testing.T) {
	t.Parallel()
	ctx := Context(t)
	mod, bob, sam := club(t)
	isMember := func() bool {
		return slices.ContainsFunc(Must(mod.Members(skein.Key{}, 10)), func(m skein.Member) bool { return m.Key == sam.Node.Key() })
	}
	Check(mod.Pause())
	wantRefusal(t, "the first try", mod.AsOwner(OwnerKey).SetRole(ctx, sam.Node.Key(), skein.Reader), skein.ErrPartial)
	Check(bob.AsOwner(OwnerKey).SetRole(ctx, sam.Node.Key(), skein.None, skein.Keep()))
	mod.Restart()
	Check(mod.Resume())
	Eventually(t, "the ban", func() bool { return !isMember() })
	for _, lifts := range []bool{false, true} { // the second call is a new one
		if Check(mod.AsOwner(OwnerKey).SetRole(ctx, sam.Node.Key(), skein.Reader)); isMember() != lifts {
			t.Errorf("the ban is lifted: %t, want %t", !lifts, lifts)
		}
	}
}

func TestAPurgeErasesWhatArrivesAfterIt(t *testing.T) {
	t.Parallel()
	const unseen = "a payload that the moderator has not seen"
	mod, bob, sam := club(t)
	inv := mod.Invite()
	Check(mod.Pause())
	sam.Say(unseen)
	bob.Say("fine")
	bob.Hear(2)
	Check(mod.Admin().SetRole(Context(t), sam.Node.Key(), skein.None, skein.RedactAll(), skein.Keep()))
	mod.Restart()
	Check(mod.Resume())
	if Check(mod.Sync(Context(t))); !slices.Equal(shownBy(mod), []string{"(erased)", "fine"}) {
		t.Fatalf("after its Sync the moderator has %q", shownBy(mod))
	}
	Eventually(t, "the payload to leave the files", func() bool { return !mod.Stores(inv, unseen) && !bob.Stores(inv, unseen) })
}

func TestAVoidMoveIsUndone(t *testing.T) {
	t.Parallel()
	const first, other = "127.0.0.1:9", "127.0.0.1:19"
	mod := FoundOwned(t)
	inv := mod.Invite()
	Check(inv.AddIntroducers(first))
	owner, cay := Join(t, inv), Join(t, inv)
	uses := func(name string) func() bool {
		return func() bool { list := cay.Status().Introducers; return len(list) == 1 && list[0].Name == name }
	}
	Check(owner.Sync(Context(t)))
	Check(owner.Pause())
	Check(mod.SetIntroducers(other))
	Eventually(t, "the move", uses(other))
	cay.Restart()
	Check(owner.AsOwner(OwnerKey).SetRole(Context(t), mod.Node.Key(), skein.Writer, skein.Keep()))
	Check(owner.Resume())
	Eventually(t, "the first introducer", uses(first))
}

func TestANewcomerWritesUnderItsLatestInvite(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	revoked, good := mod.Invite(), Must(mod.Admin().Invite(ctx, skein.Writer))
	Check(mod.Pause())
	Check(mod.Admin().Revoke(ctx, revoked.Key(), skein.Keep()))
	cay := Join(t, revoked)
	Must(cay.Node.Join(good))
	cay.Say("hello")
	Check(mod.Resume())
	Eventually(t, "the post", func() bool { return mod.End().Index == 1 })
	if shown := shownBy(mod); !slices.Equal(shown, []string{"hello"}) {
		t.Errorf("the moderator has %q", shown)
	}
}

// fewLinks is a socket that drops the packets of links to all but some addresses, while those are set. Visits pass.
type fewLinks struct {
	skein.Conn
	to atomic.Pointer[[]netip.AddrPort]
}

func (c *fewLinks) WriteToUDPAddrPort(packet []byte, to netip.AddrPort) (int, error) {
	if only := c.to.Load(); only != nil && !slices.Contains(*only, to) && !session.Owns(packet) {
		return len(packet), nil
	}
	return c.Conn.WriteToUDPAddrPort(packet, to)
}

func moderatorWithFewLinks(t *testing.T) (*skein.Channel, *fewLinks) {
	conn := &fewLinks{Conn: Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(Loopback))))}
	return Must(Open(t, t.TempDir(), skein.Options{Conn: conn}).CreateOwned("", "club", OwnerKey, nil)), conn
}

func TestARevocationInAKeptChannelNeedsAKeepersJoins(t *testing.T) {
	t.Parallel()
	ctx := Context(t)
	mod, conn := moderatorWithFewLinks(t)
	inv := mod.Invite()
	Check(Join(t, inv).Sync(ctx))
	conn.to.Store(&[]netip.AddrPort{mod.Status().Neighbours[0].Addr})
	Check(mod.AttachFleet(ctx, StartFleet(t, "").Pass))
	wantRefusal(t, "a revocation on a phone's word", mod.Admin().Revoke(aSecond(t), inv.Key()), skein.ErrPartial)
	conn.to.Store(nil)
	Eventually(t, "the revocation", func() bool { return mod.Admin().Revoke(ctx, inv.Key()) == nil })
}

func TestAMuteWaitsForAPostThatTheKeepersHaveRefused(t *testing.T) {
	t.Parallel()
	ctx, fleet := Context(t), StartFleet(t, "")
	mod, conn := moderatorWithFewLinks(t)
	Check(mod.AttachFleet(ctx, fleet.Pass))
	Check(mod.WaitKept(ctx, Must(mod.Send(ctx, "", []byte("welcome")))))
	var keepers []netip.AddrPort
	for i, k := range fleet.Keepers {
		keepers = append(keepers, netip.MustParseAddrPort(k.Addr()))
		Check(k.Close())
		full := Must(skein.OpenKeeper(fleet.Dirs[i], skein.Options{Listen: keepers[i].String()}, skein.KeeperOptions{MaxBytes: 1}))
		t.Cleanup(func() { Check(full.Close()) })
	}
	conn.to.Store(&keepers)
	inv := mod.Invite()
	inv.Members = keepers
	bob := Join(t, inv)
	Check(bob.Sync(ctx))
	Check(mod.Pause())
	bob.Say("fine")
	Eventually(t, "the refusal", func() bool { return bob.Status().Fleet.Error != "" })
	Check(mod.Resume())
	Eventually(t, "the keepers' links", func() bool { return mod.Sync(ctx) == nil && mod.Status().Synced })
	wantRefusal(t, "the mute", mod.Admin().SetRole(ctx, bob.Node.Key(), skein.Reader), skein.ErrPartial)
}

func TestAModeratorThatHasJustBeenCutOffLowersNobody(t *testing.T) {
	t.Parallel()
	mod, conn := moderatorWithFewLinks(t)
	bob := Join(t, mod.Invite())
	Check(mod.Sync(Context(t)))
	conn.to.Store(&[]netip.AddrPort{})
	wantRefusal(t, "the mute", mod.Admin().SetRole(aSecond(t), bob.Node.Key(), skein.Reader), skein.ErrPartial)
}

func TestAPurgeErasesWhatArrivedJustBeforeARestart(t *testing.T) {
	t.Parallel()
	mod, bob, sam := club(t)
	Check(mod.Pause())
	sam.Say("unseen")
	bob.Hear(1)
	Check(mod.Admin().SetRole(Context(t), sam.Node.Key(), skein.None, skein.RedactAll(), skein.Keep()))
	Check(mod.Resume())
	for ctx := Context(t); mod.End().Index == 0 && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	mod.Restart()
	if Check(mod.Sync(Context(t))); !slices.Equal(shownBy(mod), []string{"(erased)"}) {
		t.Errorf("after its Sync the moderator has %q", shownBy(mod))
	}
}
