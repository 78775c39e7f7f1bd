// Invites give roles, and only those with the right role can write or moderate.

package e2e_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk/memdisk"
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

func TestALaterMemberListsAnExceptedKeyWhichANewInviteStillAdmits(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	cat := Join(t, mod.Invite())
	Eventually(t, "the join", func() bool { return len(Must(mod.Members(skein.Key{}, 9))) == 2 })
	Check(mod.Admin().Revoke(ctx, mod.Invite().Key(), skein.Except(cat.Node.Key()), skein.Keep()))
	awaitRole(t, cat, skein.None)
	Check(cat.Pause())
	inv := Must(mod.Admin().Invite(ctx, skein.Writer))
	mia := Join(t, inv)
	Check(mia.Sync(ctx))
	if banned := Must(mia.Banned(skein.Key{}, 9)); len(banned) != 1 || banned[0].Key != cat.Node.Key() {
		t.Errorf("the later member lists %v", banned)
	}
	Check(Must(cat.Node.Join(inv)).Resume())
	awaitRole(t, cat, skein.Writer)
	cat.Say("back")
	awaitShown(t, []string{"back"}, mia)
}

func TestASyncWaitsUntilANeighbourHasTheRecords(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	member := Join(t, mod.Invite())
	Check(member.WaitConfirmed(ctx, member.Say("hello")))
	Check(mod.Pause())
	posts := make([]skein.PostID, 10_000)
	for i := range posts {
		posts[i] = skein.PostID{1, byte(i), byte(i >> 8)}
	}
	wantRefusal(t, "a redaction by a node that cannot check that it is still a moderator", mod.Admin().Redact(ctx, posts...), skein.ErrPartial) // it is signed all the same
	if s := mod.Status(); s.Owed != 1 || s.Outbox != 0 {
		t.Fatalf("offline it owes %d, with %d in the outbox", s.Owed, s.Outbox)
	}
	Check(mod.Resume())
	Check(mod.Sync(ctx))
	if owed := mod.Status().Owed; owed != 0 {
		t.Errorf("after a Sync it owes %d", owed)
	}
}

func TestInvitesGiveRolesWithNoModeratorOnline(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	writer := Join(t, Must(skein.ParseInvite(mod.Invite().String())))
	writer.Say("hello")
	mod.Hear(1)
	Check(mod.Pause())
	inv := Must(mod.Admin().InviteOffline(ctx, skein.Reader))
	inv.Members = writer.Invite().Members
	reader := Join(t, Must(skein.ParseInvite(inv.String())))
	awaitShown(t, []string{"hello"}, reader)

	_, err := reader.Send(ctx, "", []byte("no"))
	wantRefusal(t, "a reader's send", err, skein.ErrForbidden)
	wantRefusal(t, "a writer's ban", writer.Admin().SetRole(ctx, reader.Node.Key(), skein.None), skein.ErrForbidden)
	wantRefusal(t, "a writer's introducers", writer.SetIntroducers("127.0.0.1:9"), skein.ErrForbidden)
	wantRefusal(t, "another key as the owner's", writer.AsOwner(ed25519.NewKeyFromSeed(make([]byte, 32))).Redact(ctx), skein.ErrForbidden)
	wantRefusal(t, "a moderator's appointment", mod.Admin().SetRole(ctx, writer.Node.Key(), skein.Moderator), skein.ErrForbidden)
	wantRefusal(t, "a ban in an open channel", Found(t).Admin().SetRole(ctx, writer.Node.Key(), skein.None), skein.ErrForbidden)
	wantRefusal(t, "a ban with no neighbour", mod.Admin().SetRole(ctx, writer.Node.Key(), skein.None), skein.ErrPartial)
	_, err = OpenInMemory(t).Join(skein.Invite{Secret: inv.Secret})
	wantRefusal(t, "joining by the secret alone", err, skein.ErrBadInvite)

	Check(mod.Resume())
	want := skein.Member{Key: reader.Node.Key(), Role: skein.Reader, Invite: inv.Key()}
	Eventually(t, "the reader on the list", func() bool { return slices.Contains(Must(mod.Members(skein.Key{}, 10)), want) })
	Check(mod.SetIntroducers("127.0.0.1:9"))
	Eventually(t, "the new introducer", func() bool { return len(reader.Status().Introducers) == 1 })
}

