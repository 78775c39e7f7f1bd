// A moderator that is cut off, recovering or demoted does not report a success that it cannot know of.

package e2e_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/net/session"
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

func TestACallFailsIfItsModeratorHearsOfADemotionMeanwhile(t *testing.T) {
	t.Parallel()
	ctx, ann := Context(t), FoundOwned(t)
	Check(ann.AttachFleet(ctx, StartFleet(t, "").Pass))
	mia, owner := Join(t, ann.Invite()), ann.AsOwner(OwnerKey)
	Check(owner.SetRole(ctx, mia.Node.Key(), skein.Moderator))
	awaitRole(t, mia, skein.Moderator)
	sent := Must(mia.Submit(ctx, "", []byte("an address")))
	Check(mia.WaitKept(ctx, sent.ID))
	mia.Node.Sleep()
	Check(owner.SetRole(ctx, mia.Node.Key(), skein.Writer))
	wantRefusal(t, "her redaction", mia.Admin().Redact(waking{ctx, mia.Node}, sent.Post), skein.ErrForbidden)
}

// waking wakes a node once a call sets itself a time to wait.
type waking struct {
	context.Context //nolint:containedctx // it is one
	node            *skein.Node
}

func (w waking) Deadline() (time.Time, bool) {
	w.node.Wake()
	return w.Context.Deadline()
}

// sieve is a socket that is cut off from the addresses that its test names.
type sieve struct {
	*net.UDPConn
	cut atomic.Value // a func(netip.AddrPort) bool
}

func (s *sieve) drops(addr netip.AddrPort) bool {
	cut, _ := s.cut.Load().(func(netip.AddrPort) bool)
	return cut != nil && cut(addr)
}

func (s *sieve) WriteToUDPAddrPort(packet []byte, to netip.AddrPort) (int, error) {
	if s.drops(to) {
		return len(packet), nil
	}
	return s.UDPConn.WriteToUDPAddrPort(packet, to)
}

func joinThroughSieve(t *testing.T, inv skein.Invite) (*Member, *sieve) {
	s := &sieve{UDPConn: Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))}
	m := Join(t, inv)
	m.Stop()
	m.Node = Must(skein.Open(m.Dir, skein.Options{Conn: struct{ skein.Conn }{s}}))
	m.Channel = m.Node.Channels()[0]
	t.Cleanup(m.Stop)
	return m, s
}

func TestAMuteAsksMembersAsWellAsKeepers(t *testing.T) {
	t.Parallel()
	ctx, ann, fleet := Context(t), FoundOwned(t), StartFleet(t, "")
	Check(ann.AttachFleet(ctx, fleet.Pass))
	keepers := ann.Status().Fleet.Keepers
	isKeeper := func(addr netip.AddrPort) bool {
		return slices.ContainsFunc(keepers[:], func(k skein.FleetKeeper) bool { return k.Addr.Port() == addr.Port() })
	}
	mod, modsLine := joinThroughSieve(t, ann.Invite())
	bob, bobsLine := joinThroughSieve(t, ann.Invite())
	cy, cysLine := joinThroughSieve(t, ann.Invite())
	isCy := func(addr netip.AddrPort) bool { return int(addr.Port()) == cysLine.LocalAddr().(*net.UDPAddr).Port }
	Check(ann.AsOwner(OwnerKey).SetRole(ctx, mod.Node.Key(), skein.Moderator))
	Eventually(t, "the moderator to be ready", func() bool {
		s := mod.Status()
		links := func(m *Member) bool {
			return slices.ContainsFunc(s.Neighbours, func(n skein.Neighbour) bool { return n.Key == m.Node.Key() })
		}
		return s.Role == skein.Moderator && s.Fleet.List > 0 && links(bob) && links(cy)
	})
	ann.Stop()
	mod.Node.Sleep()
	bobsLine.cut.Store(func(addr netip.AddrPort) bool { return isKeeper(addr) || isCy(addr) })
	id := bob.Say("an innocent post")
	healsAt := time.Now().Add(800 * time.Millisecond)
	modsLine.cut.Store(func(addr netip.AddrPort) bool { return !isKeeper(addr) && !isCy(addr) && time.Now().Before(healsAt) })
	mod.Node.Wake()
	Check(mod.Admin().SetRole(ctx, bob.Node.Key(), skein.Reader))
	if m, err := mod.Message(id); err != nil || m.Void {
		t.Fatalf("the post is void: %v, or unknown: %v", m.Void, err)
	}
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

func TestAMuteReachesAMemberWhoseJoinTheModeratorHasNotSeen(t *testing.T) {
	t.Parallel()
	mod := FoundOwned(t)
	inv := mod.Invite()
	Check(mod.Pause())
	rude := Join(t, inv)
	wantRefusal(t, "a mute while paused", mod.Admin().SetRole(Context(t), rude.Node.Key(), skein.Reader), skein.ErrPartial)
	Check(mod.Admin().SetRole(Context(t), rude.Node.Key(), skein.Reader, skein.Keep()))
	Check(mod.Resume())
	awaitRole(t, rude, skein.Reader)
}

func TestAPurgeThatMayHaveMissedPostsSaysSo(t *testing.T) {
	t.Parallel()
	mod := FoundOwned(t)
	spammer := Join(t, mod.Invite())
	spammer.Say("spam")
	awaitShown(t, []string{"spam"}, mod)
	Check(mod.Pause())
	wantRefusal(t, "a purge while paused", mod.Admin().SetRole(Context(t), spammer.Node.Key(), skein.None, skein.RedactAll()), skein.ErrPartial)
	awaitShown(t, []string{"(erased)"}, mod)
	Check(mod.Resume())
	awaitRole(t, spammer, skein.None)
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