func TestARevokedInviteKeepsItsMembersAndAdmitsNoMore(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	inv := mod.Invite()
	early := Join(t, inv)
	Check(early.Sync(ctx))
	Check(mod.Admin().Revoke(ctx, inv.Key()))
	early.Say("still here")
	late := Join(t, inv)
	awaitRole(t, late, skein.None)
	awaitShown(t, []string{"still here"}, mod)
	if len(shownBy(late)) > 0 || len(Must(mod.Members(skein.Key{}, 10))) != 2 || len(Must(mod.Invites())) > 0 {
		t.Error("the revoked invite still admits")
	}
	_, err := OpenInMemory(t).Join(early.Invite())
	wantRefusal(t, "joining by a member's invite that it knows to be revoked", err, skein.ErrBadInvite)
	Must(mod.Admin().Invite(ctx, skein.Writer))
	Must(late.Node.Join(mod.Invite()))
	late.Say("now in")
	awaitShown(t, []string{"now in", "still here"}, mod, early, late)
}

func TestRecordsOutliveDamageAndBackups(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	spammer, bystander := Join(t, mod.Invite()), Join(t, mod.Invite())
	spammer.Say("spam")
	bystander.Say("fine")
	posts := mod.Hear(2)
	Check(mod.Pause())
	spam := posts[slices.IndexFunc(posts, func(m skein.Message) bool { return m.Author == spammer.Node.Key() })]
	Check(mod.Admin().SetRole(ctx, spammer.Node.Key(), skein.None, skein.Keep(), skein.Drop(spam.Post)))
	var backup bytes.Buffer
	Check(mod.Node.Backup(ctx, &backup))
	restored, _ := Open(t, unpackBackup(t, &backup), skein.Options{Asleep: true}).Channel(mod.ID())
	if members := Must(restored.Members(skein.Key{}, 10)); len(members) != 2 {
		t.Errorf("a backup lists %v, want all but the spammer", members)
	}
	ruin := func(part string) {
		mod.Stop()
		mod.EachFile(func(path string, data []byte) {
			if strings.Contains(path+"$", part) {
				Check(os.WriteFile(path, make([]byte, len(data)), 0o600))
			}
		})
		mod.Restart()
	}
	ruin(".records$")
	Check(mod.Resume())
	awaitShown(t, []string{"(void)", "fine"}, mod, bystander)
	ruin(".records")
	Check(mod.Sync(ctx))
	Eventually(t, "the passes to come back", func() bool { _, err := mod.Latest(10); return err == nil })
	awaitShown(t, []string{"(void)", "fine"}, mod)
}

func TestRecordsCountAsDisk(t *testing.T) {
	t.Parallel()
	ann := FoundOwned(t)
	posts := make([]skein.PostID, 10_000)
	for i := range posts {
		posts[i] = skein.PostID{byte(i), byte(i >> 8)}
	}
	Check(ann.Admin().Redact(Context(t), posts...))
	for range 2 {
		if channel, node := ann.Status().DiskBytes, ann.Node.Status().DiskBytes; channel < 400_000 || node > 420_000 || node < channel {
			t.Errorf("two copies of 200,000 bytes count as %d in the channel, and %d in the node", channel, node)
		}
		ann.Restart()
	}
}

func TestAnUnreadableCopyOfTheRecordsIsWrittenAnew(t *testing.T) {
	t.Parallel()
	volume := memdisk.New()
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: volume}))
	channel := Must(node.CreateOwned("", "owned", OwnerKey, nil))
	Must(channel.Admin().Invite(Context(t), skein.Reader))
	var replaced atomic.Bool
	volume.SetHook(func(op memdisk.Op, name string) error {
		if !strings.Contains(name, ".records2") {
			return nil
		}
		if replaced.CompareAndSwap(false, op == memdisk.OpRename); op == memdisk.OpRead && !replaced.Load() {
			return syscall.EIO
		}
		return nil
	})
	Eventually(t, "a backup", func() bool { return node.Backup(Context(t), io.Discard) == nil })
	Eventually(t, "the fault's end", func() bool { return channel.Status().DiskError == "" })
}
